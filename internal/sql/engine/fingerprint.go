package engine

import (
	"crypto/sha256"
	"hash"
	"maps"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/template"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxFingerprintBufferSize is the size above which a fingerprint's input is hashed in parts, and its tokens are not cached.
const maxFingerprintBufferSize = 4 << 10

// fingerprintWriter hashes its input in one call if that is short.
type fingerprintWriter struct {
	buffer []byte
	// digest is nil until the buffer has been flushed.
	digest hash.Hash
}

func (writer *fingerprintWriter) addValue(value table.Value) {
	if writer.buffer = value.AppendEncoding(writer.buffer); len(writer.buffer) > maxFingerprintBufferSize {
		if writer.digest == nil {
			writer.digest = sha256.New()
		}
		writer.digest.Write(writer.buffer)
		writer.buffer = writer.buffer[:0]
	}
}

func (writer *fingerprintWriter) finish() requestrecord.Fingerprint {
	if writer.digest == nil {
		sum := sha256.Sum256(writer.buffer)
		return requestrecord.Fingerprint(sum[:])
	}
	writer.digest.Write(writer.buffer)
	return requestrecord.Fingerprint(writer.digest.Sum(nil))
}

// encodedTokens is the end of the fingerprint's input for a statement whose tokens refer to no value of the session.
type encodedTokens struct {
	options  parse.Options
	encoding []byte
}

// computeFingerprint covers the default database, the statement's tokens, its parameters, the session's values that it depends on,
// and file, which is that of LOAD DATA. Comments are left out, because tracing libraries vary them between attempts.
func (execution *execution) computeFingerprint(cached *statement, file []byte) requestrecord.Fingerprint {
	session, text, arguments := execution.session, cached.parsed.Text, &execution.template
	// The same text can run as a template or as written.
	if len(arguments.Text) == 0 && len(arguments.Parameters) == 0 {
		if scanned := new(template.Template); scanned.Scan(text, session.ParserOptions) {
			text, arguments = string(scanned.Text), scanned
		}
	}
	writer := fingerprintWriter{buffer: canon.AppendCount(canon.AppendString(execution.scratch[:0], cached.database), len(arguments.Parameters)+len(arguments.RepeatedParameters))}
	for _, parameters := range [...][]scalar.Parameter{arguments.Parameters, arguments.RepeatedParameters} {
		for _, parameter := range parameters {
			writer.addValue(parameter.Value)
			writer.buffer = append(writer.buffer, byte(parameter.Form))
		}
	}
	writer.buffer = canon.AppendCount(writer.buffer, arguments.RepeatedRowCount)
	writer.addValue(table.NewBytes(file))
	writer.addValue(session.TimeZoneIdentity)
	for _, isSet := range [...]bool{session.ParserOptions.AnsiQuotes, session.ParserOptions.PipesAsConcat, session.KeepsZeroAutoIncrement} {
		writer.buffer = canon.AppendBool(writer.buffer, isSet)
	}
	isOwnText, start := arguments == &execution.template, len(writer.buffer)
	if tokens := cached.tokens.Load(); isOwnText && tokens != nil && tokens.options == session.ParserOptions {
		writer.buffer = append(writer.buffer, tokens.encoding...)
	} else if readsSession := session.addTokens(&writer, text, cached.parsed.Tree); isOwnText && !readsSession && writer.digest == nil {
		cached.tokens.Store(&encodedTokens{session.ParserOptions, slices.Clone(writer.buffer[start:])})
	}
	execution.scratch = writer.buffer
	return writer.finish()
}

// addTokens adds the tokens of text, whose syntax tree is tree, and the values of the session that they refer to.
func (session *Session) addTokens(writer *fingerprintWriter, text string, tree ast.Statement) (readsSession bool) {
	var functionName, previous string
	hasVariable := false
	for token := range parse.SplitTokens(text, session.ParserOptions) {
		writer.addValue(table.NewString(token))
		if previous == "(" && token == ")" {
			result := session.getResultOfFunction(functionName)
			writer.addValue(result)
			readsSession = readsSession || !result.IsNull()
		}
		functionName, previous, hasVariable = previous, token, hasVariable || strings.HasPrefix(token, "@")
	}
	if hasVariable {
		for _, name := range listInputVariables(tree) {
			writer.addValue(session.getInputVariable(name))
		}
	}
	return readsSession || hasVariable
}

// computeRefusalFingerprint identifies the first statement of text, which was refused before it ran and may not have been parsed.
func (client *clientContext) computeRefusalFingerprint(text string) requestrecord.Fingerprint {
	digest, buffer := sha256.New(), []byte("refused statement")
	digest.Write(buffer)
	for token := range parse.SplitTokens(text, client.ParserOptions) {
		if token == ";" {
			break
		}
		buffer = canon.AppendString(buffer[:0], token)
		digest.Write(buffer)
	}
	return requestrecord.Fingerprint(digest.Sum(buffer[:0]))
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
	return session.objects.variables[name].value
}
