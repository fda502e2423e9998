package ddl

import (
	"bytes"
	"context"

	"github.com/vinterhall/vinterdb/internal/format/expr"
	"github.com/vinterhall/vinterdb/internal/sql/lower"
	"github.com/vinterhall/vinterdb/proof/table"
)

// DiagnoseStoredCheck returns why the text of a CHECK constraint may not say what replay enforces, or "". Replay has
// no SQL compiler, so it evaluates whatever an earlier release or a dishonest owner stored with the text.
func DiagnoseStoredCheck(ctx context.Context, schema *table.Schema, check *table.Check) string {
	if check.NotEnforced {
		return "the constraint is not enforced"
	}
	var encoded []byte
	condition, err := parseStoredCheck(check)
	if err == nil {
		encoded, err = lower.Check(ctx, schema, condition)
	}
	return describeCheckProblem(bytes.Equal(normalizeComparedIntegers(schema, encoded), normalizeComparedIntegers(schema, check.Expression)), err)
}

// normalizeComparedIntegers encodes each constant operand of a comparison as a signed integer if it fits one, which
// does not change the result. Releases differ in the kind of a constant that is compared with a YEAR.
func normalizeComparedIntegers(schema *table.Schema, encoded []byte) []byte {
	root, err := expr.Decode(encoded, schema)
	if err != nil {
		return encoded
	}
	root.Walk(func(node *expr.Node) {
		if node.Operator < expr.OpEqual || node.Operator > expr.OpIn {
			return
		}
		for index := range node.Operands {
			if value := &node.Operands[index].Value; value.Kind() == table.KindUint && value.Int() >= 0 {
				*value = table.NewInt(value.Int())
			}
		}
	})
	return root.AppendEncoding(nil, nil)
}

// DiagnosePolicyCheck is DiagnoseStoredCheck for the check of a policy.
func DiagnosePolicyCheck(ctx context.Context, schema *table.Schema, kind table.WriteKind) string {
	recompiled := *schema
	recompiled.Policy.Checks[kind].Expression = ""
	err := compilePolicyCheck(ctx, &recompiled, kind)
	return describeCheckProblem(recompiled.Policy.Checks[kind] == schema.Policy.Checks[kind], err)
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
