package scalar

import (
	"maps"
	"math"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// function defines a built-in function by deriveType and compute, or by bind.
type function struct {
	// signature lists the type that each argument is converted to; convertArgument defines the words.
	// [word] is optional, and the last words repeat together if they end with three dots.
	signature  string
	deriveType func(*boundCall) Type
	// compute receives the converted arguments. It must not keep the slice.
	compute func(ctx *Context, node *Expr, args []table.Value) table.Value
	bind    func(*boundCall) (*Expr, error)
	// acceptsNull passes NULL arguments to compute. Otherwise they make the result NULL.
	acceptsNull bool
	// comparesStrings refuses string arguments among which no collation takes precedence.
	comparesStrings bool
	// isTotal says that only a NULL argument gives NULL, and isNeverNull that nothing does.
	isTotal, isNeverNull bool
	stability            Stability
}

// functions holds the built-in functions by lowercase name. It is not modified after initialization.
// The key of a family can list several names.
var functions = map[string]*function{}

func init() {
	for _, family := range []map[string]*function{
		choiceFunctions, mathFunctions, roundingFunctions, stringFunctions, searchFunctions, regexpFunctions, encodingFunctions,
		addressFunctions, randomFunctions, dateFunctions, clockFunctions, durationFunctions, dateFormatFunctions, jsonFunctions,
		jsonPathFunctions,
	} {
		for names, definition := range family {
			for name := range strings.FieldsSeq(names) {
				functions[name] = definition
			}
		}
	}
}

// ListFunctions returns the sorted names of the built-in scalar and aggregate functions.
func ListFunctions() []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(functions)), maps.Keys(aggregateFunctions))
	names = slices.AppendSeq(names, maps.Keys(dateArithmeticNames))
	slices.Sort(names)
	return names
}

// boundCall is a call with converted arguments.
type boundCall struct {
	binder *Binder
	name   string
	// sources are the arguments before their conversion.
	sources, args []*Expr
	// collation is merged from the "string" arguments. Without any, it is that of a literal.
	collation derivedCollation
}

// ListArguments returns the arguments of a call. isPlain is false if one is * or has an alias.
func ListArguments(list ast.SelectExprs) (arguments []ast.Expr, isPlain bool) {
	for _, argument := range list {
		aliased, isExpression := argument.(*ast.AliasedExpr)
		if !isExpression || !aliased.As.IsEmpty() {
			return nil, false
		}
		arguments = append(arguments, aliased.Expr)
	}
	return arguments, true
}

func (binder *Binder) bindFunction(call *ast.FuncExpr) (*Expr, error) {
	name := call.Name.Lowered()
	arguments, isPlain := ListArguments(call.Exprs)
	_, takesInterval := dateArithmeticNames[name]
	switch definition := functions[name]; {
	case takesInterval:
		return binder.bindDateArithmeticCall(name, arguments)
	case call.Over != nil || IsAggregate(call):
		return nil, newAggregateUseError()
	case definition == nil || !call.Qualifier.IsEmpty():
		return nil, sqlerror.NewError(sqlerror.CodeDoesNotExist, "FUNCTION %s does not exist", call.Name.String())
	case !isPlain || call.Distinct:
		return nil, sqlerror.NewError(sqlerror.CodeSyntax, "Incorrect arguments in the call to native function '%s'", name)
	default:
		return binder.bindCall(name, definition, arguments...)
	}
}

func (binder *Binder) bindCall(name string, definition *function, arguments ...ast.Expr) (*Expr, error) {
	sources, err := binder.bindAll(arguments...)
	if err != nil {
		return nil, err
	}
	return binder.newFunctionCall(name, definition, sources...)
}

func newArgumentCountError(name string) error {
	return sqlerror.NewError(codeWrongArgumentCount, "Incorrect parameter count in the call to native function '%s'", name)
}

