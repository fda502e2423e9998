package ddl

import (
	"context"

	"github.com/vinterhall/vinterdb/internal/sql/lower"
	"github.com/vinterhall/vinterdb/proof/table"
)

// DiagnoseStoredCheck returns why the text of a CHECK constraint may not say what replay enforces, or "". Replay has
// no SQL compiler, so it evaluates whatever an earlier release or a dishonest owner stored with the text.
func DiagnoseStoredCheck(ctx context.Context, schema *table.Schema, check *table.Check) string {
	if check.NotEnforced {
		return "the constraint is not enforced"
	}
	condition, err := parseStoredCheck(check)
	if err != nil {
		return describeCheckProblem(false, err)
	}
	return describeCheckProblem(lower.MatchesCheck(ctx, schema, condition, check.Expression))
}

// DiagnosePolicyCheck is DiagnoseStoredCheck for the check of a policy.
func DiagnosePolicyCheck(ctx context.Context, schema *table.Schema, kind table.WriteKind) string {
	check := schema.Policy.Checks[kind]
	if check.SQL == "" {
		return describeCheckProblem(check.Expression == "" || check.IsPrinted, nil)
	}
	condition, err := parsePolicyCheck(schema, kind)
	if err != nil {
		return describeCheckProblem(false, err)
	}
	return describeCheckProblem(lower.MatchesPolicyCheck(ctx, schema, condition, []byte(check.Expression)))
}

// DiagnoseSources returns why the checks of a policy fail for lack of a table, or "".
func DiagnoseSources(schema *table.Schema) string {
	for position := range schema.Policy.Sources {
		if source := &schema.Policy.Sources[position]; source.IsAbsent {
			return describeAbsentSource(schema, source)
		}
	}
	return ""
}

func describeCheckProblem(isEqual bool, compileErr error) string {
	switch {
	case compileErr != nil:
		return "this release refuses the text: " + compileErr.Error()
	case !isEqual:
		return "the enforced condition is not what this release compiles from the text"
	}
	return ""
}

// keepEquivalentChecks restores each CHECK constraint's expression of current that still matches its unchanged text in the finalized
// schema, if the policy binds the owner. Replay compares encodings, so another one would need a quorum.
func (editor *tableEditor) keepEquivalentChecks(current *table.Schema) {
	if !current.Policy.BindsOwner {
		return
	}
	schema := editor.schema
	for _, stored := range current.Checks {
		if index := editor.findCheck(stored.Name); index >= 0 && schema.Checks[index].SQL == stored.SQL && DiagnoseStoredCheck(editor.Cancel, schema, &stored) == "" {
			schema.Checks[index].Expression = stored.Expression
		}
	}
}
