package state

import (
	"errors"
	"fmt"
	"sort"

	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// DamageError reports damage at or near one stored version or sealed result, which Repair can undo. It wraps
// ErrCorrupt. After any other ErrCorrupt, the state must be rebuilt.
type DamageError struct {
	Table table.ID
	Index proof.VersionIndex
	Cause error

	source recordlog.Source
}

func (damage *DamageError) Error() string {
	if damage.Table == ResultLog {
		return fmt.Sprintf("result of height=%d: %v", damage.Index+1, damage.Cause)
	}
	return fmt.Sprintf("table=%d version=%d: %v", damage.Table, damage.Index, damage.Cause)
}

func (damage *DamageError) Unwrap() error { return damage.Cause }

// convertDamage returns nil unless err reports a damaged record.
func (target *tableStore) convertDamage(err error) *DamageError {
	if corruption, isCorruption := errors.AsType[*recordlog.CorruptionError](err); isCorruption {
		return &DamageError{Table: target.id, Index: proof.VersionIndex(corruption.Index), Cause: corruption.Cause, source: corruption.Source}
	}
	return nil
}

// Damage receives the damage that reads run into. Reports are dropped while one is pending.
func (store *Store) Damage() <-chan *DamageError { return store.damage }

func (target *tableStore) reportReadError(err error) error {
	return target.store.reportDamage(target.convertDamage(err), err)
}

// IsRepaired reports whether the record of damage can be read.
func (store *Store) IsRepaired(damage *DamageError) bool {
	if damage.Table == ResultLog {
		_, err := store.ReadResultLeaf(proof.Height(damage.Index + 1))
		return err == nil
	}
	if damage.source == recordlog.SourceCold { // A read could use a fallback record.
		return store.Snapshot().getCounts(damage.Table).table.checkObject(uint64(damage.Index), nil) == nil
	}
	_, err := store.ReadVersion(damage.Table, damage.Index)
	return err == nil
}

// FindSealedDamage returns nil unless the record at index is sealed and its sealed copy is damaged.
func (store *Store) FindSealedDamage(id table.ID, index proof.VersionIndex) *DamageError {
	store.pruneMutex.Lock()
	defer store.pruneMutex.Unlock()
	if _, isSealed := store.FindSealedGroup(id, index); !isSealed {
		return nil
	}
	if id == ResultLog {
		_, err := store.results.FindRecordEnd(uint64(index))
		return store.convertResultDamage(err)
	}
	target := store.Snapshot().getCounts(id).table
	_, err := target.log.FindRecordEnd(uint64(index))
	return target.convertDamage(err)
}

// reportDamage returns err if damage is nil.
func (store *Store) reportDamage(damage *DamageError, err error) error {
	if damage == nil {
		return err
	}
	select {
	case store.damage <- damage:
	default:
	}
	return damage
}

// PatchRequest names one group of versions, and the size of the version tree that must authenticate it.
type PatchRequest struct {
	Table        table.ID
	FirstIndex   uint64
	VersionCount uint64
}

func (request PatchRequest) getEndIndex() uint64 {
	return min(request.FirstIndex+recordlog.GroupLength, request.VersionCount)
}

// exportPatch returns what another node's Repair needs: each record of the group as bytes, then the
// subtree roots before and after the group.
func (store *Store) exportPatch(request PatchRequest) (patch []byte, err error) {
	if request.Table == ResultLog {
		return store.exportResultPatch(request.FirstIndex)
	}
	counts := store.Snapshot().getCounts(request.Table)
	if request.FirstIndex >= request.VersionCount || request.VersionCount > counts.versionCount {
		return nil, fmt.Errorf("patch %+v is outside the table's %d versions: %w", request, counts.versionCount, ErrHeightNotApplied)
	}
	reader := counts.table.newVersionReader()
	for index := request.FirstIndex; index < request.getEndIndex(); index++ {
		if err := reader.readVersion(index); err != nil {
			return nil, err
		}
		patch = canon.AppendBytes(patch, reader.version.appendPayload(nil))
	}
	hashes, err := merkle.AppendCover(nil, counts.table.log, 0, request.FirstIndex)
	if err == nil {
		hashes, err = merkle.AppendCover(hashes, counts.table.log, request.getEndIndex(), request.VersionCount)
	}
	for _, hash := range hashes {
		patch = append(patch, hash[:]...)
	}
	return patch, err
}

// decodePatch returns the frontier before the group and its payloads, if they lead to root.
func decodePatch(patch []byte, request PatchRequest, root proof.Hash) (before merkle.Frontier, payloads [][]byte, err error) {
	reader := canon.NewReader(patch)
	for range request.getEndIndex() - request.FirstIndex {
		payloads = append(payloads, reader.ReadBytes())
	}
	var hashes []proof.Hash
	for reader.Remaining() > 0 {
		hashes = append(hashes, proof.ReadHash(&reader))
	}
	if hashes, err = before.ExtendTo(request.FirstIndex, hashes); err != nil {
		return before, nil, err
	}
	whole := before.Clone()
	for _, payload := range payloads {
		whole.Append(hashVersionPayload(payload))
	}
	if _, err = whole.ExtendTo(request.VersionCount, hashes); err == nil && whole.Root() != root {
		err = fmt.Errorf("expected version root %s, actual %s", root, whole.Root())
	}
	return before, payloads, errors.Join(reader.Err(), err)
}

// Repair restores damaged versions from peer, while the store stays in use. If the error wraps ErrCorrupt,
// no peer can help.
func (store *Store) Repair(damage *DamageError, peer Peer) error {
	store.pruneMutex.Lock()
	defer store.pruneMutex.Unlock()
	if damage.Table == ResultLog {
		return store.repairGroups(store.results, damage, peer, store.fetchResultGroup)
	}
	counts := store.Snapshot().getCounts(damage.Table)
	if uint64(damage.Index) >= counts.versionCount {
		return nil // The store has reopened at an earlier sync point, so replay writes the version again.
	}
	repaired := map[proof.VersionIndex]bool{}
	// A version can be restored only after the one whose values it shares, so pending is a stack.
	for pending := []*DamageError{damage}; len(pending) > 0; {
		current := pending[len(pending)-1]
		err := counts.table.repairVersions(current, peer)
		source, isSourceDamaged := errors.AsType[*DamageError](err)
		switch {
		case err == nil:
			pending, repaired[current.Index] = pending[:len(pending)-1], true
		case !isSourceDamaged || source.Index >= current.Index || repaired[source.Index]:
			return err
		default:
			pending = append(pending, source)
		}
	}
	return nil
}

// repairVersions returns a *DamageError if an earlier version must be repaired first.
func (target *tableStore) repairVersions(damage *DamageError, peer Peer) error {
	if damage.source == recordlog.SourceCold {
		return target.repairObject(uint64(damage.Index), peer)
	}
	if prefix := target.log.GetPrefix(); uint64(damage.Index) < prefix.End() && (damage.source == recordlog.SourceSegment || !prefix.IsSealed) {
		return target.repairSegment(uint64(damage.Index), peer)
	}
	return target.store.repairGroups(target.log, damage, peer, target.fetchGroup)
}

// groupFetcher returns the authentic records of a group, and the frontier before them.
type groupFetcher func(firstIndex uint64, peer Peer) (before merkle.Frontier, records []recordlog.Record, _ error)

// findRepairStart returns a group up to lastGroup that follows an intact record, which gives its offset. It takes a logarithmic
// number of reads, because each can be a request for a lost archive object.
func findRepairStart(log *recordlog.Log, lastGroup uint64) uint64 {
	const maxDistance = 1 << 17 // A lost archive object of the smallest records has fewer groups.
	hasOffset := func(distance int) bool {
		if uint64(distance) == lastGroup {
			return true
		}
		_, err := log.FindRecordEnd((lastGroup-uint64(distance))*recordlog.GroupLength - 1)
		return err == nil
	}
	low, high, limit := 0, 0, int(min(lastGroup, maxDistance))
	for high < limit && !hasOffset(high) {
		low, high = high+1, min(2*high+1, limit)
	}
	return lastGroup - uint64(low+sort.Search(high-low, func(offset int) bool { return hasOffset(low + offset) }))
}

func (store *Store) repairGroups(log *recordlog.Log, damage *DamageError, peer Peer, fetchGroup groupFetcher) error {
	lastGroup := uint64(damage.Index) / recordlog.GroupLength
	for group := findRepairStart(log, lastGroup); group <= lastGroup; group++ {
		if err := store.repairGroup(log, damage.Table, group*recordlog.GroupLength, peer, fetchGroup); err != nil {
			return fmt.Errorf("repair table=%d from index=%d: %w", damage.Table, group*recordlog.GroupLength, err)
		}
	}
	_, err := log.FindRecordEnd(uint64(damage.Index))
	return err
}

func (store *Store) repairGroup(log *recordlog.Log, id table.ID, firstIndex uint64, peer Peer, fetchGroup groupFetcher) (err error) {
	var start recordlog.Extent
	if firstIndex > 0 {
		start.RecordBytes, err = log.FindRecordEnd(firstIndex - 1)
		if err != nil {
			return err
		}
	}
	var records []recordlog.Record
	start.Frontier, records, err = fetchGroup(firstIndex, peer)
	if err != nil {
		return err
	}
	var payloadBytes uint64
	for _, record := range records {
		payloadBytes += uint64(len(record.Payload))
	}
	// Unsealing gives up a missing object, which may still return. So the peer must have all of its records.
	for _, lostIndex := range log.ListLostGroups(start.RecordBytes, payloadBytes) {
		request, _ := store.FindSealedGroup(id, proof.VersionIndex(lostIndex))
		if _, err := fetchPatch(peer, request); err != nil {
			return fmt.Errorf("fetch index=%d of a damaged archive object: %w", lostIndex, err)
		}
	}
	if err := log.UnsealRecords(start.RecordBytes, payloadBytes); err != nil {
		return err
	}
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	return log.RewriteGroup(start, records)
}

func (target *tableStore) fetchGroup(firstIndex uint64, peer Peer) (before merkle.Frontier, records []recordlog.Record, _ error) {
	target.store.writeMutex.Lock()
	summary := target.summary
	target.store.writeMutex.Unlock()
	request := PatchRequest{Table: target.id, FirstIndex: firstIndex, VersionCount: summary.VersionCount}
	patch, err := fetchPatch(peer, request)
	if err != nil {
		return before, nil, err
	}
	// The ordinal in a payload is not authenticated. A wrong one only changes the speed of a lookup.
	before, payloads, err := decodePatch(patch, request, summary.VersionRoot)
	if err != nil {
		return before, nil, fmt.Errorf("%w: %w", ErrUnauthentic, err)
	}
	records, err = target.buildGroupRecords(firstIndex, payloads)
	return before, records, err
}

// buildGroupRecords makes the authentic payloads from firstIndex on share the same values as when they were appended.
func (target *tableStore) buildGroupRecords(firstIndex uint64, payloads [][]byte) (records []recordlog.Record, _ error) {
	reader, rows := target.newVersionReader(), make([][]byte, len(payloads))
	for ordinal, payload := range payloads {
		if err := reader.decodeVersion(firstIndex+uint64(ordinal), payload); err != nil {
			return nil, err
		}
		version := reader.version.Version
		values, err := target.listOmittedValues(&version)
		if err != nil {
			return nil, err
		}
		var previousRow []byte
		switch previous := uint64(version.Previous); {
		case len(values) == 0:
		case previous >= firstIndex:
			previousRow = rows[previous-firstIndex]
		default:
			if err := reader.readVersion(previous); err != nil {
				return nil, err
			}
			previousRow = reader.version.Row
		}
		record, isConsistent := shareValues(payload, &version, values, previousRow)
		if !isConsistent && uint64(version.Previous) < firstIndex {
			cause := fmt.Errorf("%w: the row lacks a value that version=%d shares", ErrCorrupt, firstIndex+uint64(ordinal))
			return nil, &DamageError{Table: target.id, Index: version.Previous, Cause: cause, source: reader.cursor.GetSource()}
		}
		records, rows[ordinal] = append(records, record), version.Row
	}
	return records, nil
}
