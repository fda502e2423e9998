package engine

import (
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

func (session *Session) prepareNamedStatement(tree *ast.Prepare) error {
	session.objects.dropStatement(tree.Name)
	session.statement.isPrepare = true
	text := tree.Expr
	if strings.HasPrefix(text, "@") {
		stored, err := session.getPublicVariable(text)
		if err != nil {
			return err
		}
		text = stored.value.Text()
	}
	session.statement.namedText = text
	return session.objects.addStatement(tree.Name, len(text), func() (*preparedStatement, error) {
		prepared, _, err := session.prepareStatement(text)
		return prepared, err
	})
}

func (execution *execution) executeNamedStatement(tree *ast.Execute) error {
	session := execution.session
	prepared, err := session.objects.findStatement(tree.Name)
	if err != nil {
		return err
	}
	defer func() { session.statement.namedText = prepared.text }() // Each attempt resets session.statement.
	defer func() { execution.hasTemporaryParameters = false }()
	for _, name := range tree.VarList {
		stored, err := session.getPublicVariable(name)
		if err != nil {
			return err
		}
		execution.hasTemporaryParameters = execution.hasTemporaryParameters || stored.isFromTemporaryTable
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
