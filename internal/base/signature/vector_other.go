//go:build !amd64

package signature

const hasVectorInstructions = false

func computeVectorSums([]termList, []projectivePoint) {
	panic("signature: the CPU has no vector instructions")
}
