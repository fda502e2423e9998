package hashtree

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/proof/merkle"
)

// ErrInconsistent means that a stored node is damaged. Nodes have no checksums.
var ErrInconsistent = errors.New("the stored tree nodes do not lead to the trusted root")

// ReadVerifiedRoot returns the root over the first size leaves, if that tree is a prefix of the one with trustedRoot.
func ReadVerifiedRoot(reader merkle.NodeReader, size, trustedSize uint64, trustedRoot merkle.Hash) (merkle.Hash, error) {
	switch size {
	case 0:
		return merkle.EmptyRoot(), nil
	case trustedSize:
		return trustedRoot, nil
	}
	frontier, err := merkle.LoadFrontier(reader, size)
	if err != nil {
		return merkle.Hash{}, err
	}
	root := frontier.Root()
	cover, err := merkle.AppendCover(nil, reader, size, trustedSize)
	if err != nil {
		return merkle.Hash{}, err
	}
	if frontier.VerifyRoot(trustedSize, cover, trustedRoot) != nil {
		return merkle.Hash{}, fmt.Errorf("%w: size=%d, trusted size=%d", ErrInconsistent, size, trustedSize)
	}
	return root, nil
}
