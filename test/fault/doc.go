// Package fault runs real nodes under load, injects faults, records what the clients send and
// receive, and checks that history against docs/reference/guarantees.md.
//
// By default it injects each kind of fault once. A long run divides its faults among networks that
// run in parallel:
//
//	go test ./test/fault -v -timeout 0 -parallel 4 -faults 1000 -seed 1
//
// The seed fixes the kinds, targets and durations of the faults, but not the processes' interleaving.
// A failed network keeps its directory, with the node logs and history.json.
//
// The clients, the common faults and the checks reach the nodes through a Backend, so package simulation shares them.
package fault
