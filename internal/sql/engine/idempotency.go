package engine

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/ledgerdb"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// idempotencyState lasts from SET idempotency_key to the end of the next transaction that runs a write statement.
type idempotencyState struct {
	key string
	// height precedes the moment at which the client sent the write. A LEDGER_OUTCOME that answered
	// not_committed above it prevents the commit.
	height proof.Height
	// nextHeight replaces height once the client has to wait for a reply. Until then the write may have been
	// sent together with the SET, any time after the connection's previous reply.
	nextHeight proof.Height
}

// repetitionState relates one attempt at a transaction to the earlier commit under its idempotency key.
type repetitionState struct {
	// position is that of the earlier commit, or 0 while none is known.
	position proof.Position
	// insertedRowCounts counts the rows proposed for each table with an AUTO_INCREMENT column.
	insertedRowCounts map[table.ID]int
	// lastGenerated is the row whose value LAST_INSERT_ID() returns.
	lastGenerated insertedRow
}

// insertedRow identifies a row by its index among a transaction's inserts into a table. The zero value is no row.
type insertedRow struct {
	schema *table.Schema
	index  int
}

// setIdempotencyKey sets the key of the next transaction that writes. An empty key removes it.
func (session *Session) setIdempotencyKey(key string) error {
	session.idempotency = idempotencyState{}
	if len(key) > proof.MaxIdempotencyKeyBytes {
		return sqlerror.NewError(sqlerror.CodeWrongValueForVariable, "The idempotency key has %d bytes; the limit is %d", len(key), proof.MaxIdempotencyKeyBytes)
	}
	if key == "" {
		return nil
	}
	_, err := session.beginRead()
	session.idempotency = idempotencyState{key: key, height: session.repliedHeight, nextHeight: session.engine.node.Store().Height()}
	return err
}

// updateIdempotencyKey runs at the end of every statement. text is the statement, and err its result.
func (session *Session) updateIdempotencyKey(text string, err error) {
	// A write that is rejected before it runs ends its key too, or the key would pass to an unrelated write.
	if err != nil && parse.IsWriteStatement(text) {
		if session.isInTransaction() {
			session.hasWriteStatement = true
		} else {
			session.idempotency = idempotencyState{}
		}
	}
	if (err != nil || session.conn.Status&wire.StatusMoreResults == 0) && !session.conn.HasBufferedInput() {
		session.repliedHeight, session.idempotency.height = session.engine.node.Store().Height(), session.idempotency.nextHeight
	}
}

// findRepeatedRequest returns the position at which the idempotency key committed, or 0.
func (session *Session) findRepeatedRequest() (_ proof.Position, err error) {
	if node := session.engine.node; session.repetition.position == 0 && session.idempotency.key != "" {
		session.repetition.position, _, err = catalog.LookUpIdempotencyKey(node.Store().Snapshot().GetData, node.Party(), []byte(session.idempotency.key))
	}
	return session.repetition.position, err
}

// reportRepeatedRequest gives the statement the result of the transaction at position.
func (session *Session) reportRepeatedRequest(position proof.Position) error {
	height, outcome, err := ledgerdb.ReadOutcome(session.engine.node, position)
	if err != nil {
		return err
	}
	session.last, session.repetition.position = lastTransaction{position: position}, position
	if err := session.engine.node.ConfirmCommit(session.Context(), height); err != nil {
		return newMissingReceiptError(position, err)
	}
	if err := session.waitForJob(position); err != nil {
		return err
	}
	session.statement.commit = Commit{Position: position, Height: height, AffectedRows: outcome.AffectedRows, IsRepeated: true}
	session.addWarning("Note", sqlerror.NewError(sqlerror.CodeUnknown, "The idempotency key already committed at position %d; nothing was written again", position))
	return session.restoreGeneratedID()
}

// recordInsertedRows must see the rows of an INSERT before the NULLs in their AUTO_INCREMENT column, at ordinal, are replaced.
func (session *Session) recordInsertedRows(schema *table.Schema, ordinal int, rows [][]table.Value) {
	if session.idempotency.key == "" || ordinal < 0 {
		return
	}
	repetition := &session.repetition
	if repetition.insertedRowCounts == nil {
		repetition.insertedRowCounts = map[table.ID]int{}
	}
	index := slices.IndexFunc(rows, func(values []table.Value) bool { return values[ordinal].IsNull() })
	if index >= 0 && !session.statement.hasGeneratedID {
		session.statement.hasGeneratedID = true
		repetition.lastGenerated = insertedRow{schema: schema, index: repetition.insertedRowCounts[schema.ID] + index}
	}
	repetition.insertedRowCounts[schema.ID] += len(rows)
}

// restoreGeneratedID makes a repetition report the value that the earlier commit generated. Its own belongs to no row.
func (session *Session) restoreGeneratedID() error {
	if session.repetition.lastGenerated.schema == nil {
		return nil
	}
	position, err := session.findRepeatedRequest()
	if err == nil && position != 0 {
		session.statement.hasRestoredID = true
		session.statement.restoredID, err = readGeneratedID(session.engine.node, position, session.repetition.lastGenerated)
	}
	return err
}

// readGeneratedID returns the AUTO_INCREMENT value of a row that the transaction at position inserted, or 0 if it inserted no such row.
func readGeneratedID(node Node, position proof.Position, row insertedRow) (uint64, error) {
	height, err := node.Ledger().FindHeightByPosition(position)
	if err != nil {
		return 0, err
	}
	batch, err := node.Ledger().ReadBatch(height)
	if err != nil {
		return 0, err
	}
	submissionIndex, transactionIndex, _ := batch.LocateTransaction(position)
	body, err := txbody.Decode(batch.Submissions[submissionIndex].Transactions[transactionIndex].Body)
	if err != nil {
		return 0, err
	}
	committed, err := node.Store().SnapshotAt(height)
	if err != nil {
		return 0, err
	}
	schema := committed.Catalog().FindSchema(row.schema.Database, row.schema.Name)
	tableIndex := slices.IndexFunc(body.Tables, func(access txbody.TableAccess) bool { return schema != nil && access.ID == schema.ID })
	if tableIndex < 0 {
		return 0, nil
	}
	inserts := slices.DeleteFunc(body.Tables[tableIndex].Writes, func(write txbody.Write) bool { return write.Kind.HasKey() })
	ordinal := slices.IndexFunc(schema.Columns, func(column table.Column) bool { return column.AutoIncrement })
	if row.index >= len(inserts) || ordinal < 0 {
		return 0, nil
	}
	values := make([]table.Value, len(schema.Columns))
	if err := schema.DecodeRow(values, inserts[row.index].Row); err != nil {
		return 0, err
	}
	// An upsert may have updated another row instead.
	if data, err := committed.GetData(schema.ID, schema.AppendPrimaryKey(nil, values)); data == nil {
		return 0, err
	}
	return values[ordinal].Uint(), nil
}
