package override

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// pathStepPattern matches .name, ."name", .*, [index], [last] or [*].
var pathStepPattern = regexp.MustCompile(`^\s*(?:\.\s*([^\s.\[*"]+|"(?:[^"\\]|\\.)*"|\*)|\[\s*(\d+|last|\*)\s*\])`)

// pathStep selects members of an object if subscript is empty, and otherwise elements of an array.
type pathStep struct {
	key, subscript string
	isWildcard     bool
}

func parseJSONPath(path string) (steps []pathStep, hasWildcard bool, _ error) {
	for suffix, hasRoot := strings.CutPrefix(strings.TrimSpace(path), "$"); suffix != "" || !hasRoot; {
		match := pathStepPattern.FindStringSubmatch(suffix)
		if match == nil || !hasRoot || len(steps) == parse.MaxExpressionDepth {
			return nil, false, wire.NewNotSupportedError("the JSON path %.100q; expected $ and at most %d of .name, .*, [index], [last] and [*]", path, parse.MaxExpressionDepth)
		}
		key, err := unquoteJSON(table.NewString(match[1]))
		if err != nil {
			return nil, false, err
		}
		step := pathStep{key: key.Text(), subscript: match[2], isWildcard: match[1]+match[2] == "*"}
		steps, suffix, hasWildcard = append(steps, step), suffix[len(match[0]):], hasWildcard || step.isWildcard
	}
	return steps, hasWildcard, nil
}

// getIndex returns elementCount for a subscript beyond the end.
func (step pathStep) getIndex(elementCount int) int {
	if step.subscript == "last" {
		return max(elementCount-1, 0)
	}
	index, _ := strconv.Atoi(step.subscript) // An overflow gives the largest int.
	return min(index, elementCount)
}

// findJSONValues returns the values at path. The library implements JSONPath, whose results differ from MySQL's.
func findJSONValues(document any, path string) (matches []any, hasWildcard bool, _ error) {
	steps, hasWildcard, err := parseJSONPath(path)
	matches = []any{document}
	for _, step := range steps {
		var children []any
		for _, parent := range matches {
			children = append(children, step.selectChildren(parent)...)
		}
		matches = children
	}
	return matches, hasWildcard, err
}

func (step pathStep) selectChildren(parent any) (children []any) {
	members, _ := parent.(map[string]any)
	switch elements := wrapInArray(parent); {
	case step.subscript == "*":
		children, _ = parent.([]any)
	case step.isWildcard:
		compareKeys := func(left, right string) int { return cmp.Or(len(left)-len(right), cmp.Compare(left, right)) }
		for _, key := range slices.SortedFunc(maps.Keys(members), compareKeys) {
			children = append(children, members[key])
		}
	case step.subscript == "":
		if member, exists := members[step.key]; exists {
			children = []any{member}
		}
	default:
		index := step.getIndex(len(elements))
		children = elements[index:min(index+1, len(elements))]
	}
	return children
}

func wrapInArray(document any) []any {
	if elements, isArray := document.([]any); isArray {
		return elements
	}
	return []any{document}
}

// bindJSONLookup serves JSON_EXTRACT, JSON_VALUE and JSON_CONTAINS_PATH.
func bindJSONLookup(_ *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	switch name {
	case "json_contains_path":
		return &Function{Name: name, Arguments: arguments, ResultType: types.Int64, Compute: testJSONPaths}, nil
	case "json_value":
		return newUnaryFunction(name, newJSONExtraction(arguments...), jsonTextType, func(value table.Value) (table.Value, error) {
			if text := value.Text(); text == "null" || text[0] == '{' || text[0] == '[' {
				return table.Value{}, nil
			}
			return unquoteJSON(value)
		}), nil
	}
	return newJSONExtraction(arguments...), nil
}

func newJSONExtraction(arguments ...sql.Expression) sql.Expression {
	return &Function{Name: "json_extract", Arguments: arguments, ResultType: types.JSON, Compute: func(ctx *sql.Context, values []table.Value) (table.Value, error) {
		document, err := decodeJSON(values[0])
		var results []any
		for _, path := range values[1:] {
			matches, hasWildcard, pathErr := findJSONValues(document, path.Text())
			if err = cmp.Or(err, pathErr); err == nil && len(values) == 2 && len(matches) == 1 && !hasWildcard {
				return encodeJSON(ctx, matches[0])
			}
			results = append(results, matches...)
		}
		if err != nil || len(results) == 0 {
			return table.Value{}, err
		}
		return encodeJSON(ctx, results)
	}}
}

func testJSONPaths(_ *sql.Context, values []table.Value) (table.Value, error) {
	requiresAll := strings.EqualFold(values[1].Text(), "all")
	if !requiresAll && !strings.EqualFold(values[1].Text(), "one") {
		return table.Value{}, wire.NewError(wire.CodeWrongArguments, "Argument 2 of JSON_CONTAINS_PATH must be 'one' or 'all', not %v", values[1])
	}
	document, err := decodeJSON(values[0])
	for _, path := range values[2:] {
		if matches, _, pathErr := findJSONValues(document, path.Text()); pathErr != nil || (len(matches) > 0) != requiresAll {
			return table.NewBool(!requiresAll), cmp.Or(err, pathErr)
		}
	}
	return table.NewBool(requiresAll), err
}

