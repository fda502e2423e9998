package engine

import (
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

func (session *Session) findNamedStatement(name string) (*preparedStatement, error) {
	if prepared := session.namedStatements[strings.ToLower(name)]; prepared != nil {
		return prepared, nil
	}
	return nil, sqlerror.NewError(sqlerror.CodeUnknownStatement, "Unknown prepared statement handler (%s)", name)
}

func (session *Session) dropNamedStatement(name string) {
	name = strings.ToLower(name)
	if prepared := session.namedStatements[name]; prepared != nil {
		session.namedStatementSize -= len(name) + len(prepared.text)
		delete(session.namedStatements, name)
	}
}

func (session *Session) prepareNamedStatement(tree *ast.Prepare) error {
	session.dropNamedStatement(tree.Name)
	session.statement.isPrepare = true
	text := tree.Expr
	if name, isVariable := strings.CutPrefix(text, "@"); isVariable {
		text = session.userVariables[foldVariableName(name)].value.Text()
	}
	session.statement.namedText = text
	size := session.namedStatementSize + len(strings.ToLower(tree.Name)) + len(text)
	if err := wire.CheckPreparedLimits(len(session.namedStatements)+1, size); err != nil {
		return err
	} else if err := session.reserveVariableMemory(session.userVariableSize + size); err != nil {
		return err
	}
	prepared, err := session.prepareStatement(text)
	if err != nil {
		return err
	}
	if session.namedStatements == nil {
		session.namedStatements = map[string]*preparedStatement{}
	}
	session.namedStatements[strings.ToLower(tree.Name)], session.namedStatementSize = prepared, size
	return nil
}

func (execution *execution) executeNamedStatement(tree *ast.Execute) error {
	session := execution.session
	prepared, err := session.findNamedStatement(tree.Name)
	if err != nil {
		return err
	}
	defer func() { session.statement.namedText = prepared.text }() // Each attempt resets session.statement.
	for _, name := range tree.VarList {
		stored := session.userVariables[foldVariableName(strings.TrimPrefix(name, "@"))]
		parameter := scalar.Parameter{Value: stored.value}
		if stored.valueType.IsBinaryString() {
			parameter.Form = scalar.FormBinary
		}
		execution.template.Parameters = append(execution.template.Parameters, parameter)
	}
	if err := execution.applyPreparedHints(&prepared.hints); err != nil {
		return err
	}
	cached := prepared.loadStatement(execution)
	if cached.err != nil {
		return cached.err
	} else if _, isRecursive := cached.parsed.Tree.(*ast.Execute); isRecursive {
		return sqlerror.NewNotSupportedError("EXECUTE in a prepared statement")
	}
	return execution.executeStatement(cached)
}
