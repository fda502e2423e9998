package replay_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

var randomTypes = []table.Type{
	bigIntType, bigIntType, bigIntType, bigIntType, {Kind: table.TypeInt, Unsigned: true}, {Kind: table.TypeTinyInt}, textType, blobType,
	{Kind: table.TypeChar, Length: 4, Collation: table.CollationBin}, {Kind: table.TypeBinary, Length: 3},
	{Kind: table.TypeDecimal, Precision: 40, Scale: 2}, {Kind: table.TypeDouble}, {Kind: table.TypeDatetime}, {Kind: table.TypeTime},
	{Kind: table.TypeJSON}, {Kind: table.TypeEnum, Members: []string{"3", "2", "1"}}, {Kind: table.TypeBit, Length: 8},
}

// bodyGenerator generates well-encoded bodies with arbitrary schema changes and writes, valid or not.
type bodyGenerator struct {
	*rand.Rand
	snapshot *state.Snapshot
}

func chooseOne[T any](generator bodyGenerator, choices ...T) T {
	return choices[generator.IntN(len(choices))]
}

func (generator bodyGenerator) generateName() string { return fmt.Sprint("name", generator.IntN(1000)) }

func (generator bodyGenerator) listTables() []*catalog.Table {
	return generator.snapshot.Catalog().ListTables("trade")
}

func (generator bodyGenerator) generateValue(column *table.Column) table.Value {
	if column.Nullable && generator.IntN(4) == 0 {
		return table.Value{}
	}
	number := generator.IntN(20)
	texts := []string{strings.Repeat("9", 250*number), fmt.Sprint(number), fmt.Sprintf("2027-01-%02d", number+1), fmt.Sprintf("%d:00:00", number), "1"}
	for _, text := range texts[min(1, generator.IntN(30)):] {
		if value, err := column.Type.Parse(text); err == nil {
			return value
		}
	}
	return table.Value{}
}

func (generator bodyGenerator) generateColumns(schema *table.Schema) (ids []table.ColumnID) {
	for _, ordinal := range generator.Perm(len(schema.Columns))[:min(len(schema.Columns), chooseOne(generator, 1, 1, 2))] {
		ids = append(ids, schema.Columns[ordinal].ID)
	}
	return ids
}

func (generator bodyGenerator) generateExpression(schema *table.Schema, ordinal int) []byte {
	operator := chooseOne(generator, expr.OpAdd, expr.OpDivide, expr.OpNotEqual, expr.OpNotEqual, expr.OpConcat, expr.OpCoalesce, expr.OpGreatest)
	node := expr.NewOperation(operator, chooseOne(generator, expr.NewColumn, expr.NewColumn, expr.NewColumn, expr.NewProposed)(schema, ordinal),
		expr.NewConstant(generator.generateValue(&schema.Columns[ordinal])))
	return node.AppendEncoding(nil, nil)
}

func (generator bodyGenerator) editSchema(schema *table.Schema) {
	ordinal := generator.IntN(len(schema.Columns))
	switch column := &schema.Columns[ordinal]; generator.IntN(17) {
	case 0, 1:
		added := table.Column{Name: generator.generateName(), Type: chooseOne(generator, randomTypes...), Nullable: true}
		added.Fill, added.Nullable = generator.generateValue(&added), generator.IntN(3) > 0
		schema.AddColumn(added)
	case 2:
		if len(schema.Columns) > 1 {
			schema.Columns = slices.Delete(schema.Columns, ordinal, ordinal+1)
		}
	case 3:
		column.Type, column.Fill = chooseOne(generator, randomTypes...), table.Value{}
	case 4:
		column.Nullable = !column.Nullable
	case 5:
		*column, schema.Columns[0] = schema.Columns[0], *column
	case 6, 7:
		schema.AddIndex(table.Index{Name: generator.generateName(), Columns: generator.generateColumns(schema), Unique: generator.IntN(2) == 0})
	case 8:
		schema.Indexes = schema.Indexes[min(1, len(schema.Indexes)):]
	case 9:
		for i := range schema.Indexes[:min(1, len(schema.Indexes))] {
			schema.Indexes[i].Unique, schema.Indexes[i].PrefixLengths = generator.IntN(2) == 0, chooseOne(generator, nil, []uint16{1})
		}
	case 10:
		schema.PrimaryKey = generator.generateColumns(schema)
		if generator.IntN(8) == 0 {
			schema.AddHiddenPrimaryKey()
		}
	case 11:
		schema.Checks = []table.Check{{Name: "check", Expression: generator.generateExpression(schema, ordinal), NotEnforced: generator.IntN(5) == 0}}
	case 12, 13:
		parent := schema
		if tables := generator.listTables(); len(tables) > 0 && generator.IntN(4) > 0 {
			parent = chooseOne(generator, tables...).Schema
		}
		parentColumns := parent.PrimaryKey
		if len(parent.Indexes) > 0 && generator.IntN(2) == 0 {
			parentColumns = chooseOne(generator, parent.Indexes...).Columns
		}
		addForeignKey(schema, generator.generateName(), column.ID, parent.ID, parentColumns[0])
	case 14:
		schema.Policy.QuorumControlled = generator.IntN(40) == 0
	default:
		schema.Checks, schema.ForeignKeys = nil, nil
	}
}

