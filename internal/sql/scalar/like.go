package scalar

import (
	"strings"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

func newLike(text, pattern *Expr) (*Expr, error) {
	return newComparisonNode(Expr{Op: OpLike, Type: BooleanType, Args: []*Expr{text, pattern}, compute: evaluateLike}, familyString)
}

func evaluateLike(ctx *Context, node *Expr) table.Value {
	text := node.Args[0].EvaluateOperand(ctx)
	if text.IsNull() {
		return null
	}
	pattern := ctx.evaluateHolding(text, node.Args[1])
	if pattern.IsNull() {
		return null
	}
	const maxUncountedSteps = 1 << 14
	takeStep := ctx.countStep
	if len(text.Text())*len(pattern.Text()) <= maxUncountedSteps {
		takeStep = nil
	}
	if node.comparator.comparesIdentifiers && !expr.MatchPattern(table.FoldName(text.Text()), table.FoldName(pattern.Text()), table.CollationBin, takeStep) {
		return table.NewBool(false)
	}
	return table.NewBool(expr.MatchPattern(text.Text(), pattern.Text(), node.comparator.Collation, takeStep))
}

// likeEscape rewrites a pattern with an ESCAPE clause to one whose escape character is the backslash.
var likeEscape = &function{signature: "string text", deriveType: returnsFirstLength, compute: func(ctx *Context, _ *Expr, args []table.Value) table.Value {
	return table.NewString(ctx.replaceEscape(args[0].Text(), args[1].Text()))
}}

func (ctx *Context) replaceEscape(pattern, escape string) string {
	switch {
	case utf8.RuneCountInString(escape) > 1:
		ctx.Fail(sqlerror.NewError(sqlerror.CodeWrongArguments, "Incorrect arguments to ESCAPE"))
		return ""
	case escape == `\`:
		return pattern
	}
	rewritten := make([]byte, 0, len(pattern))
	for ; pattern != ""; pattern = pattern[1:] {
		if escape != "" && len(pattern) > len(escape) && strings.HasPrefix(pattern, escape) {
			rewritten, pattern = append(rewritten, '\\'), pattern[len(escape):]
		} else if pattern[0] == '\\' {
			rewritten = append(rewritten, '\\')
		}
		rewritten = append(rewritten, pattern[0])
	}
	return string(rewritten)
}

// FindLikePrefix returns the characters of an OpLike's pattern before its first wildcard.
func FindLikePrefix(pattern string) string {
	var prefix []byte
	for index := 0; index < len(pattern) && pattern[index] != '%' && pattern[index] != '_'; index++ {
		if pattern[index] == '\\' && index+1 < len(pattern) {
			index++
		}
		prefix = append(prefix, pattern[index])
	}
	return string(prefix)
}
