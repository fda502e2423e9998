package scalar

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/proof/table"
)

var searchFunctions = map[string]*function{
	"locate": {signature: "text string [integer]", isTotal: true, deriveType: returns(IntegerType), compute: computeLocate},
	"instr": {signature: "any any", bind: func(call *boundCall) (*Expr, error) {
		return call.binder.newFunctionCall("locate", functions["locate"], call.args[1], call.args[0])
	}},
	"strcmp": {signature: "string string", comparesStrings: true, isTotal: true, deriveType: returns(newIntegerType(1, false)), compute: func(_ *Context, node *Expr, args []table.Value) table.Value {
		return table.NewInt(int64(node.comparator.Compare(args[0], args[1])))
	}},
	"find_in_set":     {signature: "string string", comparesStrings: true, isTotal: true, deriveType: returns(IntegerType), compute: computeFindInSet},
	"substring_index": {signature: "string text integer", deriveType: returnsFirstLength, compute: computeSubstringIndex},
	"replace": {signature: "string text text", compute: computeReplace, deriveType: func(call *boundCall) Type {
		growth := min(max(call.args[2].Type.CountCharacters(), 1), MaxResultSize)
		return call.collation.newStringType(call.args[0].Type.CountCharacters() * growth)
	}},
}

// computeLocate compares the needle with each substring of as many bytes, as MySQL does. So a does not match å.
func computeLocate(ctx *Context, node *Expr, args []table.Value) table.Value {
	needle, text, position, isBinary := args[0].Text(), args[1].Text(), getOptionalInt(args, 2, 1), node.isBinary()
	if position < 1 || position > countCharacters(text, isBinary)+1 {
		return table.NewInt(0)
	}
	for start := findOffset(text, position-1, isBinary); start+len(needle) <= len(text); position++ {
		end := start + len(needle)
		endsAtCharacter := isBinary || end == len(text) || utf8.RuneStart(text[end])
		if needle == "" || endsAtCharacter && node.comparator.Collation.Compare(text[start:end], needle) == 0 {
			return table.NewInt(position)
		} else if !ctx.countStep() || len(needle) > largeValueSize && ctx.CheckCanceled() {
			break
		}
		start += findOffset(text[start:], 1, isBinary)
	}
	return table.NewInt(0)
}

func computeFindInSet(ctx *Context, node *Expr, args []table.Value) table.Value {
	position := 0
	for member := range strings.SplitSeq(args[1].Text(), ",") {
		position++
		if len(args[0].Text()) > largeValueSize && ctx.CheckCanceled() {
			break
		} else if args[1].Text() == "" || node.comparator.Collation.Compare(member, args[0].Text()) != 0 {
			continue
		}
		// For a constant and a SET column, MySQL returns the position in the column's definition.
		if list := node.Args[1]; list.Op == OpConvert && list.Args[0].Type.Kind == table.TypeSet && node.Args[0].IsRowIndependent() {
			position = slices.Index(list.Args[0].Type.Members, member) + 1
		}
		return table.NewInt(int64(position))
	}
	return table.NewInt(0)
}

func computeSubstringIndex(_ *Context, node *Expr, args []table.Value) table.Value {
	text, delimiter, count := args[0].Text(), args[1].Text(), getSaturatedInt(args[2])
	if delimiter == "" || count == 0 {
		return table.NewString("")
	}
	totalCount, skippedCount := int64(strings.Count(text, delimiter)), count
	if max(count, -count) > totalCount {
		return args[0]
	} else if count < 0 && node.Type.IsBinaryString() { // MySQL searches backward only in bytes. Delimiters can overlap.
		start := len(text)
		for range -count {
			start = strings.LastIndex(text[:start], delimiter)
		}
		return table.NewString(text[start+len(delimiter):])
	} else if count < 0 {
		skippedCount = totalCount + count + 1
	}
	suffix := text
	for range skippedCount {
		_, suffix, _ = strings.Cut(suffix, delimiter)
	}
	if count < 0 {
		return table.NewString(suffix)
	}
	return table.NewString(text[:len(text)-len(suffix)-len(delimiter)])
}

func computeReplace(ctx *Context, node *Expr, args []table.Value) table.Value {
	text, removed, inserted := args[0].Text(), args[1].Text(), args[2].Text()
	if removed == "" || !ctx.checkResultSize(node.Name, len(text)+strings.Count(text, removed)*(len(inserted)-len(removed))) {
		return args[0]
	}
	return table.NewString(strings.ReplaceAll(text, removed, inserted))
}
