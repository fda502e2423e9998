package expr

import (
	"fmt"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// An encoded expression is its format version and then its nodes in prefix order. A node is the operator
// byte; a value for OpConstant, a column ID for OpColumn and OpProposed, a slot, unit, source or
// collation byte for the operators that have one; the operand count if the operator is variadic; and the operands.
const (
	// MaxEncodedLength and MaxDepth limit what Decode accepts.
	MaxEncodedLength = 1 << 16
	MaxDepth         = 64
	// MaxLookupValues is the number of slots of OpLookup.
	MaxLookupValues = 256
)

// AppendEncoding appends the expression with each OpParameter replaced by its value.
func (node *Node) AppendEncoding(buffer []byte, parameters []table.Value) []byte {
	return node.appendNode(append(buffer, byte(node.GetFormatVersion())), parameters)
}

func (node *Node) appendNode(buffer []byte, parameters []table.Value) []byte {
	switch node.Operator {
	case OpParameter:
		return parameters[node.Slot].AppendEncoding(append(buffer, byte(OpConstant)))
	case OpConstant:
		return node.Value.AppendEncoding(append(buffer, byte(OpConstant)))
	case OpColumn, OpProposed:
		return canon.AppendUvarint(append(buffer, byte(node.Operator)), node.Column.ID)
	}
	buffer = append(buffer, byte(node.Operator))
	if node.Operator.hasCollation() {
		buffer = append(buffer, byte(node.Collation))
	} else if node.Operator.hasSlotByte() {
		buffer = append(buffer, byte(node.Slot))
	}
	if minCount, maxCount := node.Operator.getOperandRange(); minCount != maxCount {
		buffer = canon.AppendCount(buffer, len(node.Operands))
	}
	for index := range node.Operands {
		buffer = node.Operands[index].appendNode(buffer, parameters)
	}
	return buffer
}

// Decode decodes an untrusted expression over the columns of schema. Slots are ordinals, and string
// constants alias encoded. The error wraps canon.ErrMalformed.
func Decode(encoded []byte, schema *table.Schema) (*Node, error) {
	return new(Decoder).Decode(encoded, schema)
}

// Decoder decodes expressions without allocating in the steady state. The zero value is ready to use.
type Decoder struct {
	// Rules limits the accepted format versions.
	Rules format.Rules
	// isPolicy accepts the operators from OpLedgerTime on.
	isPolicy bool
	nodes    []Node
}

// Decode is like the function Decode, but its result is valid only until the next call.
func (decoder *Decoder) Decode(encoded []byte, schema *table.Schema) (*Node, error) {
	reader := canon.NewReader(encoded)
	if len(encoded) > MaxEncodedLength {
		reader.Failf("length %d exceeds %d bytes", len(encoded), MaxEncodedLength)
	}
	version := decoder.Rules.ReadVersion(&reader)
	decoder.nodes = decoder.nodes[:0]
	root := &decoder.allocateNodes(1)[0]
	decoder.readNode(&reader, schema, root, 1)
	if reader.Err() == nil {
		format.CheckLowestVersion(&reader, version, root.GetFormatVersion())
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode expression: %w", err)
	}
	return root, nil
}

// allocateNodes returns count nodes. When the array is full it starts a larger one at the same length:
// earlier nodes stay where they are, and the length keeps counting all nodes.
func (decoder *Decoder) allocateNodes(count int) []Node {
	start, end := len(decoder.nodes), len(decoder.nodes)+count
	if end > cap(decoder.nodes) {
		decoder.nodes = make([]Node, 2*end)
	}
	decoder.nodes = decoder.nodes[:end]
	return decoder.nodes[start:end:end]
}

func (decoder *Decoder) readNode(reader *canon.Reader, schema *table.Schema, node *Node, depth int) {
	*node = Node{Operator: Operator(reader.ReadUint8())}
	switch {
	case node.Operator < OpConstant || node.Operator >= OpParameter || node.Operator >= OpLedgerTime && !decoder.isPolicy:
		reader.Failf("unknown operator %d", node.Operator)
	case depth > MaxDepth:
		reader.Failf("nesting exceeds %d levels", MaxDepth)
	case node.Operator == OpConstant:
		node.Value = table.ReadValue(reader)
		if !isValidConstant(node.Value) {
			reader.Failf("decimal constant exceeds %d digits or scale %d", table.MaxDecimalPrecision, table.MaxDecimalScale)
		}
	case node.Operator == OpColumn || node.Operator == OpProposed:
		id := table.ReadColumnID(reader)
		node.Slot, node.Column = schema.GetOrdinal(id), schema.GetColumn(id)
		if node.Column == nil || !schema.IsPublicColumn(id) {
			reader.Failf("table %s has no public column with ID %d", schema.QualifiedName(), id)
		}
	case node.Operator.hasSlotByte():
		node.Slot = int(reader.ReadUint8())
		if node.Operator.hasUnit() && Unit(node.Slot) >= unitCount {
			reader.Failf("unknown time unit %d", node.Slot)
		}
	case node.Operator.hasCollation():
		node.Collation = table.ReadCollation(reader)
	}
	count := decoder.readOperandCount(reader, node.Operator)
	if count == 0 || reader.Err() != nil {
		return
	}
	node.Operands = decoder.allocateNodes(count)
	for index := range node.Operands {
		decoder.readNode(reader, schema, &node.Operands[index], depth+1)
	}
	if column := node.Operands[0].Column; node.Operator == OpMemberName && (column == nil || len(column.Type.Members) == 0) {
		reader.Failf("the operand of operator %d is not an ENUM or SET column", node.Operator)
	}
}

func (decoder *Decoder) readOperandCount(reader *canon.Reader, operator Operator) int {
	minCount, maxCount := operator.getOperandRange()
	if minCount == maxCount {
		return minCount
	}
	count := reader.ReadCount(2)
	// Nested counts can each fit the remaining input, so the total is checked as well: a node takes at least one byte.
	if count < minCount || operator == OpCase && count%2 == 0 || len(decoder.nodes)+count > reader.Offset()+reader.Remaining() {
		reader.Failf("operator %d cannot have %d operands", operator, count)
	}
	return count
}

func isValidConstant(value table.Value) bool {
	return value.Kind() != table.KindDecimal || IsWithinDecimalLimits(value)
}

// IsWithinDecimalLimits reports whether a decimal may be an operand: it must fit DECIMAL's widest precision and scale.
func IsWithinDecimalLimits(decimal table.Value) bool {
	return decimal.Scale() <= table.MaxDecimalScale && decimal.FitsPrecision(table.MaxDecimalPrecision)
}
