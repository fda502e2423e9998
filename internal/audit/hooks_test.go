package audit

import (
	"context"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ProveEditedTimeline is ProveChanges for a dishonest prover, which chooses the timeline and the vacancies,
// and then builds consistent members from authentic parts.
func (prover *Prover) ProveEditedTimeline(ctx context.Context, query Query, edit func(*history.Timeline) (*history.Timeline, []history.Vacancy)) (*claim.ChangesDocument, error) {
	return buildWithTimeline(ctx, prover, query, func(builder *changesBuilder) *claim.ChangesDocument {
		var vacancies []history.Vacancy
		builder.timeline, vacancies = edit(builder.timeline)
		document := builder.proveChanges(claim.RangeStart{FromHeight: query.FromHeight})
		document.Vacancies = nil
		for _, vacancy := range vacancies {
			catalogRange, _ := builder.proveVacancy(vacancy)
			document.Vacancies = append(document.Vacancies, catalogRange)
		}
		return document
	})
}

func buildWithTimeline[T any](ctx context.Context, prover *Prover, query Query, build func(*changesBuilder) *T) (*T, error) {
	return buildDocument(ctx, prover, &query, func(builder *builder) *T {
		changes := changesBuilder{builder: builder, moments: map[history.Moment]bool{}}
		name, _ := query.ParseTableName()
		if builder.recordError(changes.loadTimeline(name, query.FromHeight)) {
			return nil
		}
		return build(&changes)
	})
}

// ProveChangesV1 builds a version 1 document of all rows, without checking which tables had the name.
func (prover *Prover) ProveChangesV1(ctx context.Context, query Query) (*claim.ChangesDocumentV1, error) {
	return buildWithTimeline(ctx, prover, query, func(builder *changesBuilder) *claim.ChangesDocumentV1 {
		subject, schema := builder.proveSubject(claim.TypeChanges)
		if schema == nil {
			return nil
		}
		proveLog := func(schema *table.Schema) claim.TableChanges {
			return builder.proveAllRows(history.TableSpan{Schema: schema, FirstHeight: query.FromHeight, LastHeight: query.Height})
		}
		newest := proveLog(schema)
		document := &claim.ChangesDocumentV1{Subject: subject, FromHeight: query.FromHeight, StateRange: newest.StateRange, Changes: newest.LogProof}
		for id := builder.snapshot.Catalog().GetTable(schema.ID).Predecessor; id != 0; {
			tombstone := builder.getVersion(catalog.TablesID, catalog.EncodeTableKey(id))
			last := builder.readVersion(catalog.TablesID, tombstone.Previous)
			entry, err := catalog.DecodeTable(last.Row)
			if builder.recordError(err) {
				return nil
			}
			replaced := claim.ReplacedTable{Schema: builder.proveVersion(catalog.TablesID, last), Tombstone: builder.proveVersion(catalog.TablesID, tombstone)}
			id = 0
			if tombstone.Height >= query.FromHeight {
				builder.moments[history.GetMoment(&tombstone.Version)] = true
				replaced.Changes, id = new(proveLog(entry.Schema).LogProof), entry.Predecessor
			}
			document.Replaced = append(document.Replaced, replaced)
		}
		document.Batches = slices.DeleteFunc(builder.proveOrigins(builder.moments), func(batch claim.BatchProof) bool { return batch.Submissions == nil })
		return document
	})
}
