package scalar

import (
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/proof/table"
)

var stringFunctions = map[string]*function{
	"length octet_length":          newStringMeasure(func(text string, _ bool) int64 { return int64(len(text)) }),
	"bit_length":                   newStringMeasure(func(text string, _ bool) int64 { return 8 * int64(len(text)) }),
	"char_length character_length": newStringMeasure(countCharacters),
	"ascii":                        newStringMeasure(func(text string, _ bool) int64 { return getFirstCode(text, true) }),
	"ord":                          newStringMeasure(getFirstCode),

	"lower lcase": newCaseConversion(strings.ToLower), "upper ucase": newCaseConversion(strings.ToUpper),
	"ltrim rtrim": trim,
	"left":        newSlice("string integer", func(_ int64, args []table.Value) (start, length int64) { return 0, getSaturatedInt(args[1]) }),
	"right": newSlice("string integer", func(total int64, args []table.Value) (start, length int64) {
		return total - getSaturatedInt(args[1]), total
	}),
	"substring substr mid": newSlice("string integer [integer]", findSubstringRange),

	"reverse":   {signature: "string", deriveType: returnsFirstLength, compute: computeReverse},
	"concat":    {signature: "string...", deriveType: returnsTotalLength, compute: computeConcat},
	"concat_ws": {signature: "string string...", acceptsNull: true, deriveType: returnsJoinedLength, compute: computeConcatWithSeparator},
	"make_set":  {signature: "integer string...", acceptsNull: true, deriveType: returnsJoinedLength, compute: computeMakeSet},
	"elt":       {signature: "integer string...", acceptsNull: true, deriveType: returnsTotalLength, compute: computeElement},
	"insert":    {signature: "string integer integer text", deriveType: returnsTotalLength, compute: computeInsert},
	"lpad rpad": {signature: "string integer text", compute: computePadding, deriveType: func(call *boundCall) Type {
		return call.newRepeatedType(1, call.args[1])
	}},
	"repeat": {signature: "string integer", compute: computeRepeat, deriveType: func(call *boundCall) Type {
		return call.newRepeatedType(call.args[0].Type.CountCharacters(), call.args[1])
	}},
	"space": {signature: "integer", bind: func(call *boundCall) (*Expr, error) {
		space := newLiteral(Parameter{Value: table.NewString(" ")}, call.collation.collation)
		return call.binder.newFunctionCall("repeat", functions["repeat"], space, call.args[0])
	}},
	"quote": {signature: "string", acceptsNull: true, compute: computeQuote, deriveType: func(call *boundCall) Type {
		length := 2*call.args[0].Type.CountCharacters() + len("NULL")
		if call.sources[0].Type.getCollation().coercibility == coercibilityNumber {
			return returnsText(length)(call)
		}
		return call.collation.newStringType(length)
	}},
	"charset":   newTypeProperty(func(derived derivedCollation) table.Value { return table.NewString(GetCharacterSet(derived.collation)) }),
	"collation": newTypeProperty(func(derived derivedCollation) table.Value { return table.NewString(derived.collation.String()) }),
	"coercibility": newTypeProperty(func(derived derivedCollation) table.Value {
		return table.NewInt(int64(derived.coercibility - CoercibilityExplicit))
	}),
}

// isBinary reports whether a function counts bytes instead of characters.
func (node *Expr) isBinary() bool { return node.comparator.Collation == table.CollationBinary }

func countCharacters(text string, isBinary bool) int64 {
	if isBinary {
		return int64(len(text))
	}
	return int64(utf8.RuneCountInString(text))
}

// findOffset returns the size of the first count characters, or of all if there are fewer.
func findOffset(text string, count int64, isBinary bool) int {
	if isBinary || count >= int64(len(text)) {
		return int(min(max(count, 0), int64(len(text))))
	}
	for offset := range text {
		if count <= 0 {
			return offset
		}
		count--
	}
	return len(text)
}

