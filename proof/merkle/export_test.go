package merkle

import "testing"

// DisableLanes selects the code for CPUs without AVX-512 until the end of a test, which must not be parallel.
func DisableLanes(t testing.TB) {
	original := hasLanes
	hasLanes = false
	t.Cleanup(func() { hasLanes = original })
}
