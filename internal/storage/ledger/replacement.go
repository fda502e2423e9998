package ledger

import (
	"errors"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// A pruned ledger keeps the proof of its last pruned log node replacement, because a late peer needs it even while
// Options.History is unreachable. Prune rebuilds a missing or damaged file.
const replacementFileName = "log-replacement"

var replacementFormat = durable.Format{Name: "vinterdb log replacement", Version: 1}

// replacementProof proves a header in the tree of the first treeHeight batches.
type replacementProof struct {
	proof.HeaderProof
	treeHeight proof.Height
}

func (retained replacementProof) encode() []byte {
	return proof.AppendHashes(canon.AppendBytes(canon.AppendUvarint(nil, retained.treeHeight), retained.Header.Append(nil)), retained.LogPath)
}

// readReplacementProof returns the zero value if the file is missing or damaged.
func (store *Store) readReplacementProof() replacementProof {
	encoded, err := replacementFormat.ReadFile(store.options.FS, store.getPath(replacementFileName))
	reader := canon.NewReader(encoded)
	treeHeight := proof.Height(reader.ReadUvarint())
	header, headerErr := proof.DecodeHeader(reader.ReadBytes())
	path := proof.ReadHashes(&reader)
	if errors.Join(err, headerErr, reader.Finish()) != nil {
		return replacementProof{}
	}
	return replacementProof{proof.HeaderProof{Header: header, LogPath: path}, treeHeight}
}

// pathOverlay reads the complete subtrees on a retained path from that path, and all other nodes from tree.
type pathOverlay struct {
	retained replacementProof
	tree     merkle.NodeReader
}

func (overlay pathOverlay) ReadNode(level uint8, index uint64) (proof.Hash, error) {
	leafIndex, treeSize := uint64(overlay.retained.Header.Height-1), uint64(overlay.retained.treeHeight)
	for path, pathLevel := overlay.retained.LogPath, uint8(0); len(path) > 0 && pathLevel <= level; pathLevel++ {
		siblingIndex := (leafIndex >> pathLevel) ^ 1
		if pathLevel == level && siblingIndex == index && (index+1)<<level <= treeSize {
			return path[0], nil
		}
		if siblingIndex<<pathLevel < treeSize {
			path = path[1:]
		}
	}
	return overlay.tree.ReadNode(level, index)
}

// ProveLogReplacement proves the header at height against RootAt(treeHeight). It needs no Options.History if that batch
// has the ledger's last replacement of a log node, and treeHeight is at least PrunedHeight.
func (store *Store) ProveLogReplacement(height, treeHeight proof.Height) (proof.HeaderProof, error) {
	root, err := store.RootAt(treeHeight)
	if err != nil {
		return proof.HeaderProof{}, err
	}
	proveHeader := func(tree merkle.NodeReader, header proof.Header) (proof.HeaderProof, error) {
		proven, err := proof.ProveHeader(tree, header, treeHeight)
		if err != nil {
			return proof.HeaderProof{}, err
		}
		return proven, proven.Verify(treeHeight, root)
	}
	if retained := store.readReplacementProof(); retained.Header.Height == height {
		if proven, err := proveHeader(pathOverlay{retained, store.tree}, retained.Header); err == nil {
			return proven, nil
		}
	}
	header, err := store.ReadHeader(height)
	if err != nil {
		return proof.HeaderProof{}, err
	}
	return proveHeader(store.tree, header)
}

// retainLogReplacement must precede the pruning of the batches up to prunedHeight.
func (store *Store) retainLogReplacement(prunedHeight proof.Height) error {
	height := findLastLogReplacement(store.Membership(), prunedHeight)
	if height == 0 {
		return nil
	}
	if retained := store.readReplacementProof(); retained.Header.Height == height && retained.treeHeight == prunedHeight {
		return nil
	}
	proven, err := store.ProveLogReplacement(height, prunedHeight)
	if err == nil {
		return replacementFormat.WriteFile(store.options.FS, store.getPath(replacementFileName), replacementProof{proven, prunedHeight}.encode())
	}
	if height > store.PrunedHeight() {
		return err
	}
	return nil // Only Options.History has the proof. Pruning must not wait for it, and the next call retries.
}

// findLastLogReplacement returns the height of the last replacement of a log node up to maxHeight, or 0.
func findLastLogReplacement(history *proof.MembershipHistory, maxHeight proof.Height) proof.Height {
	for _, applied := range slices.Backward(history.Changes()) {
		if applied.Height <= maxHeight && applied.Change.Action.ReplaceLogNode != nil {
			return applied.Height
		}
	}
	return 0
}