func getFirstCode(text string, isBinary bool) (code int64) {
	for index := range findOffset(text, 1, isBinary) {
		code = code<<8 | int64(text[index])
	}
	return code
}

func newStringMeasure(measure func(text string, isBinary bool) int64) *function {
	return &function{signature: "string", isTotal: true, deriveType: returns(newIntegerType(10, false)), compute: func(_ *Context, node *Expr, args []table.Value) table.Value {
		return table.NewInt(measure(args[0].Text(), node.isBinary()))
	}}
}

func newCaseConversion(convert func(string) string) *function {
	return &function{signature: "string", deriveType: returnsFirstLength, compute: func(_ *Context, node *Expr, args []table.Value) table.Value {
		if node.isBinary() {
			return args[0]
		}
		return table.NewString(convert(args[0].Text()))
	}}
}

var trimNames = map[string]string{ast.Leading: "ltrim", ast.Trailing: "rtrim", ast.Both: "trim"}

// trim removes a repeated string at the ends that the node's name selects.
var trim = &function{signature: "string [text]", deriveType: returnsFirstLength, compute: func(_ *Context, node *Expr, args []table.Value) table.Value {
	text, removed := args[0].Text(), getOptional(args, 1, table.NewString(" ")).Text()
	for removed != "" && node.Name != "rtrim" && strings.HasPrefix(text, removed) {
		text = text[len(removed):]
	}
	for removed != "" && node.Name != "ltrim" && strings.HasSuffix(text, removed) {
		text = text[:len(text)-len(removed)]
	}
	return table.NewString(text)
}}

// newSlice defines a function by the range of characters that it takes from a string of total characters.
func newSlice(signature string, findRange func(total int64, args []table.Value) (start, length int64)) *function {
	return &function{signature: signature, deriveType: returnsFirstLength, compute: func(_ *Context, node *Expr, args []table.Value) table.Value {
		text, isBinary := args[0].Text(), node.isBinary()
		start, length := findRange(countCharacters(text, isBinary), args)
		suffix := text[findOffset(text, start, isBinary):]
		return table.NewString(suffix[:findOffset(suffix, length, isBinary)])
	}}
}

func findSubstringRange(total int64, args []table.Value) (start, length int64) {
	position, length := getSaturatedInt(args[1]), getOptionalInt(args, 2, total)
	switch {
	case position > 0:
		return position - 1, length
	case total+position < 0:
		return 0, 0
	}
	return total + position, length
}

func computeReverse(_ *Context, node *Expr, args []table.Value) table.Value {
	text := args[0].Text()
	reversed := make([]byte, len(text))
	for text != "" {
		size := findOffset(text, 1, node.isBinary())
		copy(reversed[len(text)-size:], text[:size])
		text = text[size:]
	}
	return table.NewBytes(reversed)
}

func returnsTotalLength(call *boundCall) Type {
	length := 0
	for _, argument := range call.args {
		if argument.Type.isIn(familyString) {
			length += argument.Type.CountCharacters()
		}
	}
	return call.collation.newStringType(length)
}

func returnsJoinedLength(call *boundCall) Type {
	separatorLength := call.args[0].Type.CountCharacters()
	return call.collation.newStringType(int(returnsTotalLength(call).Length) + max(len(call.args)-3, 0)*separatorLength)
}

// newRepeatedType returns the type of count times length characters. Only a literal count limits it, so that a
// plan does not depend on a parameter's value.
func (call *boundCall) newRepeatedType(length int, count *Expr) Type {
	if count.Op != OpConstant {
		return call.collation.newStringType(MaxResultSize)
	}
	return call.collation.newStringType(length * int(min(max(getSaturatedInt(count.Value), 0), math.MaxInt32)))
}