// bindJSONChange serves the functions that change a document at paths. The library
// appends the value to an array if an index in the middle of a path is out of range.
func bindJSONChange(ctx *sql.Context, name string, arguments []sql.Expression) (_ sql.Expression, err error) {
	stride := 1
	if name != "json_remove" {
		stride = 2
		for index := 2; index < len(arguments) && err == nil; index += stride {
			// Inside an array, NULL is the JSON null and does not make the result NULL.
			arguments[index], err = bindBuiltIn(ctx, "json_array", []sql.Expression{arguments[index]})
		}
	}
	return &Function{Name: name, Arguments: arguments, ResultType: types.JSON, Compute: func(ctx *sql.Context, values []table.Value) (table.Value, error) {
		document, err := decodeJSON(values[0])
		for change := range slices.Chunk(values[1:], stride) {
			steps, hasWildcard, pathErr := parseJSONPath(change[0].Text())
			var wrapped any
			if err = cmp.Or(err, pathErr); err == nil && len(change) == 2 {
				wrapped, err = decodeJSON(change[1])
			}
			endsInSubscript := len(steps) > 0 && steps[len(steps)-1].subscript != ""
			if err != nil {
				return table.Value{}, err
			} else if hasWildcard || name == "json_remove" && len(steps) == 0 || name == "json_array_insert" && !endsInSubscript {
				return table.Value{}, wire.NewError(wire.CodeWrongArguments, "The path %v is not valid for %s", change[0], strings.ToUpper(name))
			}
			document = changeDocument(name, document, steps, wrapInArray(wrapped)[0])
		}
		return encodeJSON(ctx, document)
	}}, err
}

// changeDocument applies the function name at one path. It may modify document.
func changeDocument(name string, document any, steps []pathStep, value any) any {
	if len(steps) == 0 {
		switch name {
		case "json_insert":
			return document
		case "json_array_append":
			return append(wrapInArray(document), value)
		}
		return value
	}
	step, children := steps[0], steps[0].selectChildren(document)
	members, isObject := document.(map[string]any)
	elements, isArray := document.([]any)
	index, isMember, isLast := step.getIndex(len(elements)), step.subscript == "", len(steps) == 1
	creates := isLast && len(children) == 0 && (name == "json_set" || name == "json_insert")
	switch {
	case creates && !isMember:
		return append(wrapInArray(document), value)
	case creates && isObject:
		members[step.key] = value
	case isLast && name == "json_array_insert":
		if isArray {
			return slices.Insert(elements, index, value)
		}
	case len(children) == 0:
	case isLast && name == "json_remove":
		if isMember {
			delete(members, step.key)
		} else if isArray {
			return slices.Delete(elements, index, index+1)
		}
	case isMember:
		members[step.key] = changeDocument(name, children[0], steps[1:], value)
	case isArray:
		elements[index] = changeDocument(name, children[0], steps[1:], value)
	default:
		return changeDocument(name, document, steps[1:], value)
	}
	return document
}

// bindJSONSearch returns the paths in document order. The library visits an object's members in random order.
func bindJSONSearch(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	mode := arguments[1]
	arguments[1] = expression.NewLiteral("all", types.LongText)
	search, err := bindBuiltIn(ctx, name, arguments)
	return &Function{Name: name, Arguments: []sql.Expression{search, mode}, ResultType: types.JSON, Compute: func(ctx *sql.Context, values []table.Value) (table.Value, error) {
		returnsAll := strings.EqualFold(values[1].Text(), "all")
		found, err := decodeJSON(values[0])
		if err != nil || !returnsAll && !strings.EqualFold(values[1].Text(), "one") {
			return table.Value{}, cmp.Or[error](err, wire.NewError(wire.CodeWrongArguments, "Argument 2 of JSON_SEARCH must be 'one' or 'all', not %v", values[1]))
		}
		paths := wrapInArray(found)
		slices.SortFunc(paths, func(left, right any) int {
			leftSteps, _, _ := parseJSONPath(left.(string))
			rightSteps, _, _ := parseJSONPath(right.(string))
			return cmp.Or(slices.CompareFunc(leftSteps, rightSteps, func(left, right pathStep) int {
				leftName, rightName := left.key+left.subscript, right.key+right.subscript
				return cmp.Or(len(leftName)-len(rightName), cmp.Compare(leftName, rightName))
			}), cmp.Compare(left.(string), right.(string)))
		})
		if returnsAll && len(paths) > 1 {
			return encodeJSON(ctx, paths)
		}
		return encodeJSON(ctx, paths[0])
	}}, err
}
