package engine

import (
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

// maxUserVariableSize limits the user variables of a session together, in bytes.
const maxUserVariableSize = 2 * MaxPacketSize

// namedObjects holds a session's user variables and the statements of PREPARE, and charges them to the node's pool.
type namedObjects struct {
	variables                   map[string]userVariable
	statements                  map[string]*preparedStatement
	variableSize, statementSize int
	// memory covers both sizes. It shrinks only between statements, so that an assignment that was validated cannot fail.
	memory *memorybudget.Reservation
}

func (objects *namedObjects) reserveMemory(size int) error {
	if !objects.memory.GrowTo(int64(size)) {
		return sqlerror.NewError(sqlerror.CodeQueryMemoryExceeded,
			"The user variables and named prepared statements of all sessions need more than the node's limit of %d bytes", objects.memory.Pool.Limit)
	}
	return nil
}

func (objects *namedObjects) releaseUnusedMemory() {
	objects.memory.ShrinkTo(int64(objects.variableSize + objects.statementSize))
}

func (objects *namedObjects) removeAll() {
	objects.memory.Release()
	*objects = namedObjects{memory: objects.memory}
}

// copyVariables returns objects that have the same sizes and reservation, but only the variables with the folded names.
func (objects *namedObjects) copyVariables(names []string) namedObjects {
	copied := namedObjects{variables: map[string]userVariable{}, variableSize: objects.variableSize, statementSize: objects.statementSize, memory: objects.memory}
	for _, name := range names {
		if stored, exists := objects.variables[name]; exists {
			copied.variables[name] = stored
		}
	}
	return copied
}

// setVariable takes a folded name.
func (objects *namedObjects) setVariable(name string, stored userVariable) error {
	const entrySize = 160
	size := objects.variableSize + len(stored.value.Text())
	if previous, exists := objects.variables[name]; exists {
		size -= len(previous.value.Text())
	} else {
		size += entrySize + len(name)
	}
	if size > maxUserVariableSize {
		return sqlerror.NewError(sqlerror.CodeQueryMemoryExceeded, "The user variables of a session can hold at most %d bytes", maxUserVariableSize)
	} else if err := objects.reserveMemory(size + objects.statementSize); err != nil {
		return err
	} else if objects.variables == nil {
		objects.variables = map[string]userVariable{}
	}
	objects.variables[name], objects.variableSize = stored, size
	return nil
}

func (objects *namedObjects) findStatement(name string) (*preparedStatement, error) {
	if prepared := objects.statements[strings.ToLower(name)]; prepared != nil {
		return prepared, nil
	}
	return nil, sqlerror.NewError(sqlerror.CodeUnknownStatement, "Unknown prepared statement handler (%s)", name)
}

// addStatement calls prepare if a text of textSize bytes fits. No statement may have that name.
func (objects *namedObjects) addStatement(name string, textSize int, prepare func() (*preparedStatement, error)) error {
	name = strings.ToLower(name)
	size := objects.statementSize + len(name) + textSize
	if err := wire.CheckPreparedLimits(len(objects.statements)+1, size); err != nil {
		return err
	} else if err := objects.reserveMemory(objects.variableSize + size); err != nil {
		return err
	}
	prepared, err := prepare()
	if err != nil {
		return err
	} else if objects.statements == nil {
		objects.statements = map[string]*preparedStatement{}
	}
	objects.statements[name], objects.statementSize = prepared, size
	return nil
}

func (objects *namedObjects) dropStatement(name string) {
	name = strings.ToLower(name)
	if prepared := objects.statements[name]; prepared != nil {
		objects.statementSize -= len(name) + len(prepared.text)
		delete(objects.statements, name)
	}
}
