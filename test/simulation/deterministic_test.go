//go:build vinterdb_deterministic

package simulation

// isDeterministic is set by scripts/simulate-deterministically.sh, which also seeds the Go runtime.
const isDeterministic = true
