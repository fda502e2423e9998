package scalar

import "github.com/vinterhall/vinterdb/proof/table"

// nodeCache holds what nodes compute once per execution. Its first entries need no allocation.
type nodeCache struct {
	nodes    [4]*Expr
	entries  [4]cacheEntry
	overflow map[*Expr]*cacheEntry
}

type cacheEntry struct {
	isFilled bool
	value    table.Value
	// compiled is derived from the operands, such as a regular expression or a sorted list.
	compiled any
}

func (cache *nodeCache) clear() {
	if cache.nodes[0] != nil {
		*cache = nodeCache{}
	}
}

// getEntry adds an entry if the node has none.
func (cache *nodeCache) getEntry(node *Expr) *cacheEntry {
	for index, owner := range cache.nodes {
		switch owner {
		case node:
			return &cache.entries[index]
		case nil:
			cache.nodes[index] = node
			return &cache.entries[index]
		}
	}
	entry := cache.overflow[node]
	if entry == nil {
		if cache.overflow == nil {
			cache.overflow = map[*Expr]*cacheEntry{}
		}
		entry = new(cacheEntry)
		cache.overflow[node] = entry
	}
	return entry
}

func evaluateCached(ctx *Context, node *Expr) table.Value {
	entry := ctx.cache.getEntry(node)
	if !entry.isFilled {
		entry.value = node.compute(ctx, node)
		entry.isFilled = ctx.reserveMemory(len(entry.value.Text()))
	}
	return entry.value
}

// maxCopiedNodeCount is the size up to which an operand is evaluated repeatedly instead of shared.
const maxCopiedNodeCount = 8

// shareOperands calls build with nodes that it may use any number of times. Large and volatile operands
// are evaluated once, so that nesting takes neither exponential time nor exponential space.
func shareOperands(operands []*Expr, build func([]*Expr) (*Expr, error)) (*Expr, error) {
	var shared []*Expr
	references := mapOperands(operands, func(operand *Expr) *Expr {
		if operand.nodeCount <= maxCopiedNodeCount && (!operand.IsVolatile() && !operand.hasExternal || operand.IsRowIndependent()) {
			return operand
		}
		shared = append(shared, operand)
		return newNode(Expr{
			Op: OpShared, Name: getSubqueryName(operand), Type: operand.Type, Index: len(shared) - 1, guardScale: operand.guardScale, ownStability: PerRow,
			compute: func(ctx *Context, node *Expr) table.Value { return ctx.shared[node.Index] },
		})
	})
	body, err := build(references)
	if err != nil || len(shared) == 0 {
		return body, err
	}
	return newNode(Expr{Op: OpLet, Type: body.Type, Args: append(shared, body), guardScale: body.guardScale, compute: evaluateLet}), nil
}

func evaluateLet(ctx *Context, node *Expr) table.Value {
	start, last := len(ctx.stack), len(node.Args)-1
	defer ctx.popOperands(start)
	for _, operand := range node.Args[:last] {
		if !ctx.pushOperand(operand.EvaluateOperand(ctx)) {
			return null
		}
	}
	outer := ctx.shared
	ctx.shared = ctx.stack[start:]
	result := node.Args[last].EvaluateOperand(ctx)
	ctx.shared = outer
	return result
}