// joinStrings skips NULL.
func (ctx *Context) joinStrings(node *Expr, parts []table.Value, separator string) table.Value {
	size := -len(separator)
	for _, part := range parts {
		if !part.IsNull() {
			size += len(separator) + len(part.Text())
		}
	}
	if !ctx.checkResultSize(node.Name, size) {
		return null
	}
	joined := make([]byte, 0, size+len(separator))
	for _, part := range parts {
		if !part.IsNull() {
			joined = append(append(joined, part.Text()...), separator...)
		}
	}
	return table.NewBytes(joined[:max(size, 0)])
}

func computeConcat(ctx *Context, node *Expr, args []table.Value) table.Value {
	return ctx.joinStrings(node, args, "")
}

func computeConcatWithSeparator(ctx *Context, node *Expr, args []table.Value) table.Value {
	if args[0].IsNull() {
		return null
	}
	return ctx.joinStrings(node, args[1:], args[0].Text())
}

func computeMakeSet(ctx *Context, node *Expr, args []table.Value) table.Value {
	if args[0].IsNull() {
		return null
	}
	members := slices.Clone(args[1:])
	for index := range members {
		if args[0].Uint()>>index&1 == 0 {
			members[index] = null
		}
	}
	return ctx.joinStrings(node, members, ",")
}

func computeElement(_ *Context, _ *Expr, args []table.Value) table.Value {
	if index := args[0].Uint(); index >= 1 && index < uint64(len(args)) {
		return args[index]
	}
	return null
}

func computeInsert(_ *Context, node *Expr, args []table.Value) table.Value {
	text, position, length, isBinary := args[0].Text(), getSaturatedInt(args[1]), getSaturatedInt(args[2]), node.isBinary()
	if position < 1 || position > countCharacters(text, isBinary) {
		return args[0]
	} else if length < 0 {
		length = int64(len(text))
	}
	start := findOffset(text, position-1, isBinary)
	return table.NewString(text[:start] + args[3].Text() + text[start+findOffset(text[start:], length, isBinary):])
}

func (ctx *Context) repeatString(node *Expr, text string, count int64) string {
	limitedCount := int(min(max(count, 0), MaxResultSize+1))
	if !ctx.checkResultSize(node.Name, limitedCount*len(text)) {
		return ""
	}
	return strings.Repeat(text, limitedCount)
}

func computeRepeat(ctx *Context, node *Expr, args []table.Value) table.Value {
	return table.NewString(ctx.repeatString(node, args[0].Text(), getSaturatedInt(args[1])))
}

func computePadding(ctx *Context, node *Expr, args []table.Value) table.Value {
	text, length, unit, isBinary := args[0].Text(), getSaturatedInt(args[1]), args[2].Text(), node.isBinary()
	missingCount, unitLength := length-countCharacters(text, isBinary), countCharacters(unit, isBinary)
	switch {
	case length < 0:
		return null
	case missingCount <= 0:
		return table.NewString(text[:findOffset(text, length, isBinary)])
	case unit == "":
		return table.NewString("")
	}
	padding := ctx.repeatString(node, unit, missingCount/unitLength) + unit[:findOffset(unit, missingCount%unitLength, isBinary)]
	if node.Name == "lpad" {
		return table.NewString(padding + text)
	}
	return table.NewString(text + padding)
}

var quoteEscaper = strings.NewReplacer(`\`, `\\`, `'`, `\'`, "\x00", `\0`, "\x1a", `\Z`)

func computeQuote(_ *Context, _ *Expr, args []table.Value) table.Value {
	if args[0].IsNull() {
		return table.NewString("NULL")
	}
	return table.NewString("'" + quoteEscaper.Replace(args[0].Text()) + "'")
}

// newTypeProperty defines a function of its argument's collation.
func newTypeProperty(getProperty func(derivedCollation) table.Value) *function {
	return &function{signature: "any", bind: func(call *boundCall) (*Expr, error) {
		derived := call.args[0].Type.getCollation()
		if derived.coercibility == coercibilityNumber {
			derived.collation = table.CollationBinary
		}
		return NewLiteral(getProperty(derived)), nil
	}}
}
