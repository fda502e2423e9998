//go:build !amd64

package signature

func computeSums(lists []termList, sums []projectivePoint) { computePortableSums(lists, sums) }
