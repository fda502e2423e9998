package audit

import (
	"context"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ProveTables proves, for each name that query.Grant covers, its last definition up to the selected height.
func (prover *Prover) ProveTables(ctx context.Context, query Query) (*claim.TablesDocument, error) {
	return buildDocument(ctx, prover, &query, func(builder *builder) *claim.TablesDocument {
		document := new(claim.TablesDocument)
		document.Anchor, document.Definitions = builder.proveDefinitions(claim.TypeTables, builder.listLastDefinitions())
		return document
	})
}

func (builder *builder) listLastDefinitions() []*history.Definition {
	byName := map[history.Name]*history.Definition{}
	for version, err := range builder.State.ReadVersions(catalog.TablesID, 0, proof.VersionIndex(builder.snapshot.VersionCount(catalog.TablesID))) {
		if builder.recordError(err) {
			return nil
		}
		if version.IsTombstone {
			continue
		}
		definition, err := history.DecodeDefinition(version.Index, &version.Version)
		if builder.recordError(err) {
			return nil
		}
		if name := history.GetName(definition.Schema); builder.query.Grant.AllowsTable(name.Database, name.Table) {
			byName[name.Fold()] = definition
		}
	}
	return slices.SortedFunc(maps.Values(byName), history.CompareIndexes)
}

func (builder *builder) proveDefinitions(documentType proof.DocumentType, definitions []*history.Definition) (claim.Anchor, []claim.RowProof) {
	var schemas []*table.Schema
	var rows []claim.RowProof
	for index := 0; index < len(definitions) && builder.err == nil; index++ {
		schemas = append(schemas, definitions[index].Schema)
		rows = append(rows, builder.proveRow(catalog.TablesID, builder.readVersion(catalog.TablesID, definitions[index].Index)))
	}
	return builder.proveAnchor(documentType, 2, schemas...), rows
}
