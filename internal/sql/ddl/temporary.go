package ddl

import (
	"cmp"
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/temporary"
	"github.com/vinterhall/vinterdb/proof/table"
)

// TemporarySource has the columns that a CREATE TEMPORARY TABLE takes from elsewhere.
type TemporarySource struct {
	// Like is the schema after LIKE if that names a temporary table, and otherwise nil.
	Like *table.Schema
	// Selected are the columns of the statement's query. One that the statement also declares keeps its declaration.
	Selected []table.Column
}

// PlanTemporaryTable returns the schema of a CREATE TEMPORARY TABLE, and a plan without commands.
func PlanTemporaryTable(environment Environment, statement *parse.Statement, source TemporarySource) (*table.Schema, *Plan, error) {
	tree := statement.Tree.(*ast.DDL)
	editor := &tableEditor{planner: &planner{Environment: environment, statement: statement, isTemporary: true}}
	name, err := QualifyName(tree.Table, editor.Database)
	if err != nil {
		return nil, nil, err
	} else if scope := account.NewScope(name.Database, ""); !editor.User.CanSee(scope) {
		return nil, nil, editor.User.CheckPrivileges(account.Select, scope)
	} else if statement.Policy != nil {
		return nil, nil, sqlerror.NewNotSupportedError("POLICY on a temporary table, which no other party can read or write")
	}
	database, err := editor.findDatabase(name.Database)
	if err = cmp.Or(err, table.ValidateName("table", name.Table)); err != nil {
		return nil, nil, err
	}
	editor.schema = &table.Schema{Collation: database.Collation}
	switch {
	case source.Like != nil:
		editor.schema = source.Like.Clone()
	case tree.OptLike != nil:
		err = editor.copyDefinition(tree.OptLike.LikeTables[0])
	case tree.TableSpec != nil:
		err = editor.applyDefinition(tree.TableSpec)
	}
	if err == nil {
		err = editor.addSelectedColumns(source.Selected)
	}
	if err == nil {
		err = editor.finishTemporarySchema(Name{Database: database.Name, Table: name.Table})
	}
	return editor.schema, &editor.Plan, err
}

func (editor *tableEditor) addSelectedColumns(selected []table.Column) error {
	schema := editor.schema
	for _, column := range selected {
		if schema.FindOrdinal(column.Name) >= 0 {
			continue
		} else if err := table.ValidateName("column", column.Name); err != nil {
			return err
		}
		column.Type = chooseStoredType(column.Type)
		schema.AddColumn(column)
	}
	return nil
}

// chooseStoredType returns a column type that holds all values of an expression's type.
func chooseStoredType(computed table.Type) table.Type {
	switch kind := computed.Kind; {
	case computed.Validate() == nil:
		return computed
	case computed.IsInteger():
		return table.Type{Kind: table.TypeBigInt, Unsigned: computed.Unsigned}
	case kind == table.TypeDecimal:
		return table.Type{Kind: kind, Precision: table.MaxDecimalPrecision, Scale: min(computed.Scale, table.MaxDecimalScale)}
	case kind == table.TypeFloat || kind == table.TypeDouble || kind == table.TypeDate || kind == table.TypeYear || kind == table.TypeJSON:
		return table.Type{Kind: kind}
	case kind == table.TypeTime || kind == table.TypeDatetime || kind == table.TypeTimestamp:
		return table.Type{Kind: kind, Scale: min(computed.Scale, temporal.MaxFractionDigits)}
	case computed.IsCharacterString():
		return table.Type{Kind: table.TypeText, Length: table.LongBlobLength, Collation: computed.Collation}
	}
	return table.Type{Kind: table.TypeBlob, Length: table.LongBlobLength}
}

func (editor *tableEditor) finishTemporarySchema(name Name) error {
	if slices.ContainsFunc(editor.constraints, func(constraint *ast.ConstraintDefinition) bool {
		_, isForeignKey := constraint.Details.(*ast.ForeignKeyDefinition)
		return isForeignKey
	}) {
		return sqlerror.NewNotSupportedError("a foreign key in a temporary table")
	}
	schema := editor.schema
	schema.Columns = slices.DeleteFunc(schema.Columns, func(column table.Column) bool { return column.Hidden && !slices.Contains(schema.PrimaryKey, column.ID) })
	schema.ID, schema.Database, schema.Name, schema.Owner, schema.Policy = temporary.TableID, name.Database, name.Table, editor.Party, table.Policy{}
	return editor.finishSchema()
}

// PlanTemporaryIndexes returns the schema that a temporary table has after an ALTER TABLE that changes only secondary indexes.
func PlanTemporaryIndexes(environment Environment, statement *parse.Statement, current *table.Schema) (*table.Schema, error) {
	editor := &tableEditor{planner: &planner{Environment: environment, statement: statement, isTemporary: true}, schema: current.Clone()}
	for _, clause := range statement.Tree.(*ast.AlterTable).Statements {
		if clause.IndexSpec == nil || clause.IndexSpec.Type == ast.PrimaryStr || statement.Policy != nil {
			return nil, sqlerror.NewNotSupportedError("altering more than the secondary indexes of the temporary table '%s'", current.Name)
		} else if err := editor.changeIndex(clause.IndexSpec, clause.IfExists || clause.IfNotExists); err != nil {
			return nil, err
		}
	}
	if err := editor.finishSchema(); err != nil {
		return nil, err
	} else if !slices.Equal(editor.schema.PrimaryKey, current.PrimaryKey) {
		return nil, sqlerror.NewNotSupportedError("changing the primary key of the temporary table '%s'", current.Name)
	}
	return editor.schema, nil
}
