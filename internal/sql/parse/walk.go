package parse

import (
	"errors"
	"reflect"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// ErrSkipChildren, from Visitor.Enter, makes a walk continue after the node, without a call of Leave.
var ErrSkipChildren = errors.New("skip the children of the node")

// Visitor receives the nodes of a syntax tree. Either function may be nil.
type Visitor struct {
	// Enter is called before a node's children. An error ends the walk.
	Enter func(node ast.SQLNode) error
	// Leave is called after them, and returns the node or its replacement. Only a
	// node in a field of interface type, such as ast.Expr, can be replaced.
	Leave func(node ast.SQLNode) ast.SQLNode
}

// Walk visits the tree at *root. It uses reflection because the library's own
// traversal skips several clauses and cannot replace nodes.
func Walk[T ast.SQLNode](root *T, visitor Visitor) error {
	return visitor.walkValue(reflect.ValueOf(root).Elem())
}

var authInformationType = reflect.TypeFor[ast.AuthInformation]()

func (visitor Visitor) walkValue(value reflect.Value) error {
	switch value.Kind() {
	case reflect.Interface, reflect.Pointer:
		if value.IsNil() {
			return nil
		}
		return visitor.walkReference(value)
	case reflect.Slice:
		if value.Type().Elem().Kind() == reflect.Uint8 {
			return nil
		}
		for index := range value.Len() {
			if err := visitor.walkValue(value.Index(index)); err != nil {
				return err
			}
		}
	case reflect.Struct:
		if value.Type() == authInformationType {
			return nil
		}
		for index := range value.NumField() {
			if field := value.Field(index); field.CanInterface() {
				if err := visitor.walkValue(field); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (visitor Visitor) walkReference(value reflect.Value) error {
	node, isNode := value.Interface().(ast.SQLNode)
	if isNode && visitor.Enter != nil {
		if err := visitor.Enter(node); errors.Is(err, ErrSkipChildren) {
			return nil
		} else if err != nil {
			return err
		}
	}
	if _, isLiteral := node.(*ast.SQLVal); !isLiteral {
		if err := visitor.walkValue(reflect.Indirect(value.Elem())); err != nil {
			return err
		}
	}
	if isNode && visitor.Leave != nil {
		if replacement := visitor.Leave(node); value.Kind() == reflect.Interface && value.CanSet() {
			value.Set(reflect.ValueOf(replacement))
		}
	}
	return nil
}

// StripParentheses returns the expression inside all enclosing parentheses.
func StripParentheses(source ast.Expr) ast.Expr {
	for {
		parenthesized, isParenthesized := source.(*ast.ParenExpr)
		if !isParenthesized {
			return source
		}
		source = parenthesized.Expr
	}
}
