package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ProveDatabaseExport returns the document of a database export, whose rows WriteSegment supplies. It has the definitions
// of all the network's tables.
func (prover *Prover) ProveDatabaseExport(ctx context.Context, query Query) (*claim.DatabaseExportDocument, error) {
	if query.Database == "" || query.Table != "" {
		return nil, fmt.Errorf("%w: database=%q and table=%q, expected only a database", ErrInvalidQuery, query.Database, query.Table)
	}
	if query.ChangesTo != 0 && query.Height == 0 && query.Time == nil {
		return nil, fmt.Errorf("%w: changes_to=%d needs the height or time at which the export starts", ErrInvalidQuery, query.ChangesTo)
	}
	return buildDocument(ctx, prover, &query, func(builder *builder) *claim.DatabaseExportDocument {
		firstHeight := builder.snapshot.Height()
		lastHeight := cmp.Or(query.ChangesTo, firstHeight)
		if lastHeight < firstHeight {
			builder.recordError(fmt.Errorf("%w: changes_to=%d is below the export's height=%d", ErrInvalidQuery, lastHeight, firstHeight))
			return nil
		}
		return (&databaseBuilder{builder, map[proof.Height]provenState{}}).proveDatabase(firstHeight, lastHeight)
	})
}

type databaseBuilder struct {
	*builder
	states map[proof.Height]provenState
}

func (builder *databaseBuilder) proveDatabase(firstHeight, lastHeight proof.Height) *claim.DatabaseExportDocument {
	document := &claim.DatabaseExportDocument{Database: table.FoldName(builder.query.Database)}
	document.CatalogRange = builder.proveRange(catalog.TablesID, firstHeight, lastHeight)
	start, end := builder.states[firstHeight].getSummary(catalog.TablesID), builder.states[lastHeight].getSummary(catalog.TablesID)
	if builder.err != nil || builder.recordError(builder.writeCatalog(&document.CatalogStreams, start, end)) {
		return nil
	}
	definitions, err := document.ReadDefinitions(start, end)
	if builder.recordError(newSelfCheckError(err)) {
		return nil
	}
	tables := claim.SelectExportedTables(definitions, document.Database, firstHeight, lastHeight)
	if len(tables) == 0 && builder.snapshot.Catalog().FindDatabase(builder.query.Database) == nil {
		builder.recordError(fmt.Errorf("%w: database %q does not exist at height=%d", ErrNotFound, builder.query.Database, firstHeight))
		return nil
	}
	var schemas []*table.Schema
	for index := 0; index < len(tables) && builder.err == nil; index++ {
		document.Tables = append(document.Tables, builder.proveRange(tables[index].ID, tables[index].StartHeight, tables[index].EndHeight))
		for _, definition := range tables[index].Definitions {
			schemas = append(schemas, definition.Schema)
		}
	}
	for _, height := range claim.ListStateHeights(tables, firstHeight, lastHeight) {
		document.States = append(document.States, builder.states[height].StateProof)
	}
	if lastHeight > firstHeight {
		document.ChangesTo = new(builder.proveHeader(lastHeight))
	}
	document.Anchor = builder.proveAnchor(claim.TypeDatabaseExport, 1, schemas...)
	document.HasDisclosures = builder.query.Disclose && slices.ContainsFunc(tables, (*claim.ExportedTable).HasConfidentialColumns)
	return document
}

func (builder *databaseBuilder) writeCatalog(streams *claim.CatalogStreams, start, end proof.TableSummary) error {
	content := limitedBuffer{limit: builder.remainingBytes / 2}
	exporter := exporter{ctx: builder.ctx, store: builder.State, id: catalog.TablesID}
	err := exporter.selectLiveVersions(builder.snapshot)
	if err == nil {
		err = exporter.writeStream(&content)
	}
	rowsLength := len(content.content)
	if err == nil && end.VersionCount > start.VersionCount {
		changes := exporter
		changes.versionCount, changes.live, changes.begin, changes.end = end.VersionCount, nil, exporter.end, proof.VersionIndex(end.VersionCount)
		err = changes.writeStream(&content)
	}
	if errors.Is(err, errBufferFull) {
		return fmt.Errorf("%w: the network's table definitions in these heights exceed %d bytes; request fewer heights", ErrInvalidQuery, content.limit)
	}
	builder.chargeBytes(len(content.content), 0)
	streams.CatalogRows, streams.CatalogChanges = content.content[:rowsLength], content.content[rowsLength:]
	return err
}

func (builder *databaseBuilder) proveRange(id table.ID, startHeight, endHeight proof.Height) claim.RangeRoots {
	roots := claim.RangeRoots{Start: builder.proveTableAt(id, startHeight)}
	if endHeight > startHeight {
		roots.End = new(builder.proveTableAt(id, endHeight))
	}
	return roots
}

func (builder *databaseBuilder) proveTableAt(id table.ID, height proof.Height) claim.TableProof {
	proven, isProven := builder.states[height]
	if !isProven {
		proven = builder.proveState(height)
		builder.states[height] = proven
		builder.chargeBytes(0, len(proven.ResultPath)+2)
	}
	lookup := builder.proveTable(proven, id)
	builder.chargeBytes(0, len(lookup.Path)+3*len(lookup.Leaves))
	return lookup
}

// WriteSegment writes the version stream of query.Segment, of the export that the same query with a Height selects.
func (prover *Prover) WriteSegment(ctx context.Context, query Query, output io.Writer) error {
	if err := query.authorizeDisclosure(); err != nil {
		return err
	}
	if query.Height == 0 {
		return fmt.Errorf("%w: a segment needs the export's height", ErrInvalidQuery)
	}
	plan := prover.exportPlans.acquirePlan(exportKey{table.FoldName(query.Database), query.Height, query.ChangesTo, query.Disclose})
	defer prover.exportPlans.releasePlan(plan)
	export, err := plan.export.load(func() (*claim.VerifiedDatabaseExport, error) {
		document, err := prover.ProveDatabaseExport(ctx, query)
		if err != nil {
			return nil, err
		}
		verified, err := document.Verify(prover.getTrust())
		return verified, newSelfCheckError(err)
	})
	if err != nil {
		return err
	}
	if query.Segment < 0 || query.Segment >= len(export.Segments) {
		return fmt.Errorf("%w: segment=%d is outside [0, %d)", ErrInvalidQuery, query.Segment, len(export.Segments))
	}
	segment, store := export.Segments[query.Segment], prover.source.State
	exporter := exporter{ctx: ctx, prover: prover, store: store, id: segment.Table.ID, versionCount: segment.GetSummary().VersionCount, begin: segment.Begin, end: segment.End}
	if export.HasDisclosures && segment.Table.HasConfidentialColumns() {
		exporter.findDisclosedSchema = func(version *proof.Version) *table.Schema {
			schema, _ := segment.Table.FindWriteSchema(version)
			return schema
		}
	}
	if segment.Kind != claim.SegmentChanges {
		exporter.live, err = plan.getLiveVersions(exporter.id).load(func() (*claim.VersionSet, error) {
			snapshot, err := store.SnapshotAt(segment.Table.StartHeight)
			if err != nil {
				return nil, err
			}
			return findLiveVersions(ctx, store, snapshot, exporter.id)
		})
		if err != nil {
			return err
		}
	}
	return exporter.writeCheckedStream(output, func(stream io.Reader) error {
		_, err := export.VerifySegment(segment, stream, func(*claim.ExportedRow) error { return nil })
		return err
	})
}
