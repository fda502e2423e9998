package override

import (
	"cmp"
	"encoding/json"
	"reflect"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

func newInvalidJSONError(text string) error {
	return wire.NewError(wire.CodeInvalidJSON, "Invalid JSON text: %.100q", text)
}

// convertToJSONDocument parses text without converting its numbers to DOUBLE.
func convertToJSONDocument(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if types.IsJSON(operand.Type(ctx)) {
		return operand
	}
	return &Function{Name: "json", Arguments: []sql.Expression{convertToString(ctx, operand)}, ResultType: types.JSON,
		Compute: func(ctx *sql.Context, values []table.Value) (table.Value, error) {
			document, err := decodeJSON(values[0])
			if err != nil || !json.Valid(values[0].Bytes()) {
				return table.Value{}, newInvalidJSONError(values[0].Text())
			}
			return encodeJSON(ctx, document)
		},
	}
}

// convertToJSONValue converts an element of an array or a member of an object.
func convertToJSONValue(ctx *sql.Context, operand sql.Expression) sql.Expression {
	switch operandType := operand.Type(ctx); {
	case types.IsJSON(operandType) || types.IsYear(operandType):
		return operand
	case types.IsBinaryType(operandType) || types.IsBit(operandType):
		return newRefusal(operand, "a binary string or BIT as a JSON value; use HEX or CAST")
	}
	return convertToText(ctx, operand)
}

func newJSONCast(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if isTemporal(operand.Type(ctx)) {
		return newRefusal(operand, "CAST of a date or time to JSON; use JSON_QUOTE")
	} else if types.IsBoolean(operand.Type(ctx)) {
		return expression.NewConvert(operand, expression.ConvertToJSON)
	}
	return convertToJSONDocument(ctx, operand)
}

func decodeJSON(text table.Value) (any, error) {
	return sqltype.StoredJSON(text.Text()).Decode(0)
}

func encodeJSON(ctx *sql.Context, document any) (table.Value, error) {
	return sqltype.FromLibraryValue(ctx, types.JSON, types.JSONDocument{Val: document})
}

var jsonTextType = newTextType(sql.Collation_utf8mb4_bin)

// unquoteJSON returns text that is not in quotes unchanged. The library removes its backslashes.
func unquoteJSON(value table.Value) (table.Value, error) {
	text := value.Text()
	if len(text) > 1 && text[0] == '"' && text[len(text)-1] == '"' && json.Unmarshal(value.Bytes(), &text) != nil {
		return table.Value{}, newInvalidJSONError(value.Text())
	}
	return table.NewString(text), nil
}

func bindJSONUnquote(_ *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	return newUnaryFunction(name, arguments[0], jsonTextType, unquoteJSON), nil
}

// bindJSONProperty serves JSON_TYPE, and JSON_LENGTH and JSON_KEYS with their optional path.
func bindJSONProperty(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	if len(arguments) == 2 {
		arguments = []sql.Expression{newJSONExtraction(arguments...)}
	}
	if name != "json_type" {
		return bindBuiltIn(ctx, name, arguments)
	}
	// The library returns the word NULL for NULL.
	call, err := bindBuiltIn(ctx, name, []sql.Expression{expression.NewGetField(0, types.JSON, "", false)})
	return &Function{Name: name, Arguments: arguments, ResultType: jsonTextType, Compute: func(ctx *sql.Context, values []table.Value) (table.Value, error) {
		return Evaluate(ctx, call, sql.Row{sqltype.StoredJSON(values[0].Text())})
	}}, err
}

// bindJSONMerge keeps long numbers, which the library replaces with null.
func bindJSONMerge(_ *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	merge := mergeDocuments
	if name == "json_merge_patch" {
		merge = patchDocument
	}
	return &Function{Name: name, Arguments: arguments, ResultType: types.JSON, Compute: func(ctx *sql.Context, values []table.Value) (table.Value, error) {
		merged, err := decodeJSON(values[0])
		for _, value := range values[1:] {
			document, decodeErr := decodeJSON(value)
			if err = cmp.Or(err, decodeErr); err != nil {
				return table.Value{}, err
			}
			merged = merge(merged, document)
		}
		return encodeJSON(ctx, merged)
	}}, nil
}

func mergeDocuments(target, source any) any {
	members, isTargetObject := target.(map[string]any)
	additions, isSourceObject := source.(map[string]any)
	if !isTargetObject || !isSourceObject {
		return append(wrapInArray(target), wrapInArray(source)...)
	}
	for key, addition := range additions {
		if member, exists := members[key]; exists {
			addition = mergeDocuments(member, addition)
		}
		members[key] = addition
	}
	return members
}

// patchDocument implements RFC 7396.
func patchDocument(target, patch any) any {
	changes, isObject := patch.(map[string]any)
	if !isObject {
		return patch
	}
	members, isObject := target.(map[string]any)
	if !isObject {
		members = map[string]any{}
	}
	for key, change := range changes {
		if members[key] = patchDocument(members[key], change); change == nil {
			delete(members, key)
		}
	}
	return members
}

// convertEmptyArrayToNull corrects JSON_ARRAYAGG of no rows.
func convertEmptyArrayToNull(_ *sql.Context, array sql.Expression) sql.Expression {
	return newUnaryFunction("nonempty", array, types.JSON, func(value table.Value) (table.Value, error) {
		if value.Text() == "[]" {
			return table.Value{}, nil
		}
		return value, nil
	})
}

// bindJSONComparison serves JSON_CONTAINS and JSON_OVERLAPS, which in the library cannot compare long numbers.
func bindJSONComparison(_ *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	if len(arguments) == 3 {
		arguments = []sql.Expression{newJSONExtraction(arguments[0], arguments[2]), arguments[1]}
	}
	matches := containsDocument
	if name == "json_overlaps" {
		matches = overlapsDocument
	}
	return &Function{Name: name, Arguments: arguments, ResultType: types.Boolean, Compute: func(ctx *sql.Context, values []table.Value) (table.Value, error) {
		target, targetErr := sqltype.StoredJSON(values[0].Text()).ToInterface(ctx)
		candidate, candidateErr := sqltype.StoredJSON(values[1].Text()).ToInterface(ctx)
		return table.NewBool(matches(target, candidate)), cmp.Or(targetErr, candidateErr)
	}}, nil
}

func containsDocument(target, candidate any) bool {
	switch target := target.(type) {
	case []any:
		return !slices.ContainsFunc(wrapInArray(candidate), func(required any) bool {
			return !slices.ContainsFunc(target, func(element any) bool { return containsDocument(element, required) })
		})
	case map[string]any:
		members, isObject := candidate.(map[string]any)
		for key, required := range members {
			if member, exists := target[key]; !exists || !containsDocument(member, required) {
				return false
			}
		}
		return isObject
	}
	return reflect.DeepEqual(target, candidate)
}

func overlapsDocument(left, right any) bool {
	leftMembers, _ := left.(map[string]any)
	rightMembers, _ := right.(map[string]any)
	for key, member := range leftMembers {
		if other, exists := rightMembers[key]; exists && reflect.DeepEqual(member, other) {
			return true
		}
	}
	return slices.ContainsFunc(wrapInArray(left), func(element any) bool {
		return slices.ContainsFunc(wrapInArray(right), func(other any) bool { return reflect.DeepEqual(element, other) })
	})
}