func (generator bodyGenerator) generateSchema(original *table.Schema, editCount int) *table.Schema {
	for {
		schema := original.Clone()
		for range editCount {
			generator.editSchema(schema)
		}
		if schema.Finalize() == nil {
			return schema
		}
	}
}

func (generator bodyGenerator) generateCommand() txbody.Command {
	tables := generator.listTables()
	if len(tables) < 3 {
		return txbody.CreateTable{Schema: generator.generateSchema(newItemSchema(generator.generateName()), 2)}
	}
	schema := chooseOne(generator, tables...).Schema
	if generator.IntN(8) > 0 {
		return txbody.AlterTable{Schema: generator.generateSchema(schema, 1+generator.IntN(3))}
	}
	return chooseOne[txbody.Command](generator,
		txbody.DropTable{Table: schema.ID}, txbody.TruncateTable{Table: schema.ID}, txbody.CancelJob{Table: schema.ID},
		txbody.RenameTable{Table: schema.ID, Database: "trade", Name: generator.generateName()}, txbody.DropDatabase{Name: "trade"},
		txbody.PutView{Database: "trade", Name: generator.generateName()}, txbody.ReserveAutoIncrement{Table: schema.ID, Count: 9},
		txbody.FenceIdempotencyKey{Key: []byte("key")})
}

func (generator bodyGenerator) generateAccess(schema *table.Schema) txbody.TableAccess {
	access := txbody.TableAccess{ID: schema.ID, SchemaVersion: schema.Version}
	for range 1 + generator.IntN(2) {
		values := make([]table.Value, len(schema.Columns))
		for ordinal := range values {
			values[ordinal] = generator.generateValue(&schema.Columns[ordinal])
		}
		write := txbody.Write{
			Kind: chooseOne(generator, txbody.Upsert, txbody.WriteKind(1+generator.IntN(6)), txbody.WriteKind(1+generator.IntN(6))),
			Key:  schema.AppendPrimaryKey(nil, values), Row: schema.AppendRow(nil, values), Hint: txbody.Hint(generator.IntN(30)),
		}
		if write.Kind == txbody.Update {
			write.Row = schema.AppendDelta(nil, values, table.ColumnSet(generator.Uint64()))
		}
		if ordinal := generator.IntN(len(values)); generator.IntN(2) == 0 {
			write.Condition = generator.generateExpression(schema, ordinal)
			write.Assignments = []txbody.Assignment{{Column: schema.Columns[ordinal].ID, Expression: generator.generateExpression(schema, ordinal)}}
		}
		if index := chooseOne(generator, schema.ListIndexes()...); generator.IntN(8) == 0 {
			access.Reads = []txbody.Read{{Key: write.Key, Columns: table.ColumnSet(generator.Uint64())}}
			access.Ranges = []txbody.Range{{Index: index.ID, Lower: schema.AppendIndexKey(nil, index, values)}}
		}
		access.Writes = append(access.Writes, write)
	}
	return access
}

func (generator bodyGenerator) generateBody() []byte {
	body := txbody.Body{SnapshotHeight: generator.snapshot.Height() - proof.Height(chooseOne(generator, 0, 0, 0, 0, 3))}
	tables := generator.listTables()
	hasCommands := len(tables) == 0 || generator.IntN(40) == 0
	for range chooseOne(generator, 1, 1, 1, 2, 3) {
		if hasCommands {
			body.Commands = append(body.Commands, generator.generateCommand())
		} else {
			body.Tables = append(body.Tables, generator.generateAccess(chooseOne(generator, tables...).Schema))
		}
	}
	return body.AppendEncoding(nil)
}
