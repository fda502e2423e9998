package state

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The result tree does not cover the row counts in a record. Sealing therefore keeps the hash of each group's patch,
// which consists of its records as bytes. Those are equal in all stores, so any peer can supply them.

// ResultLog stands for the sealed results in a DamageError, an UnavailableError or a PatchRequest. Height h has index h-1.
const ResultLog table.ID = math.MaxUint64

// sealResults moves results that no read from height on needs to the archive.
func (store *Store) sealResults(ctx context.Context, height proof.Height) (isDone bool, _ error) {
	const maxStepRecords = 128 * recordlog.PrefixAlignment
	maxEnd, err := store.findResultPrefixEnd(height)
	first := store.results.GetPrefix().End()
	end := min(maxEnd, first+maxStepRecords)
	var groupHashes []proof.Hash
	for index, pacer := first, new(pacing.Pacer); index < end && err == nil; index += recordlog.GroupLength {
		var patch []byte
		patch, err = store.exportResultPatch(index)
		groupHashes, err = append(groupHashes, sha256.Sum256(patch)), errors.Join(err, ctx.Err())
		pacer.PauseIfDue()
	}
	if err == nil && end > first {
		err = store.commitResultPrefix(end, groupHashes)
	}
	if err != nil {
		return false, fmt.Errorf("seal results: %w", err)
	}
	isDone, err = store.results.SealPrefix(ctx)
	return isDone && end == maxEnd, err
}

func (store *Store) exportResultPatch(firstIndex uint64) ([]byte, error) {
	return store.encodeResults(firstIndex, firstIndex+recordlog.GroupLength)
}

func (store *Store) encodeResults(firstIndex, endIndex uint64) (patch []byte, _ error) {
	for index := firstIndex; index < endIndex; index++ {
		record, err := store.readResultRecord(proof.Height(index+1), detailAll)
		if err != nil {
			return nil, err
		}
		patch = canon.AppendBytes(patch, record.appendPayload(nil))
	}
	return patch, nil
}

// HashResults returns a hash of the whole records up to height, which is equal in all complete stores. It reads no sealed record
// except those of the last group.
func (store *Store) HashResults(ctx context.Context, height proof.Height) (proof.Hash, error) {
	if err := store.Snapshot().checkApplied(height); err != nil || store.BaseHeight() > 0 {
		return proof.Hash{}, cmp.Or(err, recordlog.ErrPruned)
	}
	hash, index := sha256.New(), uint64(0)
	sealedEnd := min(store.results.GetPrefix().End(), uint64(height)/recordlog.GroupLength*recordlog.GroupLength)
	err := store.lsm.VisitRange(newSpace(spaceResultHash, 0, 0), nil, canon.AppendUint64(nil, sealedEnd), func(_, groupHash []byte) {
		hash.Write(groupHash)
		index += recordlog.GroupLength
	})
	if err == nil && index != sealedEnd {
		err = fmt.Errorf("expected the hashes of %d sealed results, actual %d", sealedEnd, index)
	}
	for ; index < uint64(height) && err == nil; index += recordlog.GroupLength {
		var patch []byte
		patch, err = store.encodeResults(index, min(index+recordlog.GroupLength, uint64(height)))
		hash.Write(new(sha256.Sum256(patch))[:])
		err = cmp.Or(err, ctx.Err())
	}
	return proof.Hash(hash.Sum(nil)), err
}

// checkSealedResult compares the group of a sealed record with its hash, because the stubs may be another party's.
func (store *Store) checkSealedResult(index uint64) error {
	firstIndex := index / recordlog.GroupLength * recordlog.GroupLength
	if prefix := store.results.GetPrefix(); !prefix.IsSealed || index >= prefix.End() {
		return nil
	} else if _, isChecked := store.checkedResultGroups.Get(firstIndex); isChecked {
		return nil
	}
	var patch []byte
	cursor := store.results.NewCursor()
	for ordinal := range uint64(recordlog.GroupLength) {
		payload, err := cursor.ReadRecord(firstIndex + ordinal)
		if err != nil {
			return err
		}
		patch = canon.AppendBytes(patch, payload)
	}
	err := store.compareResultPatch(firstIndex, patch)
	if errors.Is(err, ErrUnauthentic) {
		return &recordlog.CorruptionError{LogName: "results", Index: index, Cause: fmt.Errorf("%w: %s", ErrCorrupt, err.Error())}
	} else if err == nil {
		store.checkedResultGroups.Put(firstIndex, nil)
	}
	return err
}

func (store *Store) compareResultPatch(firstIndex uint64, patch []byte) error {
	var expected []byte
	lower, upper := canon.AppendUint64(nil, firstIndex), canon.AppendUint64(nil, firstIndex+1)
	if err := store.lsm.VisitRange(newSpace(spaceResultHash, 0, 0), lower, upper, func(_, hash []byte) { expected = bytes.Clone(hash) }); err != nil {
		return err
	}
	if actual := sha256.Sum256(patch); !bytes.Equal(expected, actual[:]) {
		return fmt.Errorf("%w: expected hash %x of the results from height=%d, actual %x", ErrUnauthentic, expected, firstIndex+1, actual)
	}
	return nil
}

func (store *Store) decodeResultPatch(firstIndex uint64, patch []byte) (payloads [][]byte, _ error) {
	if err := store.compareResultPatch(firstIndex, patch); err != nil {
		return nil, err
	}
	for reader := canon.NewReader(patch); reader.Remaining() > 0; {
		payloads = append(payloads, reader.ReadBytes())
	}
	return payloads, nil
}

// fetchResultGroup is the groupFetcher of ResultLog.
func (store *Store) fetchResultGroup(firstIndex uint64, peer Peer) (before merkle.Frontier, records []recordlog.Record, _ error) {
	request, _ := store.FindSealedGroup(ResultLog, proof.VersionIndex(firstIndex))
	patch, err := fetchPatch(peer, request)
	if err != nil {
		return before, nil, err
	}
	payloads, err := store.decodeResultPatch(firstIndex, patch)
	if err != nil {
		return before, nil, err
	}
	// The repair derives tree nodes from the stored ones around the group, so those are checked first.
	before, beforeErr := merkle.LoadFrontier(store.results, firstIndex)
	after, afterErr := merkle.AppendCover(nil, store.results, request.getEndIndex(), request.VersionCount)
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return before, nil, err
	}
	whole := before.Clone()
	for _, payload := range payloads {
		whole.Append(hashResultPayload(payload))
		records = append(records, recordlog.Record{Payload: payload})
	}
	err = whole.VerifyRoot(request.VersionCount, after, store.results.GetPrefix().ComputeRoot())
	return before, records, wrapResultError(proof.Height(firstIndex+1), err)
}

// convertResultDamage returns nil unless err reports a damaged result that is sealed.
func (store *Store) convertResultDamage(err error) *DamageError {
	if corruption, isCorruption := errors.AsType[*recordlog.CorruptionError](err); isCorruption {
		if _, isSealed := store.FindSealedGroup(ResultLog, proof.VersionIndex(corruption.Index)); isSealed {
			return &DamageError{Table: ResultLog, Index: proof.VersionIndex(corruption.Index), Cause: corruption.Cause}
		}
	}
	return nil
}
