package claim

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// DatabaseExportDocument proves which tables a database had from Anchor.Height to ChangesTo, and the roots of each. One version
// stream per Segment holds their rows and changes.
type DatabaseExportDocument struct {
	Anchor
	// Database is a result of table.FoldName.
	Database string `json:"database"`
	// ChangesTo, unless nil, is the header of the last height, which is above Height.
	ChangesTo *proof.HeaderProof `json:"changes_to,omitempty"`
	// States has each height at which the range of the catalog or of a table starts or ends, in ascending order.
	States       []StateProof `json:"states"`
	CatalogRange RangeRoots   `json:"catalog_range"`
	CatalogStreams
	// Tables follows SelectExportedTables.
	Tables []RangeRoots `json:"tables,omitempty"`
	// HasDisclosures is as in ExportDocument. It requires a table with confidential columns.
	HasDisclosures bool `json:"has_disclosures,omitempty"`
}

// RangeRoots proves a table's summaries at both ends of its range of heights. End is nil if those are equal.
type RangeRoots struct {
	Start TableProof  `json:"start"`
	End   *TableProof `json:"end,omitempty"`
}

// CatalogStreams holds the definitions of all tables of the network within a range of heights.
type CatalogStreams struct {
	// CatalogRows is the complete version stream at the start.
	CatalogRows proof.Bytes `json:"catalog_rows"`
	// CatalogChanges is the version stream of all later versions, under the summary at the end. It is empty if there is none.
	CatalogChanges proof.Bytes `json:"catalog_changes,omitempty"`
}

