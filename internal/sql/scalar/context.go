package scalar

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/priority"
	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// MaxResultSize limits the bytes of a computed string or JSON document.
	MaxResultSize = 16 << 20
	// maxOperandSize limits the bytes of all operands that one evaluation holds at a time.
	maxOperandSize = 4 * MaxResultSize
	// largeValueSize is the size from which work on a value justifies a check for cancellation.
	largeValueSize = 4 << 10
)

// Statement holds what one execution of a statement provides to its expressions. Every field is optional.
type Statement struct {
	// Cancel ends long evaluations with its cause.
	Cancel context.Context
	// Job gives long evaluations their turns. It needs Cancel.
	Job  *priority.Job
	Now  time.Time
	Zone *time.Location
	// IsStrict turns warnings into errors, as in a statement that writes.
	IsStrict             bool
	Party                string
	GroupConcatMaxLength int
	// HidesInvalidValues is the variable ledger_hide_invalid_values.
	HidesInvalidValues bool
	// Random supplies RAND, UUID and RANDOM_BYTES. The default is crypto/rand.
	Random     io.Reader
	AddWarning func(code sqlerror.Code, message string)
	// Reserve charges memory that stays in use until the statement ends.
	Reserve func(size int) error
	// Session is for the nodes of NewCall.
	Session any
}

// Context is the state of evaluation in one goroutine. Call Reset before each execution.
type Context struct {
	Row        []table.Value
	Parameters []Parameter
	*Statement
	// Executor is for the nodes of NewCall.
	Executor any

	err error
	// stack holds the arguments of the calls in progress, and stackSize counts their bytes.
	stack     []table.Value
	stackSize int
	// shared holds the operands of the innermost OpLet.
	shared    []table.Value
	cache     nodeCache
	stepCount uint
	task      priority.Task
	keyBuffer []byte
	retained  retainedValues
}

// Reset starts an execution. It keeps Row and Executor.
func (ctx *Context) Reset(statement *Statement, parameters []Parameter) {
	ctx.Statement, ctx.Parameters, ctx.err = statement, parameters, nil
	ctx.popOperands(0)
	ctx.cache.clear()
	ctx.retained, ctx.task = retainedValues{}, priority.Task{}
}

// Err returns the first error since Reset.
func (ctx *Context) Err() error { return ctx.err }

// Fail records err unless an error is already recorded, and returns NULL.
func (ctx *Context) Fail(err error) table.Value {
	if ctx.err == nil {
		ctx.err = err
	}
	return null
}

// Warn raises a warning, which is an error in a strict statement, and returns NULL.
func (ctx *Context) Warn(code sqlerror.Code, format string, arguments ...any) table.Value {
	if ctx.IsStrict {
		return ctx.Fail(sqlerror.NewError(code, format, arguments...))
	}
	if ctx.AddWarning != nil {
		ctx.AddWarning(code, fmt.Sprintf(format, arguments...))
	}
	return null
}

// CheckCanceled records a cancellation as the error, and reports whether there is any error. In a long evaluation
// it first yields the processor to work of higher priority.
func (ctx *Context) CheckCanceled() bool {
	if ctx.err == nil && ctx.Job != nil {
		ctx.Job.YieldIfDue(ctx.Cancel, &ctx.task)
	}
	if ctx.err == nil && ctx.Cancel != nil && ctx.Cancel.Err() != nil {
		ctx.err = context.Cause(ctx.Cancel)
	}
	return ctx.err != nil
}

// countStep counts a short step of a long loop, and reports whether the loop may continue.
func (ctx *Context) countStep() bool {
	const stepsPerCheck = 1 << 12
	ctx.stepCount++
	return ctx.stepCount%stepsPerCheck != 0 || !ctx.CheckCanceled()
}

// reserveMemory reports whether the statement may keep size more bytes.
func (ctx *Context) reserveMemory(size int) bool {
	if ctx.Reserve != nil && size > 0 {
		ctx.Fail(ctx.Reserve(size))
	}
	return ctx.err == nil
}

// checkResultSize reports whether a function may return size bytes.
func (ctx *Context) checkResultSize(name string, size int) bool {
	if size > MaxResultSize {
		ctx.Fail(sqlerror.NewError(sqlerror.CodeResultTooLarge, "Result of %s() is larger than max_allowed_packet (%d)", name, MaxResultSize))
	}
	return ctx.err == nil
}

// pushOperand keeps value on the stack, and reports whether evaluation may continue.
func (ctx *Context) pushOperand(value table.Value) bool {
	ctx.stack, ctx.stackSize = append(ctx.stack, value), ctx.stackSize+len(value.Text())
	if ctx.stackSize > maxOperandSize {
		ctx.Fail(sqlerror.NewError(sqlerror.CodeResultTooLarge, "The operands of an expression are larger than %d bytes", maxOperandSize))
	} else if ctx.stackSize > largeValueSize {
		ctx.CheckCanceled()
	}
	return ctx.err == nil
}

// popOperands shortens the stack to length values.
func (ctx *Context) popOperands(length int) {
	for index := length; index < len(ctx.stack); index++ {
		ctx.stackSize -= len(ctx.stack[index].Text())
		ctx.stack[index] = null
	}
	ctx.stack = ctx.stack[:length]
}

// evaluateHolding evaluates an operand while the caller holds the value of an earlier one.
func (ctx *Context) evaluateHolding(held table.Value, operand *Expr) table.Value {
	if len(held.Text()) <= largeValueSize {
		return operand.EvaluateOperand(ctx)
	}
	value, length := null, len(ctx.stack)
	if ctx.pushOperand(held) {
		value = operand.EvaluateOperand(ctx)
	}
	ctx.popOperands(length)
	return value
}

// getLocalTime returns the statement's time in its zone.
func (ctx *Context) getLocalTime() int64 { return temporal.ToLocal(ctx.Now.UnixMicro(), ctx.Zone) }

// LoadTimeZone returns the zone for a value of the variable time_zone.
func LoadTimeZone(name string) (*time.Location, error) {
	zone, isKnown := temporal.LoadZone(name)
	if !isKnown {
		return nil, sqlerror.NewError(sqlerror.CodeUnknownTimeZone, "Unknown or incorrect time zone: '%.64s'", name)
	}
	return zone, nil
}
