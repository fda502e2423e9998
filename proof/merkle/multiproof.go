package merkle

import "fmt"

// A multiproof lists, from left to right, the CoverRange roots of each gap before, between and after
// the proven leaves. A verifier feeds gaps and leaves to a Frontier in order, so both sides can
// stream with AppendCover and Frontier.ExtendTo. A range proof is the multiproof of adjacent leaves.

// ProveRange returns the multiproof of the leaves [begin, end).
func ProveRange(reader NodeReader, begin, end, treeSize uint64) ([]Hash, error) {
	if begin > end || end > treeSize {
		return nil, fmt.Errorf("prove range: [%d, %d) is outside treeSize=%d", begin, end, treeSize)
	}
	hashes, err := AppendCover(nil, reader, 0, begin)
	if err != nil {
		return nil, err
	}
	return AppendCover(hashes, reader, end, treeSize)
}

// VerifyRange checks that leafHashes are the leaves from index begin onward.
func VerifyRange(leafHashes []Hash, begin, treeSize uint64, hashes []Hash, root Hash) error {
	var frontier Frontier
	hashes, err := frontier.ExtendTo(begin, hashes)
	if err != nil {
		return err
	}
	if begin > treeSize || uint64(len(leafHashes)) > treeSize-begin {
		return fmt.Errorf("%w: %d leaves from index=%d exceed treeSize=%d", ErrInvalidProof, len(leafHashes), begin, treeSize)
	}
	for _, leafHash := range leafHashes {
		frontier.Append(leafHash)
	}
	return frontier.VerifyRoot(treeSize, hashes, root)
}

// VerifyRoot ends a streamed multiproof: it extends the frontier to treeSize with all of hashes and
// compares the result with root.
func (frontier *Frontier) VerifyRoot(treeSize uint64, hashes []Hash, root Hash) error {
	if err := frontier.appendFinalCover(treeSize, hashes); err != nil {
		return err
	}
	return compareRoots(root, frontier.Root())
}