// ReadDefinitions verifies the streams, and returns their definitions in ascending order of index.
func (streams *CatalogStreams) ReadDefinitions(start, end proof.TableSummary) ([]*history.Definition, error) {
	definitions := map[proof.VersionIndex]*history.Definition{}
	addVersion := func(index proof.VersionIndex, encoded []byte) error {
		version, err := proof.DecodeVersion(bytes.Clone(encoded))
		if previous := definitions[version.Previous]; err == nil && version.HasPrevious && previous != nil {
			err = previous.SetSuccessor(&version)
		}
		if err == nil && !version.IsTombstone {
			definitions[index], err = history.DecodeDefinition(index, &version)
		}
		return wrapDecodingError(index, err)
	}
	err := verifyStream(bytes.NewReader(streams.CatalogRows), start, true, addVersion)
	if err == nil && (len(streams.CatalogChanges) > 0) != (end.VersionCount > start.VersionCount) {
		err = proof.NewInvalidError("catalog_changes has %d bytes for %d versions", len(streams.CatalogChanges), end.VersionCount-start.VersionCount)
	} else if err == nil && len(streams.CatalogChanges) > 0 {
		err = verifyStreamRange(bytes.NewReader(streams.CatalogChanges), end, proof.VersionIndex(start.VersionCount), proof.VersionIndex(end.VersionCount), true, addVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("catalog: %w", err)
	}
	return slices.SortedFunc(maps.Values(definitions), history.CompareIndexes), nil
}

// ExportedTable is one table ID of a database export. TRUNCATE and a rewriting ALTER TABLE start a new one.
type ExportedTable struct {
	ID table.ID
	// Name is the table's last one in the database.
	Name history.Name
	// The export has the rows at StartHeight, and the changes above it up to EndHeight. For a table that entered the database
	// after the export's first height, StartHeight precedes that batch.
	StartHeight, EndHeight proof.Height
	// Definitions are those in force from StartHeight to EndHeight, oldest first. There is at least one.
	Definitions []*history.Definition
	Start, End  proof.TableSummary

	database string
}

// SelectExportedTables returns the tables that were in database at some moment from firstHeight to lastHeight, in ascending order of ID
// and without their summaries. definitions is a result of ReadDefinitions for those heights.
func SelectExportedTables(definitions []*history.Definition, database string, firstHeight, lastHeight proof.Height) []*ExportedTable {
	tables := map[table.ID]*ExportedTable{}
	for _, definition := range definitions {
		if id := definition.Schema.ID; table.FoldName(definition.Schema.Database) == database {
			if tables[id] == nil {
				tables[id] = &ExportedTable{ID: id, StartHeight: max(firstHeight, definition.Start.Height-1), database: database}
			}
			tables[id].Name, tables[id].EndHeight = history.GetName(definition.Schema), min(lastHeight, definition.End.Height)
		}
	}
	for _, definition := range definitions {
		if exported := tables[definition.Schema.ID]; exported != nil && definition.End.Height > exported.StartHeight && definition.Start.Height <= exported.EndHeight {
			exported.Definitions = append(exported.Definitions, definition)
		}
	}
	return slices.SortedFunc(maps.Values(tables), func(left, right *ExportedTable) int { return cmp.Compare(left.ID, right.ID) })
}

// FindSchema returns the table's schema at height, or nil if the table was not in the database then.
func (exported *ExportedTable) FindSchema(height proof.Height) *table.Schema {
	for _, definition := range exported.Definitions {
		if definition.Start.Height <= height && height < definition.End.Height && table.FoldName(definition.Schema.Database) == exported.database {
			return definition.Schema
		}
	}
	return nil
}

// FindWriteSchema returns the schema that decodes a version of the export. isCopy says that version precedes the table's first
// definition, so a schema change has copied it.
func (exported *ExportedTable) FindWriteSchema(version *proof.Version) (schema *table.Schema, isCopy bool) {
	count, _ := slices.BinarySearchFunc(exported.Definitions, history.GetMoment(version), func(definition *history.Definition, moment history.Moment) int {
		return definition.Start.Compare(moment)
	})
	return exported.Definitions[max(count, 1)-1].Schema, count == 0
}

// HasConfidentialColumns reports whether any of Definitions has such columns.
func (exported *ExportedTable) HasConfidentialColumns() bool {
	return slices.ContainsFunc(exported.Definitions, func(definition *history.Definition) bool { return definition.Schema.HasConfidentialColumns() })
}

// ListStateHeights returns the heights of DatabaseExportDocument.States.
func ListStateHeights(tables []*ExportedTable, firstHeight, lastHeight proof.Height) []proof.Height {
	heights := []proof.Height{firstHeight, lastHeight}
	for _, exported := range tables {
		heights = append(heights, exported.StartHeight, exported.EndHeight)
	}
	slices.Sort(heights)
	return slices.Compact(heights)
}

// VerifiedDatabaseExport is what an authentic DatabaseExportDocument establishes. It says nothing about rows until
// VerifySegments succeeds. It is immutable.
type VerifiedDatabaseExport struct {
	*VerifiedAnchor
	Database string
	// LastHeader equals Header for an export without changes.
	LastHeader proof.Header
	Tables     []*ExportedTable
	// Segments has those with rows, and then those with changes, each in ascending order of table and index.
	Segments       []Segment
	HasDisclosures bool

	networkID proof.Hash
}

// Verify checks every member of the document.
func (document *DatabaseExportDocument) Verify(trust *proof.Trust) (*VerifiedDatabaseExport, error) {
	anchor, err := document.verifyAnchor(trust, TypeDatabaseExport, 1)
	if err != nil {
		return nil, err
	}
	export := &VerifiedDatabaseExport{
		VerifiedAnchor: anchor, Database: document.Database, LastHeader: anchor.Header, HasDisclosures: document.HasDisclosures, networkID: trust.NetworkID(),
	}
	if document.Database == "" || document.Database != table.FoldName(document.Database) {
		return nil, proof.NewInvalidError("database=%q is empty or not in lowercase", document.Database)
	}
	if last := document.ChangesTo; last != nil {
		if export.LastHeader = last.Header; last.Header.Height <= document.Height {
			return nil, proof.NewInvalidError("changes_to=%d is not above height=%d", last.Header.Height, document.Height)
		}
		if err := last.Verify(anchor.Statement.LastHeight, anchor.Statement.LogRoot); err != nil {
			return nil, err
		}
	}
	if export.Tables, err = document.verifyTables(&anchor.Statement, export.LastHeader.Height); err != nil {
		return nil, err
	}
	if document.HasDisclosures && !slices.ContainsFunc(export.Tables, (*ExportedTable).HasConfidentialColumns) {
		return nil, proof.NewInvalidError("has_disclosures is set, but no table has confidential columns")
	}
	export.Segments = listSegments(export.Tables, document.Height)
	return export, nil
}

func (document *DatabaseExportDocument) verifyTables(statement *proof.Statement, lastHeight proof.Height) ([]*ExportedTable, error) {
	states, heights := stateProofs{}, make([]proof.Height, len(document.States))
	for index := range document.States {
		state := &document.States[index]
		if err := state.verify(statement, state.Height); err != nil {
			return nil, fmt.Errorf("states[%d]: %w", index, err)
		}
		states[state.Height], heights[index] = state, state.Height
	}
	start, end, err := states.verifyRange(&document.CatalogRange, history.CatalogTableID, document.Height, lastHeight)
	if err != nil {
		return nil, err
	}
	definitions, err := document.ReadDefinitions(start, end)
	if err != nil {
		return nil, err
	}
	tables := SelectExportedTables(definitions, document.Database, document.Height, lastHeight)
	if len(tables) != len(document.Tables) {
		return nil, proof.NewInvalidError("a table is missing or added: database %q has %d tables, the document %d", document.Database, len(tables), len(document.Tables))
	}
	if expected := ListStateHeights(tables, document.Height, lastHeight); !slices.Equal(expected, heights) {
		return nil, proof.NewInvalidError("expected states at the heights %d, actual %d", expected, heights)
	}
	for index, exported := range tables {
		if exported.Start, exported.End, err = states.verifyRange(&document.Tables[index], exported.ID, exported.StartHeight, exported.EndHeight); err != nil {
			return nil, fmt.Errorf("tables[%d]: %w", index, err)
		}
	}
	return tables, nil
}

// stateProofs holds verified states by height.
type stateProofs map[proof.Height]*StateProof

func (states stateProofs) verifyRange(roots *RangeRoots, id table.ID, startHeight, endHeight proof.Height) (start, end proof.TableSummary, _ error) {
	if states[startHeight] == nil || states[endHeight] == nil || (roots.End == nil) != (startHeight == endHeight) {
		return start, end, proof.NewInvalidError("expected the states and summaries of table=%d at height=%d and height=%d", id, startHeight, endHeight)
	}
	start, startErr := states[startHeight].verifyTable(&roots.Start, id)
	end, endErr := states[endHeight].verifyTable(cmp.Or(roots.End, &roots.Start), id)
	if startErr == nil && endErr == nil && end.VersionCount < start.VersionCount {
		return start, end, proof.NewInvalidError("table=%d shrinks from %d to %d versions", id, start.VersionCount, end.VersionCount)
	}
	return start, end, cmp.Or(startErr, endErr)
}
