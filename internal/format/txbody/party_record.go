package txbody

import (
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
)

// NewPartyRecordBody returns a body that sets a record of catalog.PartyRecords, or deletes it if value is
// nil. It reads nothing, so it never conflicts.
func NewPartyRecordBody(party proof.PartyID, name string, value []byte) *Body {
	row := catalog.EncodePartyRecord(party, name, value)
	writes := []Write{{Kind: DeferredDelete, Key: row.Key}}
	if value != nil {
		writes = append(writes, Write{Kind: Insert, Row: row.Data})
	}
	return &Body{Tables: []TableAccess{{ID: row.Table, SchemaVersion: catalog.PartyRecords.Version, Writes: writes}}}
}
