package scalar

import (
	"cmp"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/scalar/jsondoc"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

var jsonPathFunctions = map[string]*function{
	"json_extract":       {signature: "document text...", deriveType: returns(JSONType), compute: computeJSONExtract},
	"json_value":         {signature: "document text", deriveType: returns(jsonTextCollation.newStringType(512)), compute: computeJSONValue},
	"json_contains_path": {signature: "document text text...", deriveType: returns(BooleanType), compute: computeJSONContainsPath},
	"json_search":        {signature: "document text string [text...]", bind: bindJSONSearch},
	"json_keys":          newJSONProperty("document [text]", JSONType, listJSONKeys),
	"json_length": newJSONProperty("document [text]", IntegerType, func(_ *Context, document jsondoc.Document, _ []table.Value) table.Value {
		return table.NewInt(int64(document.CountChildren()))
	}),
	"json_contains": newJSONProperty("document document [text]", BooleanType, func(ctx *Context, document jsondoc.Document, args []table.Value) table.Value {
		return table.NewBool(document.Contains(getDocument(args[1]), ctx.CheckCanceled))
	}),
	"json_set": newJSONEdit(jsondoc.EditSet), "json_insert": newJSONEdit(jsondoc.EditInsert),
	"json_replace": newJSONEdit(jsondoc.EditReplace), "json_remove": newJSONEdit(jsondoc.EditRemove),
	"json_array_append": newJSONEdit(jsondoc.EditArrayAppend), "json_array_insert": newJSONEdit(jsondoc.EditArrayInsert),
}

// ParseJSONPath parses a path, with MySQL's error for an invalid one.
func ParseJSONPath(text string) (jsondoc.Path, error) {
	path, isValid := jsondoc.ParsePath(text)
	if !isValid {
		return nil, sqlerror.NewError(codeInvalidJSONPath, "Invalid JSON path expression '%.128s'", text)
	}
	return path, nil
}

// getPath parses an argument, once per execution if it is constant. It returns $ after an error.
func (ctx *Context) getPath(node *Expr, args []table.Value, index int) jsondoc.Path {
	entry := ctx.cache.getEntry(node.Args[index])
	path, isParsed := entry.compiled.(jsondoc.Path)
	if isParsed {
		return path
	}
	path, err := ParseJSONPath(args[index].Text())
	ctx.Fail(err)
	if op := node.Args[index].Op; op == OpConstant || op == OpParameter {
		entry.compiled = path
	}
	return path
}

func computeJSONExtract(ctx *Context, node *Expr, args []table.Value) table.Value {
	var array jsondoc.ArrayBuilder
	isFound := false
	for index := 1; index < len(args) && (index == 1 || !ctx.CheckCanceled()); index++ {
		path := ctx.getPath(node, args, index)
		for value := range path.Find(getDocument(args[0])) {
			if len(args) == 2 && !path.HasWildcard() {
				return newJSON(value)
			} else if !ctx.checkResultSize(node.Name, array.Size()+len(value)) {
				return null
			}
			array.Add(value)
			isFound = true
		}
	}
	if !isFound {
		return null
	}
	return ctx.checkDocument(node.Name, array.Build())
}

func computeJSONValue(ctx *Context, node *Expr, args []table.Value) table.Value {
	result, count := null, 0
	for value := range ctx.getPath(node, args, 1).Find(getDocument(args[0])) {
		count++
		if count > 1 || value == jsondoc.Null {
			return null
		}
		result = table.NewString(value.Unquote())
	}
	return result
}

func newWildcardError() error {
	return sqlerror.NewError(codeJSONPathWildcard, "In this situation, path expressions may not contain the * and ** tokens or an array range")
}

// newJSONProperty defines a function of the part of a document that an optional last argument selects.
func newJSONProperty(signature string, resultType Type, compute func(*Context, jsondoc.Document, []table.Value) table.Value) *function {
	pathIndex := strings.Count(signature, " ")
	return &function{signature: signature, deriveType: returns(resultType), compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
		var path jsondoc.Path
		if pathIndex < len(args) {
			path = ctx.getPath(node, args, pathIndex)
		}
		if path.HasWildcard() {
			return ctx.Fail(newWildcardError())
		}
		for value := range path.Find(getDocument(args[0])) {
			return compute(ctx, value, args)
		}
		return null
	}}
}

func listJSONKeys(_ *Context, document jsondoc.Document, _ []table.Value) table.Value {
	if document.Kind() != jsondoc.KindObject {
		return null
	}
	var names jsondoc.ArrayBuilder
	for name := range document.Members() {
		names.Add(jsondoc.NewString(name))
	}
	return newJSON(names.Build())
}

