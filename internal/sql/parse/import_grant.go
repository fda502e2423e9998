package parse

import (
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// ImportGrant is GRANT IMPORT or REVOKE IMPORT.
type ImportGrant struct {
	Tables []ImportedTable
	// Party and EndTime are empty for REVOKE.
	Party, EndTime string
}

// ImportedTable is a table of an ImportGrant.
type ImportedTable struct {
	Name ast.TableName
	// Check is nil without a CHECK clause.
	Check ast.Expr
}

// parseImportGrant returns nil, without moving cursor, for another statement.
func parseImportGrant(cursor *cursor) *ImportGrant {
	isGrant := cursor.accept("GRANT IMPORT ON")
	if !isGrant && !cursor.accept("REVOKE IMPORT ON") {
		return nil
	}
	grant := new(ImportGrant)
	for hasTable := true; hasTable; hasTable = cursor.accept(",") {
		imported := ImportedTable{Name: parseTableName(cursor)}
		if isGrant && cursor.accept("CHECK") {
			imported.Check = parseCondition(cursor)
			cursor.expect(")")
		}
		grant.Tables = append(grant.Tables, imported)
	}
	if isGrant {
		cursor.expect("TO")
		grant.Party = cursor.readName()
		cursor.expect("UNTIL")
		grant.EndTime = cursor.readName()
	}
	return grant
}
