package engine

import (
	"crypto/sha256"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/template"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// computeFingerprint covers the default database, the statement's tokens, its parameters and user variables,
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
		}
	}
	addValue(table.NewBytes(file))
	// LOAD DATA assigns its variables itself.
	_, isLoad := cached.parsed.Tree.(*ast.Load)
	previous := ""
	for token := range parse.SplitTokens(text, session.parserOptions) {
		addValue(table.NewString(token))
		if previous == "@" && !isLoad {
			addValue(session.userVariables[foldVariableName(token)].value)
		}
		previous = token
	}
	return requestrecord.Fingerprint(digest.Sum(buffer[:0]))
}
