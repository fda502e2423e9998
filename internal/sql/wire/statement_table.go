package wire

import "math"

// slotBits is the width of the part of a statement ID that selects a slot. It covers MaxPreparedStatements.
const slotBits = 14

// statementTable holds a connection's prepared statements in one array, so that finding one costs a single
// cache miss. An ID is the slot's index plus one, below a count of the slot's earlier statements. The ID of
// a closed statement therefore stays invalid when its slot is reused.
type statementTable struct {
	slots       []preparedStatement
	freeIndexes []uint16
}

func (table *statementTable) countStatements() int { return len(table.slots) - len(table.freeIndexes) }

// addStatement stores statement and returns its ID.
func (table *statementTable) addStatement(statement preparedStatement) uint32 {
	if last := len(table.freeIndexes) - 1; last >= 0 {
		slot := &table.slots[table.freeIndexes[last]]
		// Some drivers read an ID as a signed integer.
		statement.id = (slot.id + 1<<slotBits) & math.MaxInt32
		*slot, table.freeIndexes = statement, table.freeIndexes[:last]
	} else {
		statement.id = uint32(len(table.slots)) + 1
		table.slots = append(table.slots, statement)
	}
	return statement.id
}

func getSlotIndex(id uint32) uint32 { return (id - 1) % (1 << slotBits) }

// findStatement returns nil for an unknown id. The result is valid until the next addStatement.
func (table *statementTable) findStatement(id uint32) *preparedStatement {
	if index := int(getSlotIndex(id)); index < len(table.slots) && table.slots[index].id == id && table.slots[index].Statement != nil {
		return &table.slots[index]
	}
	return nil
}

func (table *statementTable) removeStatement(statement *preparedStatement) {
	*statement = preparedStatement{id: statement.id}
	table.freeIndexes = append(table.freeIndexes, uint16(getSlotIndex(statement.id)))
}

// removeAllStatements keeps the slots, so that no earlier ID names a later statement.
func (table *statementTable) removeAllStatements() {
	for index := range table.slots {
		if slot := &table.slots[index]; slot.Statement != nil {
			table.removeStatement(slot)
		}
	}
}
