package state

import (
	"bytes"

	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// listSharedValues returns the values that the record of version omits. A repair overwrites records in place, so the
// result depends on nothing but the authenticated version and a constant of the store.
func (store *Store) listSharedValues(version *proof.Version) []table.LargeValue {
	if !version.HasPrevious || store.format.sharingHeight == 0 || version.Height < store.format.sharingHeight {
		return nil
	}
	return table.ListSharedValues(version.Row, version.Columns)
}

// buildRecord returns the record for payload, which encodes version and ends with its row. previousRow is the row of the
// previous version. If that lacks a value that version did not write, isConsistent is false and nothing is shared.
func (store *Store) buildRecord(payload []byte, version *proof.Version, previousRow []byte) (_ recordlog.Record, isConsistent bool) {
	return shareValues(payload, version, store.listSharedValues(version), previousRow)
}

// listJoinedValues replaces listSharedValues for a version of a join plan, whose log starts at firstIndex.
func listJoinedValues(version *proof.Version, firstIndex uint64) []table.LargeValue {
	if !version.HasPrevious || uint64(version.Previous) < firstIndex {
		return nil
	}
	return table.ListSharedValues(version.Row, version.Columns)
}

// listOmittedValues returns the values that the stored record of version omits, whether a Writer or a join appended it.
func (target *tableStore) listOmittedValues(version *proof.Version) ([]table.LargeValue, error) {
	store := target.store
	if version.Height >= store.format.sharingHeight {
		return store.listSharedValues(version), nil
	}
	firstIndex, _, found, err := store.lsm.Get(newSpace(spaceJoinedSharing, 0, 0), canon.AppendUint64(nil, target.id))
	if !found {
		return nil, err
	}
	return listJoinedValues(version, firstIndex), nil
}

// appendJoinedVersion appends an unverified version of a join plan.
func appendJoinedVersion(log *recordlog.Log, payload []byte, version *proof.Version) (sharesValue bool, _ error) {
	values := listJoinedValues(version, log.GetPrefix().End())
	if len(values) == 0 || uint64(version.Previous) >= log.RecordCount() {
		return false, log.Append(payload)
	}
	cursor := log.NewCursor()
	previousPayload, err := cursor.ReadRecord(uint64(version.Previous))
	if err != nil {
		return false, err
	}
	previous, err := proof.DecodeVersion(previousPayload[1:])
	if err != nil {
		return false, err
	}
	record, isConsistent := shareValues(payload, version, values, previous.Row)
	return isConsistent, log.AppendRecord(record)
}

// shareValues is buildRecord for the given values of version.
func shareValues(payload []byte, version *proof.Version, values []table.LargeValue, previousRow []byte) (_ recordlog.Record, isConsistent bool) {
	var spans []recordlog.SharedSpan
	rowStart := len(payload) - len(version.Row)
	for _, value := range values {
		source := findLargeValue(previousRow, value.Column)
		if !bytes.Equal(previousRow[source.Start:source.End], version.Row[value.Start:value.End]) {
			return recordlog.Record{Payload: payload}, false
		}
		spans = append(spans, recordlog.SharedSpan{
			Start: rowStart + value.Start, End: rowStart + value.End,
			Source: recordlog.Location{Index: uint64(version.Previous), Distance: uint32(len(previousRow) - source.Start)},
		})
	}
	return recordlog.Record{Payload: payload, SharedSpans: spans}, true
}

// findLargeValue returns an empty value if the column has no large one.
func findLargeValue(row []byte, column table.ColumnID) table.LargeValue {
	for value := range table.ScanLargeValues(row) {
		if value.Column == column {
			return value
		}
	}
	return table.LargeValue{}
}
