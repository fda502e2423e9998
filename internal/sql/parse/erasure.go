package parse

import (
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// Erasure is ERASE HISTORY (columns) FROM table WHERE condition [FOR PARTY 'name'].
type Erasure struct {
	Columns   []string
	Table     ast.TableName
	Condition ast.Expr
	// RemovedParty is empty without FOR PARTY.
	RemovedParty string
}

// parseErasure returns nil, without moving cursor, for another statement.
func parseErasure(cursor *cursor) *Erasure {
	if !cursor.accept("ERASE") {
		return nil
	}
	cursor.expect("HISTORY (")
	erasure := &Erasure{Columns: parseList(cursor, cursor.readName)}
	cursor.expect(") FROM")
	erasure.Table = parseTableName(cursor)
	cursor.expect("WHERE")
	start, end := cursor.current.offset, cursor.current.offset
	for !cursor.isAtEnd() && cursor.err == nil {
		if cursor.accept("FOR PARTY") {
			erasure.RemovedParty = cursor.readName()
			break
		}
		end = cursor.advance().getEnd()
	}
	if start == end {
		cursor.failSyntax("a condition on the primary key")
	} else if cursor.err == nil {
		var err error
		if erasure.Condition, err = parseExpressionWithOptions("("+cursor.lexer.text[start:end]+")", cursor.options); err != nil {
			cursor.fail(err)
		}
	}
	return erasure
}

func parseTableName(cursor *cursor) ast.TableName {
	name := ast.TableName{Name: ast.NewTableIdent(cursor.readName())}
	if cursor.accept(".") {
		return ast.TableName{DbQualifier: name.Name, Name: ast.NewTableIdent(cursor.readName())}
	}
	return name
}

// SplitConjunction returns the operands of the ANDs in condition, without their parentheses.
func SplitConjunction(condition ast.Expr) []ast.Expr {
	switch condition := condition.(type) {
	case *ast.ParenExpr:
		return SplitConjunction(condition.Expr)
	case *ast.AndExpr:
		return append(SplitConjunction(condition.Left), SplitConjunction(condition.Right)...)
	}
	return []ast.Expr{condition}
}
