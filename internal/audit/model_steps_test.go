package audit_test

import (
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

var (
	integerType = table.Type{Kind: table.TypeInt}
	textType    = table.Type{Kind: table.TypeVarChar, Length: 8, Collation: table.CollationBin}
)

func (model *model) chooseName() string { return tableNames[model.random.IntN(len(tableNames))] }

func (model *model) findSchema(name string) *table.Schema {
	return model.Store.Snapshot().Catalog().FindSchema("trade", name)
}

func (model *model) newCommandStep(apply func(), commands ...txbody.Command) step {
	return step{1, &txbody.Body{SnapshotHeight: model.Store.Height(), Commands: commands}, apply}
}

// chooseStep combines commands only in the first transaction of a batch, whose names and next table ID are known.
func (model *model) chooseStep(isFirst bool) step {
	name, otherName := model.chooseName(), model.chooseName()
	current, other, schema := model.tables[name], model.tables[otherName], model.findSchema(name)
	switch choice := model.random.IntN(30); {
	case current == nil && (other == nil || choice%2 == 0):
		return model.newCreateStep(name)
	case current == nil:
		return model.newCommandStep(func() {
			if other.name != name {
				model.releaseName(other, history.OperationRenameTable)
				model.assignName(other, name, history.OperationRenameTable)
			} else {
				model.recordEntry(name, history.OperationAlterTable, nil, nil)
			}
		}, txbody.RenameTable{Table: model.findSchema(otherName).ID, Database: "trade", Name: name})
	case choice < 2:
		return model.newCommandStep(func() { model.releaseName(current, history.OperationDropTable) }, txbody.DropTable{Table: schema.ID})
	case choice < 4:
		return model.newTruncateStep(current, schema, isFirst && choice == 3)
	case choice < 6 && isFirst && other != nil && other != current:
		return model.newSwapStep(current, other)
	case choice < 13:
		return model.newAlterStep(current, schema.Clone(), otherName)
	}
	return model.newWriteStep(current, schema)
}

func (model *model) newCreateStep(name string) step {
	schema := &table.Schema{Database: "trade", Name: name, PrimaryKey: []table.ColumnID{1}}
	for _, column := range []string{"id", "x", "y"} {
		schema.AddColumn(table.Column{Name: column, Type: integerType})
	}
	require.NoError(model.t, schema.Finalize())
	return model.newCommandStep(func() {
		model.assignName(&modelTable{rows: map[string]modelRow{}}, name, history.OperationCreateTable)
	}, txbody.CreateTable{Schema: schema})
}

func (model *model) newTruncateStep(current *modelTable, schema *table.Schema, isRepeated bool) step {
	commands := []txbody.Command{txbody.TruncateTable{Table: schema.ID}}
	if isRepeated {
		nextID, err := catalog.ReadCounter(model.Store.Snapshot().GetData, catalog.TablesID)
		require.NoError(model.t, err)
		commands = append(commands, txbody.TruncateTable{Table: table.ID(nextID)})
	}
	return model.newCommandStep(func() {
		clear(current.rows)
		model.recordEntry(current.name, history.OperationReplaceTable, nil, nil)
	}, commands...)
}

func (model *model) newSwapStep(left, right *modelTable) step {
	leftName, rightName := left.name, right.name
	rename := func(from, to string) txbody.Command {
		return txbody.RenameTable{Table: model.findSchema(from).ID, Database: "trade", Name: to}
	}
	return model.newCommandStep(func() {
		model.releaseName(left, history.OperationRenameTable)
		model.releaseName(right, history.OperationRenameTable)
		model.assignName(left, rightName, history.OperationRenameTable)
		model.assignName(right, leftName, history.OperationRenameTable)
	}, rename(leftName, "temporary"), rename(rightName, leftName), rename(leftName, rightName))
}

// newAlterStep swaps two column names, or replaces a column with one of the same name. It does so at once,
// with a job that builds an index, or with a rewrite that changes the key's type and may rename the table.
func (model *model) newAlterStep(current *modelTable, target *table.Schema, otherName string) step {
	editRow := func(row modelRow) { row["x"], row["y"] = row["y"], row["x"] }
	if name, fill := target.Columns[1].Name, model.random.Int64N(1000); fill%2 == 0 {
		target.Columns[1].Name, target.Columns[2].Name = target.Columns[2].Name, name
	} else {
		target.Columns = slices.Delete(target.Columns, 1, 2)
		target.AddColumn(table.Column{Name: name, Type: integerType, Fill: table.NewInt(fill)})
		editRow = func(row modelRow) { row[name] = fmt.Sprint(fill) }
	}
	target.Indexes = nil
	method, recordEntries := model.random.IntN(5), func() { model.recordEntry(current.name, history.OperationAlterTable, nil, nil) }
	switch method {
	case 0:
		target.AddIndex(table.Index{Name: "by_value", Columns: []table.ColumnID{target.Columns[1].ID}})
	case 1, 2:
		recordEntries = model.planRewrite(current, target, otherName)
	}
	require.NoError(model.t, target.Finalize())
	complete := func() {
		current.editRows(editRow)
		recordEntries()
	}
	if method > 2 {
		return model.newCommandStep(complete, txbody.AlterTable{Schema: target})
	}
	return model.newCommandStep(func() {
		current.completeJob, current.jobPosition, current.jobParty = complete, model.current.Position, model.current.Party
	}, txbody.AlterTable{Schema: target})
}

func (model *model) planRewrite(current *modelTable, target *table.Schema, otherName string) (recordEntries func()) {
	if keyType := &target.Columns[0].Type; keyType.IsInteger() {
		*keyType = textType
	} else {
		*keyType = integerType
	}
	if model.tables[otherName] == nil {
		target.Name = otherName
	}
	return func() {
		if target.Name != current.name {
			model.releaseName(current, history.OperationReplaceTable)
		}
		model.assignName(current, target.Name, history.OperationReplaceTable)
	}
}

func (model *model) newWriteStep(current *modelTable, schema *table.Schema) step {
	var writes []txbody.Write
	newRows := map[string]modelRow{}
	for _, id := range model.random.Perm(keyCount)[:1+model.random.IntN(3)] {
		key := fmt.Sprint(id)
		newRows[key] = modelRow{"id": key, "x": fmt.Sprint(model.random.IntN(1000)), "y": fmt.Sprint(model.random.IntN(1000))}
		var values []table.Value
		for _, column := range schema.Columns {
			value, err := column.Type.Parse(newRows[key][column.Name])
			require.NoError(model.t, err)
			values = append(values, value)
		}
		switch {
		case current.rows[key] == nil:
			writes = append(writes, replaytest.NewInsert(schema, values...))
		case model.random.IntN(3) > 0:
			writes = append(writes, replaytest.NewUpdate(schema, values...))
		default:
			writes, newRows[key] = append(writes, replaytest.NewDelete(schema, values[0])), nil
		}
	}
	return step{proof.PartyID(1 + model.random.IntN(3)), model.NewBody(schema, writes...), func() {
		for key, row := range newRows {
			oldRow, operation := current.rows[key], history.OperationUpdate
			current.rows[key] = row
			if row == nil {
				operation = history.OperationDelete
				delete(current.rows, key)
			} else if oldRow == nil {
				operation = history.OperationInsert
			}
			model.recordEntry(current.name, operation, oldRow, row)
		}
	}}
}
