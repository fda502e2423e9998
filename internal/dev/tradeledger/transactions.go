package tradeledger

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// stage is the step that a trade waits for.
type stage int

const (
	openAsk stage = iota
	signedContract
	shippedContract
	shipmentInTransit
	stageCount

	noStage = stageCount
)

const (
	poolCapacity       = 20_000
	uniformAccessShare = 0.05
	// raceShare of the reads of an ask or contract pick one that another party has just changed.
	raceShare = 0.01
)

type rowID struct {
	table table.ID
	key   int64
}

type rowReference struct {
	rowID
	version proof.VersionIndex
}

type recentBatch struct {
	time   proof.Timestamp
	writes []recentWrite
}

type recentWrite struct {
	rowReference
	next stage
}

// beginBatch advances the clock, and the snapshot to the newest batch that is snapshotLag old.
func (generator *Generator) beginBatch(elapsed time.Duration) {
	generator.now = generator.now.Add(elapsed)
	for len(generator.recentBatches) > 0 && generator.recentBatches[0].time.Add(snapshotLag) <= generator.now {
		generator.snapshotHeight++
		for _, write := range generator.recentBatches[0].writes {
			generator.publishWrite(write)
		}
		generator.recentBatches = generator.recentBatches[1:]
	}
	generator.recentBatches = append(generator.recentBatches, recentBatch{time: generator.now})
}

func (generator *Generator) publishWrite(write recentWrite) {
	if generator.recentWrites[write.rowID] == generator.snapshotHeight {
		delete(generator.recentWrites, write.rowID)
	}
	switch {
	case write.table == Accounts || write.table == Prices:
		generator.getTable(write.table).versions[write.key] = write.version
	case write.next == noStage:
	case len(generator.pools[write.next]) < poolCapacity:
		generator.pools[write.next] = append(generator.pools[write.next], write.rowReference)
	default:
		generator.pools[write.next][generator.random.IntN(poolCapacity)] = write.rowReference
	}
}

func (generator *Generator) recordWrite(row rowReference, next stage) {
	current := &generator.recentBatches[len(generator.recentBatches)-1]
	current.writes = append(current.writes, recentWrite{row, next})
	generator.recentWrites[row.rowID] = generator.lastHeader.Height + 1
}

// buildTrade builds one transaction, with the shares of `vinterdb bench`.
func (generator *Generator) buildTrade() {
	switch permille := generator.random.IntN(1000); {
	case permille < 100:
		generator.recordWrite(generator.insertNewRow(Asks, 0), openAsk)
	case permille < 300:
		if ask, isCurrent := generator.readRow(Asks, openAsk, false); isCurrent {
			generator.insertNewRow(Offers, ask.key)
		}
	case permille < 370:
		if ask, isCurrent := generator.readRow(Asks, openAsk, true); isCurrent {
			generator.addRead(rowID{Offers, 2 * generator.random.Int64N(tradesPerBatch)}, 0)
			generator.updateColumn(ask, "status", table.NewString("contracted"), noStage)
			generator.recordWrite(generator.insertNewRow(Contracts, generator.drawContractAsk(ask.key)), signedContract)
		}
	case permille < 437:
		if contract, isCurrent := generator.readRow(Contracts, signedContract, true); isCurrent {
			generator.updateColumn(contract, "status", table.NewString("shipped"), shippedContract)
			generator.recordWrite(generator.insertNewRow(Shipments, contract.key), shipmentInTransit)
		}
	case permille < 500:
		if contract, isCurrent := generator.readRow(Contracts, shippedContract, true); isCurrent {
			amount := generator.values.drawAmount()
			generator.updateColumn(contract, "status", table.NewString("settled"), noStage)
			generator.updateRelative(generator.drawHotRow(Accounts), expr.OpSubtract, amount)
			generator.updateRelative(generator.drawHotRow(Accounts), expr.OpAdd, amount)
		}
	case permille < 850:
		generator.insertNewRow(ShipmentEvents, generator.drawRow(Shipments, shipmentInTransit, false).key)
	case permille < 900:
		generator.updateColumn(generator.drawHotRow(Prices), "unit_price", generator.values.drawAmount(), noStage)
	case permille < 950:
		generator.updateRelative(generator.drawHotRow(Prices), expr.OpAdd, table.NewInt(1+generator.random.Int64N(20)))
	default:
		generator.updateRelative(generator.drawHotRow(Prices), expr.OpSubtract, table.NewInt(1+generator.random.Int64N(20)))
	}
}

// drawRow returns a recent row that waits in a stage or, at times, any loaded one.
func (generator *Generator) drawRow(id table.ID, waiting stage, leavesStage bool) rowReference {
	pool := generator.pools[waiting]
	if len(pool) == 0 || generator.random.Float64() < uniformAccessShare {
		return generator.getLoadedRow(id, generator.random.Int64N(generator.tradeCount))
	}
	index := generator.random.IntN(len(pool))
	row := pool[index]
	if leavesStage {
		pool[index], generator.pools[waiting] = pool[len(pool)-1], pool[:len(pool)-1]
	}
	return row
}

