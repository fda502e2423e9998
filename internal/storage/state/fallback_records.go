package state

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// SealedRecord names a version or, with ResultLog, a result.
type SealedRecord struct {
	Table table.ID
	Index proof.VersionIndex
}

// UnavailableError names the record that a read needed during an outage of the archive.
type UnavailableError struct {
	SealedRecord
	Cause error
}

func (err *UnavailableError) Error() string { return err.Cause.Error() }

func (err *UnavailableError) Unwrap() error { return err.Cause }

// getFallbackRecord returns the payload from AddFallbackRecords, or else an *UnavailableError with cause.
func (store *Store) getFallbackRecord(id table.ID, index uint64, cause error) ([]byte, error) {
	record := SealedRecord{id, proof.VersionIndex(index)}
	if payload, found := store.fallbackRecords.Get(record); found {
		return payload, nil
	}
	return nil, &UnavailableError{record, cause}
}

func isArchiveOutage(err error) bool { return errors.Is(err, archive.ErrUnavailable) }

// FindSealedGroup returns the request for the group of the record at index, if that group can be in the archive.
func (store *Store) FindSealedGroup(id table.ID, index proof.VersionIndex) (request PatchRequest, found bool) {
	log, coldEnd := store.results, uint64(0)
	if id != ResultLog {
		counts, err := store.findTableWithVersion(id, index)
		if err != nil {
			return PatchRequest{}, false
		}
		log, coldEnd = counts.table.log, counts.table.cold.End()
	}
	prefix := log.GetPrefix()
	request = PatchRequest{Table: id, FirstIndex: uint64(index) / recordlog.GroupLength * recordlog.GroupLength, VersionCount: prefix.End()}
	if !prefix.IsSealed {
		request.VersionCount = min(request.VersionCount, coldEnd)
	}
	return request, uint64(index) < request.VersionCount
}

// decodeSealedPatch authenticates another store's exportPatch for a result of FindSealedGroup, without reading the archive.
func (store *Store) decodeSealedPatch(request PatchRequest, patch []byte) (payloads [][]byte, _ error) {
	if request.Table == ResultLog {
		return store.decodeResultPatch(request.FirstIndex, patch)
	}
	root, err := merkle.ReadRoot(store.Snapshot().getCounts(request.Table).table.log, request.VersionCount)
	if err != nil {
		return nil, err
	}
	if _, payloads, err = decodePatch(patch, request, root); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnauthentic, err)
	}
	return payloads, nil
}

// AddFallbackRecords lets the next reads of a sealed group succeed without the archive. It takes a result of FindSealedGroup
// and an untrusted result of exportPatch.
func (store *Store) AddFallbackRecords(request PatchRequest, patch []byte) error {
	payloads, err := store.decodeSealedPatch(request, patch)
	for ordinal, payload := range payloads {
		store.fallbackRecords.Put(SealedRecord{request.Table, proof.VersionIndex(request.FirstIndex) + proof.VersionIndex(ordinal)}, payload)
	}
	return err
}

// DecodeSealedGroup takes the same arguments as AddFallbackRecords, and returns the versions instead of caching them.
func (store *Store) DecodeSealedGroup(request PatchRequest, patch []byte) ([]Version, error) {
	payloads, err := store.decodeSealedPatch(request, patch)
	reader, versions := store.Snapshot().getCounts(request.Table).table.newVersionReader(), make([]Version, len(payloads))
	for ordinal, payload := range payloads {
		if err := reader.decodeVersion(request.FirstIndex+uint64(ordinal), payload); err != nil {
			return nil, err
		}
		versions[ordinal] = reader.version
	}
	return versions, err
}
