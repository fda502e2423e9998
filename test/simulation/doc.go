// Package simulation runs the production code of a whole network in one process, on a virtual clock, network and
// disk, with the clients, faults and checks of package fault and with faults of its own.
//
//	go test ./test/simulation                                      # a few seeds, part of make test
//	scripts/simulate-deterministically.sh -seed 1000 -duration 4h
//	scripts/simulate-deterministically.sh -v -seed 1137 -seeds 1   # one seed again, with its schedule
//
// docs/internals/testing.md says what it models, what a seed fixes, and what it requires of the nodes' code.
package simulation