func (generator *Generator) drawHotRow(id table.ID) rowReference {
	key := generator.values.drawSkewedKey(id, generator.now)
	return rowReference{rowID{id, key}, generator.getTable(id).versions[key]}
}

// readRow adds the read of a row. If that has changed since the snapshot, the transaction will abort, and
// the caller adds no writes.
func (generator *Generator) readRow(id table.ID, waiting stage, leavesStage bool) (row rowReference, isCurrent bool) {
	row = generator.drawRow(id, waiting, leavesStage)
	if writes := generator.recentBatches[0].writes; generator.random.Float64() < raceShare {
		if index := slices.IndexFunc(writes, func(write recentWrite) bool { return write.table == id }); index >= 0 {
			row = writes[index].rowReference
		}
	}
	var hint txbody.Hint
	if generator.hasConstraints { // An origin sends hints with the reads of parent tables.
		hint = txbody.NewHint(row.version)
	}
	generator.addRead(row.rowID, hint)
	if generator.recentWrites[row.rowID] != 0 {
		generator.AbortCount++
		return row, false
	}
	return row, true
}

func (generator *Generator) getAccess(id table.ID) *txbody.TableAccess {
	tables := &generator.body.Tables
	index := slices.IndexFunc(*tables, func(access txbody.TableAccess) bool { return access.ID == id })
	if index < 0 {
		index, *tables = len(*tables), append(*tables, txbody.TableAccess{ID: id, SchemaVersion: 1, Writes: generator.spareWrites[id-Accounts]})
	}
	return &(*tables)[index]
}

func (generator *Generator) encodeKey(row rowID) []byte {
	return generator.getTable(row.table).schema.AppendPrimaryKey(nil, []table.Value{table.NewInt(row.key)})
}

func (generator *Generator) addRead(row rowID, hint txbody.Hint) {
	access, columnCount := generator.getAccess(row.table), len(generator.getTable(row.table).schema.Columns)
	access.Reads = append(access.Reads, txbody.Read{Key: generator.encodeKey(row), Columns: 1<<columnCount - 1, Hint: hint})
}

// addWrite returns the version that write creates. Consecutive writes of one key share a version.
func (generator *Generator) addWrite(row rowID, write txbody.Write) rowReference {
	access, written := generator.getAccess(row.table), generator.getTable(row.table)
	if count := len(access.Writes); count == 0 || write.Key == nil || !slices.Equal(access.Writes[count-1].Key, write.Key) {
		written.versionCount++
	}
	access.Writes = append(access.Writes, write)
	return rowReference{row, written.versionCount - 1}
}

func (generator *Generator) insertNewRow(id table.ID, parentKey int64) rowReference {
	generator.origin.lastRowID++
	return generator.insertRow(id, generator.origin.lastRowID, parentKey)
}

func (generator *Generator) insertRow(id table.ID, key, parentKey int64) rowReference {
	generator.RowCount++
	row, start := generator.rowBytes, len(generator.rowBytes)
	for ordinal := range generator.getTable(id).schema.Columns {
		column := &generator.getTable(id).schema.Columns[ordinal]
		row = table.AppendField(row, column.ID, generator.drawValue(rowID{id, key}, column.Name, parentKey))
	}
	generator.rowBytes = row
	return generator.addWrite(rowID{id, key}, txbody.Write{Kind: txbody.Insert, Row: row[start:]})
}

func (generator *Generator) updateColumn(row rowReference, columnName string, value table.Value, next stage) {
	schema := generator.getTable(row.table).schema
	delta := table.AppendField(nil, schema.Columns[schema.FindOrdinal(columnName)].ID, value)
	write := txbody.Write{Kind: txbody.Update, Key: generator.encodeKey(row.rowID), Hint: txbody.NewHint(row.version), Row: delta}
	generator.recordWrite(generator.addWrite(row.rowID, write), next)
}

// updateRelative changes an account's balance or a product's stock. A subtraction is guarded.
func (generator *Generator) updateRelative(row rowReference, operator expr.Operator, amount table.Value) {
	schema := generator.getTable(row.table).schema
	column := expr.NewColumn(schema, len(schema.Columns)-1)
	result := expr.NewOperation(operator, column, expr.NewConstant(amount))
	write := txbody.Write{
		Kind: txbody.DeferredUpdate, Key: generator.encodeKey(row.rowID), Hint: txbody.NewHint(row.version),
		Assignments: []txbody.Assignment{{Column: column.Column.ID, Expression: result.AppendEncoding(nil, nil)}},
	}
	if operator == expr.OpSubtract {
		guard := expr.NewOperation(expr.OpGreaterOrEqual, column, expr.NewConstant(amount))
		write.Condition = guard.AppendEncoding(nil, nil)
	}
	generator.recordWrite(generator.addWrite(row.rowID, write), noStage)
}
