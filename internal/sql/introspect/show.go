package introspect

import (
	"cmp"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// showForm describes a SHOW statement as a query on one table.
type showForm struct {
	tableName string
	// columns lists "Name=COLUMN", or "Name" for the column of that name. A leading + marks a column of SHOW FULL.
	columns string
	// databaseColumn is set if the statement applies to one database, and namesTable if to one table.
	databaseColumn string
	namesTable     bool
}

const clientShowColumns = "character_set_client, collation_connection, Database Collation=DATABASE_COLLATION"

var showForms = map[string]showForm{
	"databases": {tableName: "SCHEMATA", columns: "Database=SCHEMA_NAME"},
	"tables":    {tableName: "TABLES", databaseColumn: "TABLE_SCHEMA", columns: "Tables_in_=TABLE_NAME, +Table_type"},
	"table status": {tableName: "TABLES", databaseColumn: "TABLE_SCHEMA", columns: `Name=TABLE_NAME, Engine, Version, Row_format, Rows=TABLE_ROWS,
		Avg_row_length, Data_length, Max_data_length, Index_length, Data_free, Auto_increment, Create_time, Update_time, Check_time,
		Collation=TABLE_COLLATION, Checksum, Create_options, Comment=TABLE_COMMENT`},
	"columns": {tableName: "COLUMNS", databaseColumn: "TABLE_SCHEMA", namesTable: true, columns: `Field=COLUMN_NAME, Type=COLUMN_TYPE,
		+Collation=COLLATION_NAME, Null=IS_NULLABLE, Key=COLUMN_KEY, Default=COLUMN_DEFAULT, Extra, +Privileges, +Comment=COLUMN_COMMENT`},
	"index": {tableName: "STATISTICS", databaseColumn: "TABLE_SCHEMA", namesTable: true, columns: `Table=TABLE_NAME, Non_unique, Key_name=INDEX_NAME,
		Seq_in_index, Column_name, Collation, Cardinality, Sub_part, Packed, Null=NULLABLE, Index_type, Comment, Index_comment,
		Visible=IS_VISIBLE, Expression`},
	"charset": {tableName: "CHARACTER_SETS", columns: "Charset=CHARACTER_SET_NAME, Description, Default collation=DEFAULT_COLLATE_NAME, Maxlen"},
	"collation": {tableName: "COLLATIONS", columns: `Collation=COLLATION_NAME, Charset=CHARACTER_SET_NAME, Id, Default=IS_DEFAULT,
		Compiled=IS_COMPILED, Sortlen, Pad_attribute`},
	"engines":          {tableName: "ENGINES", columns: "Engine, Support, Comment, Transactions, XA, Savepoints"},
	"processlist":      {tableName: "PROCESSLIST", columns: "Id, User, Host, db, Command, Time, State, Info"},
	"variables":        {tableName: "SESSION_VARIABLES", columns: "Variable_name, Value=VARIABLE_VALUE"},
	"global variables": {tableName: "GLOBAL_VARIABLES", columns: "Variable_name, Value=VARIABLE_VALUE"},
	"status":           {tableName: "GLOBAL_STATUS", columns: "Variable_name, Value=VARIABLE_VALUE"},
	"plugins":          {tableName: "PLUGINS", columns: "Name=PLUGIN_NAME, Status=PLUGIN_STATUS, Type=PLUGIN_TYPE, Library=PLUGIN_LIBRARY, License=PLUGIN_LICENSE"},
	"triggers": {tableName: "TRIGGERS", databaseColumn: "TRIGGER_SCHEMA", columns: `Trigger=TRIGGER_NAME, Event=EVENT_MANIPULATION,
		Table=EVENT_OBJECT_TABLE, Statement=ACTION_STATEMENT, Timing=ACTION_TIMING, Created, sql_mode, Definer, ` + clientShowColumns},
	"events": {tableName: "EVENTS", databaseColumn: "EVENT_SCHEMA", columns: `Db=EVENT_SCHEMA, Name=EVENT_NAME, Definer, Time zone=TIME_ZONE,
		Type=EVENT_TYPE, Execute at=EXECUTE_AT, Interval value=INTERVAL_VALUE, Interval field=INTERVAL_FIELD, Starts, Ends, Status,
		Originator, ` + clientShowColumns},
	"procedure status": {tableName: "ROUTINES", columns: `Db=ROUTINE_SCHEMA, Name=ROUTINE_NAME, Type=ROUTINE_TYPE, Language=EXTERNAL_LANGUAGE,
		Definer, Modified=LAST_ALTERED, Created, Security_type, Comment=ROUTINE_COMMENT, ` + clientShowColumns},
}

var showSynonyms = map[string]string{"schemas": "databases", "fields": "columns", "function status": "procedure status"}

// TranslateShow returns the query for a SHOW statement. It fails if the statement names an object that does not
// exist or that the user may not see, so it must run for each execution.
func TranslateShow(session Session, show *ast.Show, defaultDatabase string) (*ast.Select, error) {
	kind := strings.ToLower(show.Type)
	if kind == "variables" && show.Scope == ast.GlobalStr {
		kind = "global variables"
	}
	kind = cmp.Or(showSynonyms[kind], kind)
	form, isSupported := showForms[kind]
	if !isSupported {
		return nil, sqlerror.NewNotSupportedError("SHOW %s", strings.ToUpper(kind))
	}
	options := cmp.Or(show.ShowTablesOpt, new(ast.ShowTablesOpt))
	filter := cmp.Or(show.Filter, options.Filter)
	inner := &ast.Select{From: ast.TableExprs{&ast.AliasedTableExpr{
		Expr: ast.TableName{DbQualifier: ast.NewTableIdent(Database), Name: ast.NewTableIdent(form.tableName)},
	}}}
	var nameSuffix string
	if form.databaseColumn != "" {
		database := cmp.Or(show.Database, options.DbName, show.Table.DbQualifier.String(), defaultDatabase)
		target, err := findTarget(session, database, show.Table.Name.String())
		if err != nil {
			return nil, err
		}
		condition := newNameCondition(form.databaseColumn, target.database)
		if form.namesTable {
			condition = &ast.AndExpr{Left: condition, Right: newNameCondition("TABLE_NAME", target.name)}
		} else if kind == "tables" {
			nameSuffix = target.database
		}
		inner.Where = ast.NewWhere(ast.WhereStr, condition)
	}
	hasPattern := filter != nil && filter.Filter == nil
	if hasPattern && (kind == "tables" || kind == "databases") {
		nameSuffix += " (" + filter.Like + ")"
	}
	inner.SelectExprs = form.listOutputs(show.Full, nameSuffix)
	return filterListing(inner, show, filter), nil
}

func (form *showForm) listOutputs(isFull bool, firstNameSuffix string) (outputs ast.SelectExprs) {
	for field := range strings.SplitSeq(form.columns, ",") {
		field, needsFull := strings.CutPrefix(strings.TrimSpace(field), "+")
		name, column, _ := strings.Cut(field, "=")
		if isFull || !needsFull {
			outputs = append(outputs, &ast.AliasedExpr{Expr: ast.NewColName(cmp.Or(column, name)), As: ast.NewColIdent(name + firstNameSuffix)})
		}
		firstNameSuffix = ""
	}
	return outputs
}

// filterListing applies the statement's LIKE or WHERE to the columns of its result.
func filterListing(listing *ast.Select, show *ast.Show, filter *ast.ShowFilter) *ast.Select {
	condition := show.ShowIndexFilterOpt
	switch {
	case show.ShowCollationFilterOpt != nil:
		condition = show.ShowCollationFilterOpt
	case filter != nil && filter.Filter != nil:
		condition = filter.Filter
	case filter != nil:
		first := &ast.ColName{Name: listing.SelectExprs[0].(*ast.AliasedExpr).As}
		condition = &ast.ComparisonExpr{Operator: ast.LikeStr, Left: first, Right: ast.NewStrVal([]byte(filter.Like))}
	case condition == nil:
		return listing
	}
	return &ast.Select{
		SelectExprs: ast.SelectExprs{&ast.StarExpr{}}, Where: ast.NewWhere(ast.WhereStr, condition),
		From: ast.TableExprs{&ast.AliasedTableExpr{Expr: &ast.Subquery{Select: listing}, As: ast.NewTableIdent("listing")}},
	}
}

// newNameCondition matches exactly one name. The comparison under the column's collation limits the scan.
func newNameCondition(column, name string) ast.Expr {
	literal := ast.NewStrVal([]byte(name))
	return &ast.AndExpr{
		Left:  &ast.ComparisonExpr{Operator: ast.EqualStr, Left: ast.NewColName(column), Right: literal},
		Right: &ast.ComparisonExpr{Operator: ast.EqualStr, Left: &ast.UnaryExpr{Operator: ast.BinaryStr, Expr: ast.NewColName(column)}, Right: literal},
	}
}

// findTarget returns the stored names of a database and, unless name is empty, of a table or view.
func findTarget(session Session, database, name string) (relation, error) {
	if database == "" {
		return relation{}, sqlerror.NewError(sqlerror.CodeNoDatabaseSelected, "No database selected")
	} else if !canSee(session, database, name) {
		return relation{}, session.User().CheckPrivileges(account.Select, account.NewScope(database, name))
	}
	snapshot, err := session.ReadCatalog()
	if err != nil {
		return relation{}, err
	}
	databases := listDatabases(session, snapshot.Catalog())
	index := slices.IndexFunc(databases, func(listed *catalog.Database) bool { return table.FoldName(listed.Name) == table.FoldName(database) })
	if index < 0 {
		return relation{}, sqlerror.NewError(sqlerror.CodeUnknownDatabase, "Unknown database '%s'", database)
	} else if name == "" {
		return relation{database: databases[index].Name}, nil
	}
	for _, listed := range listRelations(session, snapshot.Catalog(), databases[index].Name) {
		if table.FoldName(listed.name) == table.FoldName(name) {
			_, err := listed.listColumns(session)
			return listed, err
		}
	}
	return relation{}, sqlerror.NewError(sqlerror.CodeUnknownTable, "Table '%s.%s' doesn't exist", database, name)
}
