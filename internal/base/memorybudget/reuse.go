package memorybudget

import "math/rand/v2"

// meanReuseCount amortizes the growth of a new buffer. It is about one second of a busy ledger's batches.
const meanReuseCount = 256

// ShouldReuseBuffer is false at random, once in meanReuseCount calls. The caller then drops a buffer that it would have pooled.
//
// A buffer that is in constant use otherwise keeps the size of its largest use, and every garbage collection scans all of it.
// journal/process-budget.md has the gain.
func ShouldReuseBuffer() bool { return rand.N(meanReuseCount) != 0 }
