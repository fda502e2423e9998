package relay

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// pendingBatches holds the consecutive batches of one stream that no commit frame has covered yet.
type pendingBatches struct {
	batches   []*proof.Batch
	byteCount int
}

// addBatch first drops the batches that batch does not follow: it replaces early ones, or starts a new subscription.
func (pending *pendingBatches) addBatch(batch *proof.Batch) error {
	for last := len(pending.batches) - 1; last >= 0 && pending.batches[last].Header.Height+1 != batch.Header.Height; last-- {
		pending.byteCount -= len(pending.batches[last].EncodeWithContents())
		pending.batches = pending.batches[:last]
	}
	if len(pending.batches) >= maxGroupBatches || pending.byteCount >= maxGroupBytes {
		return fmt.Errorf("no commit frame after %d batches and %d bytes", len(pending.batches), pending.byteCount)
	}
	pending.batches, pending.byteCount = append(pending.batches, batch), pending.byteCount+len(batch.EncodeWithContents())
	return nil
}

// takeGroup removes the batches that a commit frame covers.
func (pending *pendingBatches) takeGroup(commit []byte) (group []*proof.Batch) {
	reader := canon.NewReader(commit)
	lastHeight := proof.Height(reader.ReadUvarint())
	for _, batch := range pending.batches {
		if batch.Header.Height <= lastHeight {
			group, pending.byteCount = append(group, batch), pending.byteCount-len(batch.EncodeWithContents())
		}
	}
	pending.batches = slices.Delete(pending.batches, 0, len(group))
	return group
}

// ingestGroup verifies a group against its commit frame and appends the batches that are new.
func (subscriber *Subscriber) ingestGroup(batches []*proof.Batch, commit []byte, needsCurrentKeys bool) error {
	reader := canon.NewReader(commit)
	lastHeight, checkpoint, coverHashes := proof.Height(reader.ReadUvarint()), proof.ReadCheckpoint(&reader), proof.ReadHashes(&reader)
	if err := reader.Err(); err != nil {
		return err
	}
	subscriber.ingestMutex.Lock()
	defer subscriber.ingestMutex.Unlock()
	store, endpoint := subscriber.config.Store, subscriber.config.Endpoint
	if epoch := endpoint.Membership().Epoch; checkpoint.Epoch < epoch {
		return fmt.Errorf("checkpoint has epoch=%d, expected at least %d", checkpoint.Epoch, epoch)
	}
	height, history := store.Height(), store.Membership()
	if lastHeight < height || lastHeight == height && checkpoint.Height <= store.CheckpointHeight() {
		return nil
	}
	if lastHeight-height > proof.Height(len(batches)) {
		return fmt.Errorf("a group of %d batches up to height=%d does not follow height %d", len(batches), lastHeight, height)
	}
	batches = batches[len(batches)-int(lastHeight-height):]

	frontier := store.Frontier()
	for _, batch := range batches {
		frontier.Append(batch.Header.Hash())
		var err error
		if history, err = history.Apply(proof.Height(frontier.Size()), batch.ConfigChange); err != nil {
			return err
		}
	}
	history = ledger.ReadChanges(&reader, history)
	if err := errors.Join(reader.Finish(), frontier.VerifyRoot(uint64(checkpoint.Height), coverHashes, checkpoint.Root)); err != nil {
		return fmt.Errorf("batches up to height=%d: %w", lastHeight, err)
	}
	if err := checkpoint.Verify(history.At(checkpoint.Height)); err != nil {
		return err
	}
	// Otherwise a source could serve a branch that log keys signed which this node knows to be retired.
	if needsCurrentKeys {
		if err := checkLogKeys(&checkpoint, history, endpoint.Membership()); err != nil {
			return err
		}
	}
	if checkBranch := subscriber.config.CheckBranch; checkBranch != nil {
		if err := checkBranch(history); err != nil {
			return err
		}
	}
	subscriber.receivedHeight.Store(uint64(max(subscriber.ReceivedHeight(), checkpoint.Height)))
	group := &arrival{height + 1, lastHeight, time.Now()}
	for index, batch := range batches {
		subscriber.getArrivalSlot(group.firstHeight + proof.Height(index)).Store(group)
		subscriber.unsyncedBytes.Add(int64(len(batch.Encoded)))
	}

	oldHistory := store.Membership()
	err := store.AppendCommitted(batches, &checkpoint)
	err = errors.Join(err, subscriber.storePayloads(batches[:store.Height()-height]))
	if newHistory := store.Membership(); newHistory != oldHistory {
		endpoint.SetPartyMembership(newHistory, subscriber.config.Self.Party)
	}
	if refused := batches[store.Height()-height:]; errors.Is(err, proof.ErrInvalid) && len(refused) > 0 {
		subscriber.reportEvidence(proveBrokenChain(store, refused, coverHashes, history.ProveCheckpoint(checkpoint)))
	}
	if err == nil {
		subscriber.recordCatchUp(&checkpoint, coverHashes, history)
	}
	subscriber.freshness.matchPending()
	return err
}

