// Package history derives the change list of a table name from the version logs: each row as it was
// written, and each change of the table's definition. Proofs, the change feed, the SQL history functions
// and the console all read their lists from it, and differ only in where the versions come from.
package history

import (
	"cmp"
	"math"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Moment orders the versions of all tables. A job step has the position of the transaction that started
// the job, so it sorts before the transactions of its height, as it runs.
type Moment struct {
	Height   proof.Height
	Position proof.Position
}

// Never is the End of a definition that has no successor.
var Never = Moment{Height: math.MaxInt64}

// GetMoment returns the moment at which version was written.
func GetMoment(version *proof.Version) Moment { return Moment{version.Height, version.Position} }

// Compare orders moments from the oldest.
func (moment Moment) Compare(other Moment) int {
	return cmp.Or(cmp.Compare(moment.Height, other.Height), cmp.Compare(moment.Position, other.Position))
}

// Name is the name of a table.
type Name struct {
	Database string `json:"database"`
	Table    string `json:"table"`
}

// GetName returns the name in schema.
func GetName(schema *table.Schema) Name { return Name{schema.Database, schema.Name} }

// Fold returns the form in which names compare.
func (name Name) Fold() Name { return Name{table.FoldName(name.Database), table.FoldName(name.Table)} }

// String returns the result of table.FormatQualifiedName.
func (name Name) String() string { return table.FormatQualifiedName(name.Database, name.Table) }

// CatalogTableID is the ID of the system table that has one row per user table.
const CatalogTableID table.ID = 1

// catalogSchema has the columns of that table which a Definition needs. Decoding skips the others.
var catalogSchema = func() *table.Schema {
	number := table.Type{Kind: table.TypeBigInt, Unsigned: true}
	schema := &table.Schema{ID: CatalogTableID, Database: "ledger", Name: "tables", Version: 1, PrimaryKey: []table.ColumnID{1}, Columns: []table.Column{
		{ID: 1, Name: "id", Type: number},
		{ID: 2, Name: "definition", Type: table.Type{Kind: table.TypeBlob, Length: table.LongBlobLength}},
		{ID: 4, Name: "predecessor", Type: number},
	}}
	if err := schema.Finalize(); err != nil {
		panic(err)
	}
	return schema
}()

// Definition is a version of a table's catalog row, and the period in which it was in force.
type Definition struct {
	// Index is that of the version in the catalog's log, and PreviousIndex, if HasPrevious, that of the
	// table's preceding definition.
	Index, PreviousIndex proof.VersionIndex
	HasPrevious          bool
	Schema               *table.Schema
	// Predecessor, unless 0, is the table that this one replaced by TRUNCATE or a rewriting ALTER. It has no
	// definition if the transaction that truncated it had also created it.
	Predecessor table.ID
	Start, End  Moment
	// NextSchema is the table's schema from End on. It is nil if the table was removed then.
	NextSchema *table.Schema
}

// DecodeDefinition decodes a version of the catalog. Its End is Never until SetSuccessor is called.
func DecodeDefinition(index proof.VersionIndex, version *proof.Version) (*Definition, error) {
	if version.IsTombstone {
		return nil, proof.NewInvalidError("the table was dropped at height=%d", version.Height)
	}
	var values [3]table.Value
	if err := catalogSchema.DecodeRow(values[:], version.Row); err != nil {
		return nil, err
	}
	schema, err := table.DecodeSchema(values[1].Bytes())
	if err != nil {
		return nil, err
	}
	return &Definition{
		Index: index, PreviousIndex: version.Previous, HasPrevious: version.HasPrevious,
		Schema: schema, Predecessor: table.ID(values[2].Uint()), Start: GetMoment(version), End: Never,
	}, nil
}

// DecodeName returns the table's name in a version of the catalog, or the zero Name for a tombstone.
func DecodeName(version *proof.Version) (name Name, err error) {
	if version.IsTombstone {
		return name, nil
	}
	encoded, err := catalogSchema.DecodeValue(version.Row, 1)
	if err == nil {
		name.Database, name.Table, err = table.DecodeSchemaName(encoded.Bytes())
	}
	return name, err
}

// SetSuccessor ends the definition with the next version of its catalog row.
func (definition *Definition) SetSuccessor(successor *proof.Version) error {
	definition.End = GetMoment(successor)
	if successor.IsTombstone {
		return nil
	}
	next, err := DecodeDefinition(0, successor)
	if err == nil {
		definition.NextSchema = next.Schema
	}
	return err
}

func (definition *Definition) containsMoment(moment Moment) bool {
	return definition.Start.Compare(moment) < 0 && moment.Compare(definition.End) <= 0
}

func (definition *Definition) overlapsHeights(firstHeight, lastHeight proof.Height) bool {
	return definition.Start.Height <= lastHeight && definition.End.Height >= firstHeight
}
