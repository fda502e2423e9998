// Package simulation tests the log nodes and the submission protocol on a simulated clock, network and
// disk. A seed determines a whole run. It contains only tests; docs/internals/testing.md shows how to run them.
package simulation
