package engine

import (
	"context"
	"math"
	"strings"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/ledgerdb"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// sessionFunction is a scalar function that depends on the session or the node. A NULL argument gives NULL.
type sessionFunction struct {
	resultType scalar.Type
	// stability is scalar.Volatile for a function that waits or changes the session. Scan workers may call the others concurrently.
	stability scalar.Stability
	// needsLedger is set for a function that has no result on an export.
	needsLedger bool
	compute     func(execution *execution, arguments []table.Value) (table.Value, error)
}

type functionKey struct {
	name          string
	argumentCount int
}

var (
	nameType        = scalar.Type{Type: ledgerdb.NameType, Coercibility: scalar.CoercibilitySystem}
	optionalName    = nameType.WithNullable(true)
	documentType    = scalar.Type{Type: ledgerdb.TextType, Nullable: true}
	currentUser     = newProperty(nameType, func(session *Session) table.Value { return table.NewString(session.userName + "@%") })
	currentDatabase = newProperty(optionalName, func(session *Session) table.Value {
		if session.database == "" {
			return table.Value{}
		}
		return table.NewString(session.database)
	})
)

var sessionFunctions = map[functionKey]sessionFunction{
	{"current_user", 0}: currentUser, {"session_user", 0}: currentUser, {"system_user", 0}: currentUser, {"user", 0}: currentUser,
	{"current_role", 0}: newProperty(scalar.Type{Type: ledgerdb.TextType, Coercibility: scalar.CoercibilitySystem}, func(session *Session) table.Value {
		return table.NewString(session.formatActiveRoles())
	}),
	{"database", 0}: currentDatabase, {"schema", 0}: currentDatabase,

	{"version", 0}:        newProperty(nameType, func(*Session) table.Value { return table.NewString(ServerVersion) }),
	{"connection_id", 0}:  newProperty(scalar.UnsignedType, func(session *Session) table.Value { return table.NewUint(uint64(session.id)) }),
	{"found_rows", 0}:     newProperty(scalar.IntegerType, func(session *Session) table.Value { return table.NewInt(int64(session.foundRowCount)) }),
	{"row_count", 0}:      newProperty(scalar.IntegerType, func(session *Session) table.Value { return table.NewInt(session.affectedRowCount) }),
	{"last_insert_id", 0}: newProperty(scalar.UnsignedType, func(session *Session) table.Value { return table.NewUint(session.lastInsertID) }),
	{"last_insert_id", 1}: {resultType: scalar.UnsignedType, stability: scalar.Volatile, compute: assignLastInsertID},
	{"sleep", 1}:          {resultType: scalar.IntegerType, stability: scalar.Volatile, compute: sleepSeconds},

	{"ledger_height", 0}:   newProperty(scalar.IntegerType, func(session *Session) table.Value { return table.NewInt(int64(session.replies.getHeight())) }),
	{"ledger_is_stale", 0}: newProperty(scalar.IntegerType, func(session *Session) table.Value { return table.NewBool(session.statement.isStale) }),
	{"ledger_is_slow", 0}:  newProperty(scalar.IntegerType, func(session *Session) table.Value { return table.NewBool(session.engine.checkClients() != nil) }),
	{"current_party_id", 0}: {resultType: scalar.IntegerType, needsLedger: true, compute: func(execution *execution, _ []table.Value) (table.Value, error) {
		return table.NewInt(int64(execution.session.engine.node.Party())), nil
	}},
	{"last_receipt", 0}: {resultType: documentType, needsLedger: true, compute: func(execution *execution, _ []table.Value) (table.Value, error) {
		position, err := execution.session.waitForLastPosition()
		if err != nil {
			return table.Value{}, err
		}
		return execution.session.engine.readReceipt(position)
	}},
	{"ledger_receipt", 1}:  {resultType: documentType, needsLedger: true, compute: computeReceipt},
	{"ledger_digest", 1}:   {resultType: optionalName, needsLedger: true, compute: computeDigest},
	{"ledger_outcome", 1}:  {resultType: documentType, stability: scalar.Volatile, needsLedger: true, compute: computeOutcome},
	{"wait_for_height", 2}: {resultType: scalar.IntegerType, stability: scalar.Volatile, needsLedger: true, compute: waitForHeight},

	{"get_lock", 2}: newLockFunction(acquireLock), {"release_lock", 1}: newLockFunction(releaseLock),
	{"is_used_lock", 1}: newLockFunction(findLockHolder), {"is_free_lock", 1}: newLockFunction(isLockFree),
	{"release_all_locks", 0}: newLockFunction(releaseAllLocks),

	{"import_progress", 2}: newImportFunction(readImportProgress), {"set_import_progress", 4}: newImportFunction(setImportProgress),
}

func newProperty(resultType scalar.Type, getValue func(*Session) table.Value) sessionFunction {
	return sessionFunction{resultType: resultType, compute: func(execution *execution, _ []table.Value) (table.Value, error) {
		return getValue(execution.session), nil
	}}
}

// bindSessionFunction returns nil unless call names one of sessionFunctions.
func (planner *planner) bindSessionFunction(binder *scalar.Binder, call *ast.FuncExpr) (*scalar.Expr, error) {
	if name, value := parse.SplitAssignment(call); value != nil {
		return planner.bindAssignment(binder, name, value)
	}
	sources, isPlain := scalar.ListArguments(call.Exprs)
	isPlain = isPlain && call.Qualifier.IsEmpty() && !call.Distinct && call.Over == nil
	name := strings.ToLower(call.Name.String())
	key := functionKey{name, len(sources)}
	if description, isUnbatchable := unbatchableCalls[key]; isUnbatchable {
		planner.unbatchableCall = description
	}
	function, exists := sessionFunctions[key]
	if planner.session.isExport() && (function.needsLedger || name == "current_party") {
		return nil, ErrNoLedger
	} else if !exists || !isPlain {
		return nil, refuseSessionFunction(name)
	}
	if name == "ledger_height" {
		planner.recordSnapshotUse()
	}
	bound := scalar.Call{Name: name, Type: function.resultType, Stability: function.stability, Evaluate: function.evaluateCall}
	if key == (functionKey{"last_insert_id", 0}) {
		if calls := planner.recordInsertIDRead(); calls.hasAssignment && (calls.isAlwaysVolatile || calls.isOutsideCondition[call]) {
			bound.Stability = scalar.Volatile
		}
	}
	for _, source := range sources {
		argument, err := binder.Bind(source)
		if err != nil {
			return nil, err
		}
		bound.Args, bound.Type.Nullable = append(bound.Args, scalar.Convert(argument, scalar.TextType)), true
	}
	return scalar.NewCall(bound), nil
}

// refuseSessionFunction returns an error if name is that of a session function with other arguments.
func refuseSessionFunction(name string) error {
	for key := range sessionFunctions {
		if key.name == name {
			return sqlerror.NewError(sqlerror.CodeWrongArgumentCount, "Incorrect parameter count in the call to native function '%s'", name)
		}
	}
	return nil
}

// evaluateCall passes the arguments as text.
func (function sessionFunction) evaluateCall(ctx *scalar.Context, node *scalar.Expr) table.Value {
	arguments := make([]table.Value, len(node.Args))
	for index, operand := range node.Args {
		arguments[index] = operand.Evaluate(ctx)
		if arguments[index].IsNull() || ctx.Err() != nil {
			return table.Value{}
		}
	}
	if function.stability == scalar.Volatile && getExecution(ctx).skipSideEffect() {
		return table.Value{}
	}
	result, err := function.compute(getExecution(ctx), arguments)
	if err != nil {
		return ctx.Fail(err)
	}
	return result
}

func assignLastInsertID(execution *execution, arguments []table.Value) (table.Value, error) {
	id, err := scalar.UnsignedType.Parse(arguments[0].Text())
	if err != nil {
		return id, sqlerror.NewError(sqlerror.CodeWrongArguments, "The argument of LAST_INSERT_ID must be an integer that is not negative, not %v", arguments[0])
	}
	execution.session.lastInsertID, execution.assignedID, execution.hasAssignedID = id.Uint(), id.Uint(), true
	return id, nil
}

// startTimeout returns a context that ends with the statement or after a number of seconds.
func (execution *execution) startTimeout(text table.Value) (context.Context, context.CancelFunc, error) {
	seconds, err := scalar.DoubleType.Parse(text.Text())
	if err != nil || seconds.Float64() < 0 {
		return nil, nil, sqlerror.NewError(sqlerror.CodeWrongArguments, "The timeout must be a number of seconds, not %v", text)
	}
	ctx, cancel := context.WithTimeout(execution.scalar.Cancel, time.Duration(min(seconds.Float64(), math.MaxUint32)*float64(time.Second)))
	return ctx, cancel, nil
}

func sleepSeconds(execution *execution, arguments []table.Value) (table.Value, error) {
	execution.recordSideEffect()
	ctx, cancel, err := execution.startTimeout(arguments[0])
	if err != nil {
		return table.Value{}, err
	}
	defer cancel()
	<-ctx.Done()
	return table.NewInt(0), execution.scalar.Cancel.Err()
}