// matchSignature returns the word of the signature for each of argumentCount arguments.
func matchSignature(signature string, argumentCount int) (words []string, isMatch bool) {
	words = strings.Fields(signature)
	minCount, maxCount := len(words)-strings.Count(signature, "["), len(words)
	if strings.Contains(signature, "...") {
		maxCount = math.MaxInt
	}
	if argumentCount < minCount || argumentCount > maxCount {
		return nil, false
	}
	matched := make([]string, argumentCount)
	repeatedCount := max(strings.Count(signature, "..."), 1)
	for index := range matched {
		if index < len(words) {
			matched[index] = strings.Trim(words[index], "[].")
		} else {
			matched[index] = matched[index-repeatedCount]
		}
	}
	return matched, (argumentCount-len(words))%repeatedCount == 0
}

func (binder *Binder) newFunctionCall(name string, definition *function, sources ...*Expr) (*Expr, error) {
	words, isMatch := matchSignature(definition.signature, len(sources))
	if !isMatch {
		return nil, newArgumentCountError(name)
	}
	call := boundCall{binder: binder, name: name, sources: sources}
	var collated []*Expr
	for index, word := range words {
		call.args = append(call.args, convertArgument(sources[index], word))
		if word == "string" {
			collated = append(collated, sources[index])
		} else if word == "text" && binder.hasBinaryLiterals() && isJSONTextArgument(name, index) && sources[index].Type.IsBinaryString() {
			// MySQL refuses such a path or key. Otherwise JSON_SET(document, '$.a', 'text') would store base64.
			return nil, newBinaryJSONError()
		}
	}
	collation, err := binder.deriveCollation(collated)
	if err == nil && definition.comparesStrings && collation.coercibility == coercibilityNone {
		collation.collation, err = chooseComparisonCollation(collated)
	}
	if err != nil {
		return nil, err
	}
	call.collation = collation
	if definition.bind != nil {
		return definition.bind(&call)
	}
	return call.newNode(definition, definition.deriveType(&call)), nil
}

func (call *boundCall) newNode(definition *function, resultType Type) *Expr {
	resultType.Nullable = !definition.isNeverNull && (!definition.isTotal || hasNullable(call.args))
	return newNode(Expr{
		Op: OpCall, Name: call.name, Type: resultType, Args: call.args, Data: definition, ownStability: definition.stability,
		comparator: Comparator{domain: familyString, Collation: call.collation.collation}, compute: evaluateFunction,
	})
}

func convertArgument(argument *Expr, word string) *Expr {
	switch word {
	case "string", "text": // Only the former takes part in the collation.
		return toString(argument)
	case "integer":
		return toInteger(argument)
	case "double":
		return toDouble(argument)
	case "number":
		return toNumber(argument)
	case "exact":
		return toUnscaledNumber(argument)
	case "datetime":
		return toDatetime(argument)
	case "time":
		return toTime(argument)
	case "document":
		return toDocument(argument)
	case "json":
		return newConversion(argument, JSONType)
	case "any":
		return argument
	}
	panic("unknown word in a function signature: " + word)
}

func evaluateFunction(ctx *Context, node *Expr) table.Value {
	definition, start := node.Data.(*function), len(ctx.stack)
	defer ctx.popOperands(start)
	for _, argument := range node.Args {
		value := argument.EvaluateOperand(ctx)
		if value.IsNull() && !definition.acceptsNull {
			return null
		}
		if !ctx.pushOperand(value) {
			return null
		}
	}
	result := definition.compute(ctx, node, ctx.stack[start:])
	size := len(result.Text())
	if size > largeValueSize && (!ctx.checkResultSize(node.Name, size) || ctx.CheckCanceled()) {
		return null
	} else if ctx.stackSize > 2*size+largeValueSize {
		return result.Clone() // A substring would keep memory in use that no operator charges for.
	}
	return result
}

func returns(resultType Type) func(*boundCall) Type {
	return func(*boundCall) Type { return resultType }
}

func returnsString(length int) func(*boundCall) Type {
	return func(call *boundCall) Type { return call.collation.newStringType(length) }
}

// returnsText is returnsString for a function without string arguments, whose result remains text on a binary connection.
func returnsText(length int) func(*boundCall) Type {
	return func(call *boundCall) Type {
		if call.binder.hasBinaryLiterals() {
			return derivedCollation{DefaultCollation, CoercibilitySystem}.newStringType(length)
		}
		return call.collation.newStringType(length)
	}
}

func returnsFirstLength(call *boundCall) Type {
	return call.collation.newStringType(call.args[0].Type.CountCharacters())
}
