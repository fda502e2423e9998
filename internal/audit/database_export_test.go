package audit_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/table"
)

// exportDatabase returns the verified export and, by table, its rows and changes in order.
func (model *model) exportDatabase(query audit.Query) (*claim.VerifiedDatabaseExport, map[table.ID][]proof.Version) {
	document, err := model.prover.ProveDatabaseExport(model.t.Context(), query)
	require.NoError(model.t, err, "%+v", query)
	export, err := document.Verify(model.Trust)
	require.NoError(model.t, err, "%+v", query)
	versions := map[table.ID][]proof.Version{}
	_, err = export.VerifySegments(model.t.Context(), 1, func(ctx context.Context, index int) (*claim.VerifiedSegment, error) {
		var stream bytes.Buffer
		query.Segment = index
		if err := model.prover.WriteSegment(ctx, query, &stream); err != nil {
			return nil, err
		}
		return export.VerifySegment(export.Segments[index], &stream, func(row *claim.ExportedRow) error {
			version := row.Version
			version.Key, version.Row = bytes.Clone(row.Key), bytes.Clone(row.Row)
			versions[row.Schema.ID] = append(versions[row.Schema.ID], version)
			return nil
		})
	})
	require.NoError(model.t, err, "%+v", query)
	return export, versions
}

func (model *model) applyVersions(schema *table.Schema, versions []proof.Version, height proof.Height) map[string]modelRow {
	encodedRows, rows := map[string][]byte{}, map[string]modelRow{}
	for _, version := range versions {
		if version.Height <= height {
			encodedRows[string(version.Key)] = version.Row
		}
	}
	for _, encoded := range encodedRows {
		if encoded == nil {
			continue
		}
		row, values := modelRow{}, make([]table.Value, len(schema.Columns))
		require.NoError(model.t, schema.DecodeRow(values, encoded))
		for ordinal, column := range schema.Columns {
			row[column.Name] = column.Type.FormatValue(values[ordinal])
		}
		rows[row["id"]] = row
	}
	return rows
}

func TestDatabaseExportEqualsModelAtEveryHeightOfItsRange(t *testing.T) {
	runOnModels(t, func(model *model) {
		for range 25 {
			lastHeight := model.Store.Height()
			query := audit.Query{Database: "TRADE", Height: 1 + proof.Height(model.random.IntN(int(lastHeight)))}
			query.ChangesTo = min(lastHeight, query.Height+proof.Height(model.random.IntN(1<<model.random.IntN(8))))
			export, versions := model.exportDatabase(query)
			for height := query.Height; height <= query.ChangesTo; height++ {
				actual := map[string]map[string]modelRow{}
				for _, exported := range export.Tables {
					if schema := exported.FindSchema(height); schema != nil {
						actual[schema.QualifiedName()] = model.applyVersions(schema, versions[exported.ID], height)
					}
				}
				require.Equal(model.t, fmt.Sprint(model.states[height]), fmt.Sprint(actual), "height=%d of %+v", height, query)
			}
		}
	})
}
