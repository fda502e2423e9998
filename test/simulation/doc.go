// Package simulation runs the production code of a whole network in one process, on a virtual clock, network and
// disk, with the clients, faults and checks of package fault and with faults of its own.
//
//	go test ./test/simulation                               # a few seeds, part of make test
//	go test ./test/simulation -timeout 0 -seed 100 -duration 4h
//	go test ./test/simulation -v -seed 137 -seeds 1         # the schedule of one seed
//
// docs/internals/testing.md says what it models, what a seed fixes, and what it requires of the nodes' code.
package simulation
