package execute

import (
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (executor *executor) buildVirtualScan(node *plan.VirtualScan, emit func() error) func() error {
	emitRow := func(row []table.Value) error {
		if err := executor.countRow(); err != nil {
			return err
		}
		copy(executor.ctx.Row[node.FirstSlot:][:len(node.Table.Columns)], row)
		return emit()
	}
	isRead := make([]bool, len(node.Table.Columns))
	for _, slot := range executor.program.liveSlots[node] {
		isRead[slot-node.FirstSlot] = true
	}
	return func() error {
		request, isSatisfiable := executor.evaluateRequest(node)
		if err := executor.ctx.Err(); err != nil || !isSatisfiable {
			return err
		}
		request.IsRead = isRead
		return node.Table.Scan(&executor.ctx, request, emitRow)
	}
}

func (executor *executor) evaluateRequest(node *plan.VirtualScan) (request plan.VirtualRequest, isSatisfiable bool) {
	isSatisfiable = true
	// A value that the column cannot hold exactly restricts nothing. The conditions are evaluated again anyway.
	evaluateBound := func(ordinal int, bound *scalar.Expr) table.Value {
		if bound == nil {
			return table.Value{}
		}
		columnType := &node.Table.Columns[ordinal].Type
		value, _, isExact := scalar.FindKeyBounds(columnType, bound.Evaluate(&executor.ctx))
		isSatisfiable = isSatisfiable && !value.IsNull()
		var err error
		if value.IsExactNumber() {
			value, err = columnType.Convert(value)
		}
		if !isExact || err != nil {
			return table.Value{}
		}
		return value
	}
	request = plan.VirtualRequest{
		Ordinal: node.Ordinal, Lower: evaluateBound(node.Ordinal, node.Lower), Upper: evaluateBound(node.Ordinal, node.Upper),
		IsOrdered: node.IsOrdered, IsReverse: node.IsReverse, Equalities: make([]table.Value, len(node.Table.Columns)),
	}
	for ordinal, equality := range node.Equalities {
		request.Equalities[ordinal] = evaluateBound(ordinal, equality)
	}
	for _, argument := range node.Arguments {
		request.Arguments = append(request.Arguments, argument.EvaluateRetained(&executor.ctx))
		request.ArgumentTypes = append(request.ArgumentTypes, &argument.Type)
	}
	return request, isSatisfiable
}
