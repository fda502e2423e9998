package execute

import (
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// subqueryOperator reruns its subquery only if a value that the result depends on has changed.
type subqueryOperator struct {
	*executor
	*plan.Subquery
	isVolatile bool
	cache      *rowCache
	runInput   func() error
	stop       stopSignal
	key        []byte
}

// EvaluateSubquery implements plan.SubqueryEvaluator.
func (executor *executor) EvaluateSubquery(reference plan.SubqueryReference, arguments []*scalar.Expr) table.Value {
	ctx, operator := &executor.ctx, executor.subqueries[reference.Subquery]
	if operator == nil {
		operator = executor.newSubquery(reference.Subquery, plan.ListSlots(arguments[len(reference.OperandSlots):]))
		executor.subqueries[reference.Subquery] = operator
	}
	for index, slot := range reference.OperandSlots {
		ctx.Row[slot] = arguments[index].EvaluateRetained(ctx)
	}
	if operator.isVolatile {
		operator.cache.invalidate()
	}
	if ctx.Err() != nil {
		return table.Value{}
	}
	switch err := operator.cache.ensureFilled(ctx.Row, operator.fillCache); {
	case err != nil:
		return ctx.Fail(err)
	case operator.HashKeys != nil:
		return operator.lookUpOperands()
	case operator.Kind != plan.SubqueryScalar:
		return operator.cache.result
	case operator.cache.rows.count == 0:
		return table.Value{}
	default:
		return operator.cache.rows.getRow(0)[reference.ColumnIndex]
	}
}

func (executor *executor) newSubquery(subquery *plan.Subquery, outerSlots []int) *subqueryOperator {
	if subquery.HashKeys == nil {
		outerSlots = append(outerSlots, subquery.OperandSlots...)
	}
	operator := &subqueryOperator{
		executor: executor, Subquery: subquery, isVolatile: plan.IsVolatile(subquery.Input),
		cache: executor.getCache(subquery, outerSlots, plan.ListSlots(subquery.Columns), subquery.HashKeys != nil && len(subquery.Columns) == 1),
	}
	operator.runInput = executor.buildPipeline(subquery.Input, operator.consumeRow)
	return operator
}

func (operator *subqueryOperator) fillCache() error {
	operator.cache.result = table.NewBool(false)
	return operator.stop.ignore(operator.runInput())
}

func (operator *subqueryOperator) consumeRow() error {
	cache := operator.cache
	switch {
	case operator.HashKeys != nil:
		return operator.storeCandidate()
	case operator.Kind == plan.SubqueryScalar && cache.rows.count > 0:
		return sqlerror.NewError(sqlerror.CodeSubqueryReturnsManyRows, "Subquery returns more than 1 row")
	case operator.Kind == plan.SubqueryScalar:
		return cache.rows.appendRow(operator.ctx.Row)
	case operator.Kind == plan.SubqueryAny:
		if truth := operator.Test.Evaluate(&operator.ctx); truth.IsNull() {
			cache.result = truth
			return operator.ctx.Err()
		} else if truth.Int() == 0 {
			return operator.ctx.Err()
		}
	}
	cache.result = table.NewBool(true)
	return &operator.stop
}

// storeCandidate stores the key of a row of IN. The row itself is needed only for comparisons that involve a NULL.
func (operator *subqueryOperator) storeCandidate() error {
	cache := operator.cache
	key, hasNull := operator.appendHashKey(operator.key[:0], operator.HashKeys, false)
	operator.key = truncateSlice(key, 1)
	if hasNull {
		key = operator.appendKey(append(key[:0], 0), operator.Columns) // No key without a NULL starts with 0.
	}
	if cache.spilled != nil && !hasNull {
		return cache.spilled.AddRecord(key, nil)
	} else if _, isNew, err := cache.keys.addKey(key); err != nil || !isNew {
		return err
	} else if cache.rows.account.mustSpill && !hasNull && cache.spilled == nil {
		return operator.spillKeys()
	} else if hasNull {
		cache.nullRows = append(cache.nullRows, int32(cache.rows.count))
	} else if len(operator.Columns) == 1 && cache.rows.count > 0 {
		return nil
	}
	return cache.rows.appendRow(operator.ctx.Row)
}

// spillKeys is for IN on one column, which needs only the current row and one with a NULL.
func (operator *subqueryOperator) spillKeys() error {
	cache, hasNull := operator.cache, len(operator.cache.nullRows) > 0
	err := operator.spillCache(cache, func() (err error) {
		for index := 0; index < len(cache.keys.ends) && err == nil; index++ {
			err = cache.spilled.AddRecord(cache.keys.getKey(index), nil)
		}
		return err
	})
	if err == nil {
		err = cache.rows.appendRow(operator.ctx.Row)
	}
	if err == nil && hasNull {
		cache.nullRows, err = []int32{1}, cache.rows.appendRow(make([]table.Value, len(operator.ctx.Row)))
	}
	return err
}

// hasKey is false after an error, which is in operator.ctx.
func (operator *subqueryOperator) hasKey(key []byte) (isFound bool) {
	if operator.cache.spilled == nil {
		return operator.cache.keys.findKey(key) >= 0
	}
	operator.ctx.Fail(operator.stop.ignore(operator.visitSpilled(operator.cache, key, func([]byte) error {
		isFound = true
		return &operator.stop
	})))
	return isFound
}

// lookUpOperands returns the value of IN for the stored rows.
func (operator *subqueryOperator) lookUpOperands() table.Value {
	cache := operator.cache
	key, hasNull := operator.appendHashKey(operator.key[:0], operator.HashKeys, true)
	operator.key = truncateSlice(key, 1)
	candidateCount := len(cache.nullRows)
	if hasNull {
		candidateCount = cache.rows.count
	} else if operator.hasKey(key) {
		return table.NewBool(true)
	}
	for index := 0; index < candidateCount; index++ {
		if operator.countRow() != nil {
			break
		}
		rowIndex := index
		if !hasNull {
			rowIndex = int(cache.nullRows[index])
		}
		operator.loadSlots(cache.rows.slots, cache.rows.getRow(rowIndex))
		if operator.Test.Evaluate(&operator.ctx).IsNull() {
			return table.Value{}
		}
	}
	return table.NewBool(false)
}
