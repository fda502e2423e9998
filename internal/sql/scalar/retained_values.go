package scalar

import "github.com/vinterhall/vinterdb/proof/table"

// minRetainedSize is the size from which RetainValue counts a value. The number of expressions bounds the smaller ones.
const minRetainedSize = 512

// retainedValues estimates the memory of the current rows and keys by the largest value of each source.
type retainedValues struct {
	maxSizes  map[any]int
	totalSize int
}

// RetainValue accounts for a value that stays in use until the next one from source, which is a pointer. The total beyond
// MaxResultSize is charged to the statement. It returns NULL if that fails.
func (ctx *Context) RetainValue(source any, value table.Value) table.Value {
	retained, size := &ctx.retained, len(value.Text())
	if size < minRetainedSize || size <= retained.maxSizes[source] {
		return value
	}
	growth := size - retained.maxSizes[source]
	if !ctx.reserveMemory(min(growth, retained.totalSize+growth-MaxResultSize)) {
		return null
	} else if retained.maxSizes == nil {
		retained.maxSizes = map[any]int{}
	}
	retained.maxSizes[source], retained.totalSize = size, retained.totalSize+growth
	return value
}

// EvaluateRetained is Evaluate for one of the values of a row or key, which are in memory together. It does nothing after an error.
func (node *Expr) EvaluateRetained(ctx *Context) table.Value {
	if ctx.err != nil {
		return null
	}
	return ctx.RetainValue(node, node.Evaluate(ctx))
}
