package tradeledger

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// connectionsPerNode gives the network 10,000 connections, each of which numbers its own references.
const connectionsPerNode = 84

var parentsByColumn = map[string]table.ID{
	"buyer_id": Accounts, "seller_id": Accounts, "product_id": Prices, "ask_id": Asks, "offer_id": Offers, "contract_id": Contracts, "shipment_id": Shipments,
}

// addConstraints returns a schema with the keys and policies of `vinterdb bench --constraints`.
func addConstraints(plain *table.Schema) (*table.Schema, error) {
	schema := plain.Clone()
	for _, column := range plain.Columns {
		if parent, isReference := parentsByColumn[column.Name]; isReference {
			columns := []table.ColumnID{column.ID}
			schema.ForeignKeys = append(schema.ForeignKeys,
				table.ForeignKey{Name: schema.Name + "_" + column.Name, Columns: columns, ParentTable: parent, ParentColumns: []table.ColumnID{1}})
			if !slices.ContainsFunc(schema.Indexes, func(index table.Index) bool { return index.Columns[0] == column.ID }) {
				schema.AddIndex(table.Index{Name: "by_" + column.Name, Columns: columns})
			}
		}
	}
	if schema.ID >= Asks {
		schema.AddColumn(table.Column{Name: "reference", Type: newText(32)})
		schema.AddIndex(table.Index{Name: "by_reference", Columns: []table.ColumnID{schema.LastColumnID}, Unique: true})
	}
	if err := schema.Finalize(); err != nil {
		return nil, err
	}
	restricted := schema.Clone()
	restricted.Policy = buildPolicy(schema)
	return restricted, restricted.Finalize()
}

// buildPolicy returns checks of the benchmark's size. The generator does not track a row's status, so any old one passes.
func buildPolicy(schema *table.Schema) (policy table.Policy) {
	inputs := schema.BuildPolicyInputs()
	getInput := func(name string) expr.Node {
		return expr.NewColumn(inputs, slices.IndexFunc(inputs.Columns, func(column table.Column) bool { return column.Name == name }))
	}
	keepColumn := func(name string) expr.Node {
		return expr.NewOperation(expr.OpEqual, getInput(table.NewInputPrefix+name), getInput(table.OldInputPrefix+name))
	}
	requireAll := func(conditions ...expr.Node) expr.Node { return expr.NewOperation(expr.OpAnd, conditions...) }
	changeStatus := func(status string) expr.Node {
		return requireAll(expr.NewOperation(expr.OpNotEqual, getInput(table.OldInputPrefix+"status"), expr.NewConstant(table.NewString("withdrawn"))),
			expr.NewOperation(expr.OpEqual, getInput(table.NewInputPrefix+"status"), expr.NewConstant(table.NewString(status))))
	}
	setCheck := func(kind table.WriteKind, condition expr.Node) {
		policy.Checks[kind] = table.PolicyCheck{Expression: string(condition.AppendEncoding(nil, nil)), IsPrinted: true}
	}
	switch schema.ID {
	case Accounts:
		setCheck(table.WriteUpdate, requireAll(keepColumn("party"), keepColumn("name")))
	case Prices:
		hasStock := expr.NewOperation(expr.OpGreaterOrEqual, getInput(table.NewInputPrefix+"quantity"), expr.NewConstant(table.NewInt(0)))
		setCheck(table.WriteUpdate, requireAll(keepColumn("product"), hasStock))
	case Asks:
		setCheck(table.WriteInsert, expr.NewOperation(expr.OpEqual, getInput(table.NewInputPrefix+"party"), getInput(table.PartyInputName)))
		setCheck(table.WriteUpdate, requireAll(keepColumn("party"), keepColumn("quantity"), changeStatus("contracted")))
	case Offers:
		policy.OwnerColumn = schema.Columns[schema.FindOrdinal("party")].ID
	case Contracts:
		setCheck(table.WriteUpdate,
			requireAll(keepColumn("quantity"), keepColumn("amount"), expr.NewOperation(expr.OpOr, changeStatus("shipped"), changeStatus("settled"))))
	default:
		policy.AppendOnly = true
	}
	return policy
}

// drawReference is unique, because RowCount includes the row.
func (generator *Generator) drawReference() table.Value {
	connection := int(generator.origin.node.ID)*connectionsPerNode + generator.random.IntN(connectionsPerNode)
	text := append(appendDigits(append(generator.valueBytes[:0], '1'), uint64(connection), 16, 12), '-')
	generator.valueBytes = appendDigits(text, generator.RowCount, 10, 8)
	return table.NewBytes(generator.valueBytes)
}

// appendDigits appends at least minCount digits. Package fmt would take a fifth of the time to generate a row.
func appendDigits(buffer []byte, number, base uint64, minCount int) []byte {
	start := len(buffer)
	for ; number > 0 || len(buffer)-start < minCount; number /= base {
		buffer = append(buffer, "0123456789ABCDEF"[number%base])
	}
	slices.Reverse(buffer[start:])
	return buffer
}

// drawIdempotencyKey returns nil in a ledger without constraints.
func (generator *Generator) drawIdempotencyKey() []byte {
	if !generator.hasConstraints {
		return nil
	}
	// A client generates its key before the first statement, on a clock with some error.
	const maxKeyAge = 200 * time.Millisecond
	var entropy [12]byte
	binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(entropy[:0], generator.random.Uint64()), generator.random.Uint32())
	return []byte(proof.GenerateExpiringKey(generator.now.Add(-time.Duration(generator.random.Int64N(int64(maxKeyAge)))), entropy))
}