// isAllMode reads the argument 'one' or 'all'.
func (ctx *Context) isAllMode(node *Expr, mode table.Value) bool {
	isAll := strings.EqualFold(mode.Text(), "all")
	if !isAll && !strings.EqualFold(mode.Text(), "one") {
		ctx.Fail(sqlerror.NewError(codeJSONOneOrAll, "The second argument of %s is %v, expected 'one' or 'all'", node.Name, mode))
	}
	return isAll
}

func computeJSONContainsPath(ctx *Context, node *Expr, args []table.Value) table.Value {
	requiresAll := ctx.isAllMode(node, args[1])
	for index := 2; index < len(args) && !ctx.CheckCanceled(); index++ {
		isFound := false
		for range ctx.getPath(node, args, index).Find(getDocument(args[0])) {
			isFound = true
		}
		if isFound != requiresAll {
			return table.NewBool(isFound)
		}
	}
	return table.NewBool(requiresAll)
}

var jsonSearch = &function{acceptsNull: true, compute: computeJSONSearch}

// bindJSONSearch gives the strings of the document the collation utf8mb4_bin, over which only a column or COLLATE takes precedence.
func bindJSONSearch(call *boundCall) (_ *Expr, err error) {
	call.collation, err = call.collation.merge(jsonTextCollation)
	return call.newNode(jsonSearch, JSONType), err
}

// The indexes of the argument 'one' or 'all', and of the escape character of JSON_SEARCH.
const modeIndex, escapeIndex = 1, 3

// isJSONTextArgument reports whether the text argument at index of the function name is a JSON path, key or string.
func isJSONTextArgument(name string, index int) bool {
	switch name {
	case "json_search":
		return index > escapeIndex
	case "json_contains_path":
		return index > modeIndex
	}
	return strings.HasPrefix(name, "json_")
}

func computeJSONSearch(ctx *Context, node *Expr, args []table.Value) table.Value {
	var roots []jsondoc.Path
	for index, argument := range args {
		if argument.IsNull() && index != escapeIndex {
			return null
		} else if index > escapeIndex {
			roots = append(roots, ctx.getPath(node, args, index))
		}
	}
	if roots == nil {
		roots = []jsondoc.Path{nil}
	}
	returnsAll := ctx.isAllMode(node, args[1])
	pattern := ctx.replaceEscape(args[2].Text(), cmp.Or(getOptional(args, escapeIndex, null).Text(), `\`))
	var paths jsondoc.ArrayBuilder
	result, matchCount := null, 0
	for path, text := range getDocument(args[0]).FindStrings(roots, ctx.CheckCanceled) {
		if expr.MatchPattern(text, pattern, node.comparator.Collation, ctx.countStep) {
			result, matchCount = newJSON(jsondoc.NewString(string(path))), matchCount+1
			paths.Add(getDocument(result))
		}
		if matchCount > 0 && !returnsAll || !ctx.checkResultSize(node.Name, paths.Size()) {
			break
		}
	}
	if matchCount > 1 {
		return newJSON(paths.Build())
	}
	return result
}

func newJSONEdit(edit jsondoc.Edit) *function {
	signature, stride := "document text... json...", 2
	if edit == jsondoc.EditRemove {
		signature, stride = "document text...", 1
	}
	return &function{signature: signature, acceptsNull: true, deriveType: returns(JSONType), compute: func(ctx *Context, node *Expr, args []table.Value) table.Value {
		result := args[0]
		for index := 1; index < len(args) && !result.IsNull(); index += stride {
			if args[index].IsNull() {
				return null
			}
			path := ctx.getPath(node, args, index)
			if err := checkEditedPath(edit, path); err != nil {
				return ctx.Fail(err)
			}
			result = ctx.checkDocument(node.Name, edit.Apply(getDocument(result), path, getDocument(args[index+stride-1])))
		}
		return result
	}}
}

func checkEditedPath(edit jsondoc.Edit, path jsondoc.Path) error {
	switch {
	case path.HasWildcard():
		return newWildcardError()
	case edit == jsondoc.EditRemove && len(path) == 0:
		return sqlerror.NewError(codeJSONPathIsRoot, "The path expression '$' is not allowed in this context")
	case edit == jsondoc.EditArrayInsert && !path.EndsWithElement():
		return sqlerror.NewError(codeJSONPathNotElement, "A path expression is not a path to a cell in an array")
	}
	return nil
}
