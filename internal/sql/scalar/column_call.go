package scalar

// NewColumnCall returns a call that decodes the value in the slot of column, which becomes its first operand. It has the
// type and the Index of column, and compares as a column does.
func NewColumnCall(column *Expr, call Call) *Expr {
	call.Type, call.Args = column.Type, append([]*Expr{column}, call.Args...)
	node := NewCall(call)
	node.Index, node.isColumnCall = column.Index, true
	return node
}

// IsColumn reports whether the node is an OpColumn or comes from NewColumnCall.
func (node *Expr) IsColumn() bool { return node.Op == OpColumn || node.isColumnCall }

// WithColumnType returns a node that satisfies IsColumn with another type.
func (node *Expr) WithColumnType(columnType Type) *Expr {
	if !node.isColumnCall {
		return NewColumn(node.Index, columnType)
	}
	retyped := *node
	retyped.Type = columnType
	return &retyped
}
