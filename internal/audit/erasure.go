package audit

import (
	"cmp"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/table"
)

// proveErasures returns, for each erased payload of a finished document, every party's last request up to that erasure. It
// returns nil if there is none.
func proveErasures[Verified rowVisitor](builder *builder, trust *proof.Trust, document verifiable[Verified]) *claim.ErasureProof {
	tracker := builder.Keyring.Erasures()
	if builder.err != nil || tracker == nil || builder.newest.getVersionCount(catalog.ErasureRequestsID) == 0 {
		return nil
	}
	verified, err := document.Verify(trust)
	if builder.recordError(newSelfCheckError(err)) {
		return nil
	}
	requests, isVisited := map[proof.VersionIndex]state.Version{}, map[table.PayloadID]bool{}
	err = verified.VisitRows(func(schema *table.Schema, values []table.Value) error {
		return schema.VisitCells(values, func(rule *table.ConfidentialRule, cell *table.Cell) error {
			if err := builder.Keyring.AwaitErasures(builder.ctx, cell); err != nil || isVisited[cell.PayloadID] {
				return ignoreUnreadable(err)
			}
			isVisited[cell.PayloadID] = true
			height, isErased := tracker.FindErasure(payload.NewCellReference(&cell.PayloadReference))
			if !isErased || height > builder.statement.LastHeight {
				return nil
			}
			return builder.addErasureRequests(requests, catalog.ErasureRequest{Rule: rule.ID, Key: schema.AppendPrimaryKey(nil, values)}, cell, height)
		})
	})
	if builder.recordError(err) || len(requests) == 0 {
		return nil
	}
	erasures := &claim.ErasureProof{Table: builder.proveTable(builder.newest, catalog.ErasureRequestsID)}
	for _, index := range slices.Sorted(maps.Keys(requests)) {
		proven := claim.ErasureRequestProof{VersionProof: builder.proveVersion(catalog.ErasureRequestsID, requests[index]), Batch: builder.proveHeader(requests[index].Height)}
		builder.chargeBytes(0, 2*len(proven.Path))
		erasures.Requests = append(erasures.Requests, proven)
	}
	return erasures
}

// addErasureRequests adds the requests for the rule and key of subject that follow the write of cell, as of height.
func (builder *builder) addErasureRequests(requests map[proof.VersionIndex]state.Version, subject catalog.ErasureRequest, cell *table.Cell, height proof.Height) error {
	snapshot, err := builder.State.SnapshotAt(height)
	if err != nil {
		return err
	}
	prefix := subject.EncodeKeyPrefix()
	versions := snapshot.ScanVersions(catalog.ErasureRequestsID, state.Range{Lower: prefix, Upper: table.AppendPrefixEnd(slices.Clip(prefix))})
	defer versions.Close()
	for versions.Next() {
		if version := versions.Version(); uint64(version.Position) > cell.Position {
			requests[version.Index] = version
		}
	}
	return cmp.Or(versions.Err(), builder.ctx.Err())
}