// storePayloads follows the append to the ledger, so that replay does not wait for it.
func (subscriber *Subscriber) storePayloads(batches []*proof.Batch) (err error) {
	for index := 0; index < len(batches) && err == nil && subscriber.config.Payloads != nil; index++ {
		err = subscriber.config.Payloads.AppendBatch(batches[index])
	}
	return err
}

// proveBrokenChain returns evidence that the first of batches, although under checkpoint, does not
// follow the last header of store. It returns nil if the defect is of no provable kind.
func proveBrokenChain(store *ledger.Store, batches []*proof.Batch, coverHashes []proof.Hash, checkpoint proof.CheckpointProof) *proof.Evidence {
	tree := extendTree(store, batches, coverHashes, checkpoint.Height)
	previous := store.LastHeader()
	previousPath, previousErr := merkle.ProveInclusion(tree, uint64(previous.Height)-1, uint64(checkpoint.Height))
	nextPath, nextErr := merkle.ProveInclusion(tree, uint64(previous.Height), uint64(checkpoint.Height))
	evidence := store.NewEvidence()
	evidence.BrokenChain = &proof.BrokenChainEvidence{
		Previous:   proof.HeaderProof{Header: previous, LogPath: previousPath},
		Next:       proof.HeaderProof{Header: batches[0].Header, LogPath: nextPath},
		Checkpoint: checkpoint,
	}
	if _, err := evidence.Verify(store.Membership().NewTrust()); errors.Join(err, previousErr, nextErr) != nil {
		return nil
	}
	return evidence
}

type nodeKey struct {
	level uint8
	index uint64
}

// extendedTree is a stored tree plus nodes that are only in memory.
type extendedTree struct {
	stored merkle.NodeReader
	added  map[nodeKey]proof.Hash
}

// extendTree returns the tree of store, followed by batches and then by the subtrees with coverHashes up to treeHeight.
func extendTree(store *ledger.Store, batches []*proof.Batch, coverHashes []proof.Hash, treeHeight proof.Height) extendedTree {
	tree, frontier := extendedTree{store.Tree(), map[nodeKey]proof.Hash{}}, store.Frontier()
	for _, batch := range batches {
		frontier.AppendSubtree(0, batch.Header.Hash(), tree.addNode)
	}
	for level := range merkle.CoverRange(frontier.Size(), uint64(treeHeight)) {
		frontier.AppendSubtree(level, coverHashes[0], tree.addNode)
		coverHashes = coverHashes[1:]
	}
	return tree
}

func (tree extendedTree) addNode(level uint8, index uint64, hash proof.Hash) {
	tree.added[nodeKey{level, index}] = hash
}

func (tree extendedTree) ReadNode(level uint8, index uint64) (proof.Hash, error) {
	if hash, found := tree.added[nodeKey{level, index}]; found {
		return hash, nil
	}
	return tree.stored.ReadNode(level, index)
}
