package engine

import (
	"cmp"

	"github.com/vinterhall/vinterdb/internal/sql/variable"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (session *Session) getVariable(definition *variable.Definition, isGlobal bool) table.Value {
	switch name := definition.Name; {
	case name == variable.ReadOnly || name == variable.SuperReadOnly:
		return table.NewBool(session.engine.isReadOnly)
	case isGlobal:
	case name == variable.AsOf:
		return session.getPastHeight()
	case name == variable.IdempotencyKey:
		return table.NewString(session.requests.idempotency.key)
	case name == variable.LastInsertID || name == variable.Identity:
		return table.NewUint(session.lastInsertID)
	case name == variable.WarningCount:
		return table.NewUint(uint64(len(session.previousWarnings)))
	default:
		return session.Get(name)
	}
	return definition.Default
}

// ListVariables implements introspect.Session.
func (execution *execution) ListVariables(isGlobal bool) map[string]string {
	values := map[string]string{}
	for _, definition := range variable.ListDefinitions() {
		values[definition.Name] = definition.FormatValue(execution.session.getVariable(definition, isGlobal))
	}
	return values
}

// setVariable assigns a system variable, and acts on those that belong to the transaction.
func (session *Session) setVariable(name string, value table.Value) error {
	definition, err := variable.LookUp(name)
	if err != nil {
		return err
	} else if definition.Name == variable.AsOf {
		return session.selectPastState(value)
	}
	converted, err := definition.ConvertValue(value)
	switch {
	case definition.Name == variable.IdempotencyKey:
		if err != nil {
			converted = table.Value{} // A failed SET must not leave the previous key in force.
		}
		setErr := session.requests.setIdempotencyKey(converted.Text())
		return cmp.Or(err, setErr)
	case err != nil:
	case definition.Name == variable.Autocommit && converted.Int() == 1 && !session.IsAutocommit:
		err = session.commitImplicitly()
	case definition.Name == variable.TransactionReadOnly && !session.isInTransaction():
		session.accessMode = ""
	}
	if err != nil {
		return err
	}
	defer session.ConfigureConnection(session.conn)
	return session.Set(definition.Name, value)
}
