//go:build !vinterdb_deterministic

package simulation

const isDeterministic = false
