package engine

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/template"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// computeFingerprint covers the default database, the statement's tokens, its parameters, the session's values that it depends on,
// and file, which is that of LOAD DATA. Comments are left out, because tracing libraries vary them between attempts.
func (execution *execution) computeFingerprint(cached *statement, file []byte) requestrecord.Fingerprint {
	session, text, arguments := execution.session, cached.parsed.Text, &execution.template
	// The same text can run as a template or as written.
	if len(arguments.Text) == 0 && len(arguments.Parameters) == 0 {
		if scanned := new(template.Template); scanned.Scan(text, session.parserOptions) {
			text, arguments = string(scanned.Text), scanned
		}
	}
	digest, buffer := sha256.New(), make([]byte, 0, 128)
	addValue := func(value table.Value) {
		buffer = value.AppendEncoding(buffer[:0])
		digest.Write(buffer)
	}
	digest.Write(canon.AppendCount(canon.AppendString(buffer, cached.database), len(arguments.Parameters)+len(arguments.RepeatedParameters)))
	for _, parameters := range [...][]scalar.Parameter{arguments.Parameters, arguments.RepeatedParameters} {
		for _, parameter := range parameters {
			addValue(parameter.Value)
			digest.Write(append(buffer[:0], byte(parameter.Form)))
		}
	}
	digest.Write(canon.AppendCount(buffer[:0], arguments.RepeatedRowCount))
	addValue(table.NewBytes(file))
	addValue(session.identifyTimeZone())
	for _, isSet := range [...]bool{session.parserOptions.AnsiQuotes, session.parserOptions.PipesAsConcat, session.keepsZeroAutoIncrement} {
		digest.Write(canon.AppendBool(buffer[:0], isSet))
	}
	var functionName, previous string
	hasVariable := false
	for token := range parse.SplitTokens(text, session.parserOptions) {
		addValue(table.NewString(token))
		if previous == "(" && token == ")" {
			addValue(session.getResultOfFunction(functionName))
		}
		functionName, previous, hasVariable = previous, token, hasVariable || strings.HasPrefix(token, "@")
	}
	if hasVariable {
		for _, name := range listInputVariables(cached.parsed.Tree) {
			addValue(session.getInputVariable(name))
		}
	}
	return requestrecord.Fingerprint(digest.Sum(buffer[:0]))
}

// computeRefusalFingerprint identifies the first statement of text, which was refused before it ran and may not have been parsed.
func (session *Session) computeRefusalFingerprint(text string) requestrecord.Fingerprint {
	digest, buffer := sha256.New(), []byte("refused statement")
	digest.Write(buffer)
	for token := range parse.SplitTokens(text, session.parserOptions) {
		if token == ";" {
			break
		}
		buffer = canon.AppendString(buffer[:0], token)
		digest.Write(buffer)
	}
	return requestrecord.Fingerprint(digest.Sum(buffer[:0]))
}

// identifyTimeZone returns the offset of a fixed zone, which has several names, and the name of any other.
func (session *Session) identifyTimeZone() table.Value {
	zone := cmp.Or(session.timeZone, time.UTC)
	if hasTransitions(zone) {
		return table.NewString(zone.String())
	}
	_, offset := time.Time{}.In(zone).Zone()
	return table.NewInt(int64(offset))
}

// getResultOfFunction returns NULL unless the function reports a result of an earlier statement.
func (results statementResults) getResultOfFunction(functionName string) table.Value {
	switch foldVariableName(functionName) {
	case "last_insert_id":
		return table.NewUint(results.lastInsertID)
	case "found_rows":
		return table.NewUint(results.foundRowCount)
	case "row_count":
		return table.NewInt(results.affectedRowCount)
	}
	return table.Value{}
}

// listInputVariables returns the sorted names, without their first @, of the variables that tree reads and does not assign.
func listInputVariables(tree ast.Statement) []string {
	names := map[string]struct{}{}
	_ = parse.Walk(&tree, parse.Visitor{Enter: func(node ast.SQLNode) error { // Enter returns no error.
		if column, isColumn := node.(*ast.ColName); isColumn && column != nil {
			if name, isVariable := parse.GetVariableName(column); isVariable {
				names[foldVariableName(name)] = struct{}{}
			}
		}
		return nil
	}})
	if load, isLoad := tree.(*ast.Load); isLoad {
		for _, target := range load.Columns {
			if name, isVariable := parse.GetLoadTarget(target); isVariable {
				delete(names, foldVariableName(name))
			}
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// getInputVariable takes a name from listInputVariables. An unknown variable is NULL.
func (session *Session) getInputVariable(name string) table.Value {
	if scopedName, isSystemVariable := strings.CutPrefix(name, "@"); isSystemVariable {
		if definition, isGlobal, err := lookUpScopedVariable(scopedName); err == nil {
			return session.getVariable(definition, isGlobal)
		}
	}
	return session.userVariables[name].value
}
