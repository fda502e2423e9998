package scalar

import (
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/internal/sql/scalar/jsondoc"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

var jsonFunctions = map[string]*function{
	"json_array":  {signature: "[json...]", acceptsNull: true, deriveType: returns(JSONType), compute: computeJSONArray},
	"json_object": {signature: "[text...] [json...]", acceptsNull: true, deriveType: returns(JSONType), compute: computeJSONObject},
	"json_quote": {signature: "text", deriveType: returnsJSONText, compute: func(ctx *Context, _ *Expr, args []table.Value) table.Value {
		return ctx.convertToJSON(args[0], &TextType)
	}},
	"json_unquote": {signature: "text", deriveType: returnsJSONText, compute: computeJSONUnquote},
	"json_valid": {signature: "any", deriveType: returns(BooleanType), compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
		source := &node.Args[0].Type
		return table.NewBool(canHoldDocument(source) && JSONType.ValidateValue(table.NewString(source.FormatText(ctx, args[0]))) == nil)
	}},
	"json_type": {
		signature: "document", deriveType: returns(jsonTextCollation.newStringType(len("UNSIGNED INTEGER"))),
		compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
			return table.NewString(getJSONTypeName(getDocument(args[0])))
		},
	},
	"json_depth": {signature: "document", deriveType: returns(IntegerType), compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		return table.NewInt(int64(getDocument(args[0]).ComputeDepth()))
	}},
	"json_overlaps": {signature: "document document", deriveType: returns(BooleanType), compute: func(_ *Context, _ *Expr, args []table.Value) table.Value {
		return table.NewBool(jsondoc.Overlaps(getDocument(args[0]), getDocument(args[1])))
	}},
	"json_merge json_merge_preserve": newJSONMerge(jsondoc.MergePreserving),
	"json_merge_patch":               newJSONMergePatch(),
}

var jsonTextCollation = derivedCollation{table.CollationBin, CoercibilityLiteral}

func returnsJSONText(*boundCall) Type { return jsonTextCollation.newStringType(table.LongBlobLength) }

// getDocument returns a "document" or "json" argument, with null for NULL.
func getDocument(argument table.Value) jsondoc.Document {
	if argument.IsNull() {
		return jsondoc.Null
	}
	return jsondoc.Document(argument.Text())
}

func canHoldDocument(source *Type) bool {
	return source.Kind == table.TypeJSON || source.isIn(familyString) && !source.IsBinaryString()
}

func newBinaryJSONError() error {
	return sqlerror.NewError(codeBinaryJSONText, "Cannot create a JSON value from a string with CHARACTER SET 'binary'")
}

// toDocument parses JSON text. Its values are normalized.
func toDocument(operand *Expr) *Expr {
	if operand.Type.Kind == table.TypeJSON {
		return newConversion(operand, JSONType)
	}
	return newUnaryCall("json_document", JSONType, operand, func(ctx *Context, node *Expr, value table.Value) table.Value {
		source := &node.Args[0].Type
		if source.IsBinaryString() {
			return ctx.Fail(newBinaryJSONError())
		} else if !canHoldDocument(source) {
			return ctx.Fail(sqlerror.NewError(codeWrongJSONArgumentType, "Invalid data type %s for JSON data; a JSON string or JSON type is required", source.Type))
		}
		return ctx.parseDocument(source.FormatText(ctx, value))
	})
}

func (ctx *Context) parseDocument(text string) table.Value {
	document, isValid := jsondoc.Parse(text)
	if !isValid {
		return ctx.Fail(sqlerror.NewError(sqlerror.CodeInvalidJSONArgument, "Invalid JSON text in an argument: '%.64s'", text))
	}
	return ctx.checkDocument("cast", document)
}

// maxNestedSize limits a document's length times its depth. An operation cannot be canceled, and reads each
// byte once for each level that contains it.
const maxNestedSize = 8 * MaxResultSize

// checkDocument returns the document if it is within the limits.
func (ctx *Context) checkDocument(name string, document jsondoc.Document) table.Value {
	// A shorter document has too few brackets to be too deep.
	if len(document) > 2*table.MaxJSONDepth {
		if maxDepth := min(table.MaxJSONDepth, maxNestedSize/len(document)); document.ComputeDepth() > maxDepth+1 {
			ctx.Fail(sqlerror.NewError(codeJSONTooDeep, "A JSON document of %d bytes exceeds the maximum depth of %d", len(document), maxDepth))
		}
	}
	if !ctx.checkResultSize(name, len(document)) || len(document) > largeValueSize && ctx.CheckCanceled() {
		return null
	}
	return newJSON(document)
}

func computeJSONArray(ctx *Context, node *Expr, args []table.Value) table.Value {
	var array jsondoc.ArrayBuilder
	for _, element := range args {
		array.Add(getDocument(element))
	}
	return ctx.checkDocument(node.Name, array.Build())
}

func newNullNameError() error {
	return sqlerror.NewError(codeJSONNullName, "JSON documents may not contain NULL member names")
}

func computeJSONObject(ctx *Context, node *Expr, args []table.Value) table.Value {
	var object jsondoc.ObjectBuilder
	for member := range slices.Chunk(args, 2) {
		if member[0].IsNull() {
			return ctx.Fail(newNullNameError())
		} else if !utf8.ValidString(member[0].Text()) {
			return ctx.failInvalidCharacters(member[0].Text())
		}
		object.Add(member[0].Text(), getDocument(member[1]))
	}
	return ctx.checkDocument(node.Name, object.Build())
}

func computeJSONUnquote(ctx *Context, _ *Expr, args []table.Value) table.Value {
	text := args[0].Text()
	if len(text) < 2 || text[0] != '"' || text[len(text)-1] != '"' {
		return args[0]
	}
	return table.NewString(getDocument(ctx.parseDocument(text)).Unquote())
}

func getJSONTypeName(document jsondoc.Document) string {
	if _, err := strconv.ParseInt(string(document), 10, 64); err == nil {
		return "INTEGER"
	} else if _, err := strconv.ParseUint(string(document), 10, 64); err == nil {
		return "UNSIGNED INTEGER"
	}
	return [...]string{"NULL", "DOUBLE", "STRING", "OBJECT", "ARRAY", "BOOLEAN"}[document.Kind()]
}

func newJSONMerge(merge func(left, right jsondoc.Document) jsondoc.Document) *function {
	return &function{signature: "document document...", deriveType: returns(JSONType), compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
		merged := args[0]
		for index := 1; index < len(args) && ctx.err == nil; index++ {
			merged = ctx.checkDocument(node.Name, merge(getDocument(merged), getDocument(args[index])))
		}
		return merged
	}}
}

// newJSONMergePatch ignores a NULL before the last argument that is no object, because that argument replaces the document.
func newJSONMergePatch() *function {
	definition := newJSONMerge(jsondoc.MergePatch)
	mergeAll := definition.compute
	definition.acceptsNull, definition.compute = true, func(ctx *Context, node *Expr, args []table.Value) table.Value {
		for index, patch := range slices.Backward(args) {
			if patch.IsNull() {
				return null
			} else if getDocument(patch).Kind() != jsondoc.KindObject {
				return mergeAll(ctx, node, args[index:])
			}
		}
		return mergeAll(ctx, node, args)
	}
	return definition
}
