package txn

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/confidential"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ownPayload is a payload that the transaction attaches, if its write is still buffered.
type ownPayload struct {
	keyring.Opened
	attachment proof.Attachment
	write      *bufferedWrite
}

// ListAttachments returns CommitRequest.Attachments. It must be called before ReleaseMemory.
func (transaction *Transaction) ListAttachments() []proof.Attachment {
	transaction.dropUnbufferedPayloads()
	if len(transaction.payloads) == 0 {
		return nil
	}
	attachments := make([]proof.Attachment, len(transaction.payloads))
	for index := range attachments {
		attachments[index] = transaction.payloads[index].attachment
		if transaction.isPayloadReplaced(index) {
			attachments[index] = replacedAttachment
		}
	}
	return attachments
}

// replacedAttachment stands for a payload that a later write of its transaction has replaced. No version refers to it, so no request could erase it.
var replacedAttachment = proof.NewAttachment(proof.AttachmentPayload, []byte{0})

func (transaction *Transaction) isPayloadReplaced(index int) bool {
	write := transaction.payloads[index].write
	schema, last := write.table.schema, write.row.lastWrite
	if last == write || last.data == nil {
		return last != write
	}
	return !slices.ContainsFunc(schema.Policy.ConfidentialRules, func(rule table.ConfidentialRule) bool {
		cell, hasCell, err := decodeRowCell(schema, &rule, last.data)
		return err != nil || hasCell && cell.PayloadID == table.PayloadID{Index: uint32(index)}
	})
}

func (transaction *Transaction) countAttachmentBytes() (byteCount int) {
	transaction.dropUnbufferedPayloads()
	for index := range transaction.payloads {
		byteCount += transaction.payloads[index].countBytes()
	}
	return byteCount
}

func (own *ownPayload) countBytes() int {
	return int(own.attachment.Length) + proof.AttachmentOverheadBytes
}

// dropUnbufferedPayloads removes the payloads of undone and failed writes. It runs before each write that adds one, so those are the last.
func (transaction *Transaction) dropUnbufferedPayloads() {
	for count := len(transaction.payloads); count > 0; count-- {
		if write := transaction.payloads[count-1].write; write.sequence < len(transaction.writes) && transaction.writes[write.sequence] == write {
			return
		}
		transaction.payloads = slices.Delete(transaction.payloads, count-1, count)
	}
}

// sealInsert returns a copy of values with a new cell for each rule.
func (transaction *Transaction) sealInsert(write *bufferedWrite, values []table.Value) ([]table.Value, error) {
	schema, sealed := write.table.schema, slices.Clone(values)
	transaction.dropUnbufferedPayloads()
	if err := transaction.OpenRow(schema, sealed, table.AllColumns); err != nil {
		return nil, err
	}
	for index := range schema.Policy.ConfidentialRules {
		change := policy.ReaderChange{Schema: schema, Rule: &schema.Policy.ConfidentialRules[index], NewValues: sealed}
		var replaced table.Cell
		if write.data == nil && write.row.base != nil {
			var err error
			if replaced, _, err = decodeRowCell(schema, change.Rule, write.row.base); err != nil {
				return nil, err
			}
			transaction.recordBaseRead(write.table, write.row, change.Rule.GetColumnSet())
		}
		if err := transaction.writeCell(write, &change, &replaced, nil); err != nil {
			return nil, err
		}
	}
	return sealed, nil
}

func decodeRowCell(schema *table.Schema, rule *table.ConfidentialRule, row []byte) (cell table.Cell, hasCell bool, _ error) {
	value, err := schema.DecodeCellValue(row, rule)
	if err != nil || value.IsNull() {
		return cell, false, err
	}
	cell, err = table.DecodeCell(value)
	return cell, true, err
}

// writeCell sets the cell in change.NewValues. If keptKey is not nil, it wraps that key of oldCell again, and otherwise attaches a payload.
func (transaction *Transaction) writeCell(write *bufferedWrite, change *policy.ReaderChange, oldCell *table.Cell, keptKey *confidential.PayloadKey) error {
	if transaction.keyring == nil {
		return keyring.ErrWriterNotReader
	}
	set, err := transaction.keyring.ChooseSet(transaction.snapshot.GetContext(), change, proof.Position(oldCell.ReaderSet))
	if err != nil {
		return err
	}
	cell := table.Cell{PayloadReference: oldCell.PayloadReference, ReaderSet: uint64(set.ID)}
	if keptKey == nil {
		own := ownPayload{write: write}
		own.Plaintext = confidential.AppendPlaintext(make([]byte, 0, initialScratchBytes), change.Schema, change.Rule, change.NewValues)
		own.attachment, own.Key = transaction.keyring.Encrypt(own.Plaintext)
		cell.PayloadReference = table.PayloadReference{PayloadID: table.PayloadID{Index: uint32(len(transaction.payloads))}}
		transaction.payloads, write.payloadBytes, keptKey = append(transaction.payloads, own), write.payloadBytes+own.countBytes(), &own.Key
	}
	cell.WrappedKey, transaction.sharesKeys = set.WrapKey(*keptKey), transaction.sharesKeys || set.IsShared
	const typicalCellBytes = 48
	change.NewValues[change.Schema.GetOrdinal(change.Rule.CellColumn)] = table.NewBytes(cell.AppendEncoding(make([]byte, 0, typicalCellBytes)))
	return nil
}

// sealUpdate returns the whole new row with its cells, and the columns that the delta must have.
func (transaction *Transaction) sealUpdate(write *bufferedWrite, values []table.Value, assigned table.ColumnSet) ([]table.Value, table.ColumnSet, error) {
	schema := write.table.schema
	transaction.dropUnbufferedPayloads()
	rows := make([]table.Value, 2*len(schema.Columns))
	oldValues, newValues := rows[:len(schema.Columns)], rows[len(schema.Columns):]
	if err := schema.DecodeRow(oldValues, write.data); err != nil {
		return nil, 0, err
	}
	for ordinal := range schema.Columns {
		newValues[ordinal] = oldValues[ordinal]
		if id := schema.Columns[ordinal].ID; assigned.MayContain(id) && !schema.IsCellColumn(id) {
			newValues[ordinal] = values[ordinal]
		}
	}
	columns := assigned
	for index := range schema.Policy.ConfidentialRules {
		rule := &schema.Policy.ConfidentialRules[index]
		inputs, cellOrdinal := rule.GetColumnSet()|table.NewColumnSet(rule.Readers.Columns...), schema.GetOrdinal(rule.CellColumn)
		if !assigned.Intersects(inputs) {
			continue
		}
		transaction.recordRead(write.table, write.row, write.previous, inputs)
		if err := transaction.updateCell(write, &policy.ReaderChange{Schema: schema, Rule: rule, OldValues: oldValues, NewValues: newValues}); err != nil {
			return nil, 0, err
		}
		if newValues[cellOrdinal] != oldValues[cellOrdinal] {
			columns |= rule.GetColumnSet()
		} else if schema.HasExactColumnSets() {
			columns &^= rule.GetColumnSet()
		}
	}
	if !schema.HasExactColumnSets() {
		transaction.recordRead(write.table, write.row, write.previous, columns)
	}
	return newValues, columns, nil
}

// updateCell keeps, rewraps or replaces the cell of one rule.
func (transaction *Transaction) updateCell(write *bufferedWrite, change *policy.ReaderChange) error {
	schema, rule := change.Schema, change.Rule
	plaintextCount := 0
	for _, id := range rule.Columns {
		if ordinal := schema.GetOrdinal(id); !change.NewValues[ordinal].IsSealed() {
			plaintextCount++
		} else if change.NewValues[ordinal] != change.OldValues[ordinal] {
			return fmt.Errorf("column %q of table %s is assigned a sealed value of another row", schema.Columns[ordinal].Name, schema.QualifiedName())
		}
	}
	oldCell, hasCell, err := decodeRowCell(schema, rule, write.data)
	if err != nil {
		return err
	} else if !hasCell {
		return transaction.updateMissingCell(write, change)
	}
	opened, isRepaired, err := transaction.decryptOrRepairCell(schema, rule, write.row, &oldCell)
	isChanged := plaintextCount > 0
	if !isChanged && !isRepaired && !change.HasChangedColumn() {
		return nil
	}
	if err == nil && isChanged {
		if isChanged, err = mergePlaintext(change, oldCell.LastColumn, opened.Plaintext); err != nil {
			err = &keyring.UnreadableError{Reason: keyring.Invalid, Author: oldCell.Author}
		} else if !isChanged {
			transaction.addKeptPayload(&oldCell, &opened)
		}
	}
	unreadable, isUnreadable := errors.AsType[*keyring.UnreadableError](err)
	switch {
	case isUnreadable && unreadable.Reason == keyring.NotReader:
		return keyring.ErrWriterNotReader
	case isUnreadable && unreadable.Reason != keyring.NotFetched && plaintextCount == len(rule.Columns), err == nil && isChanged:
		return transaction.writeCell(write, change, &oldCell, nil)
	case err == nil && (isRepaired || change.HasChangedColumn()):
		return transaction.writeCell(write, change, &oldCell, &opened.Key)
	}
	return err
}

// mergePlaintext replaces the sealed new values of the rule by those of the old plaintext, and reports whether the row needs another payload.
func mergePlaintext(change *policy.ReaderChange, lastColumn table.ColumnID, plaintext []byte) (isChanged bool, _ error) {
	oldValues := make([]table.Value, len(change.Schema.Columns))
	if err := confidential.DecodePlaintext(oldValues, change.Schema, change.Rule, lastColumn, plaintext); err != nil {
		return true, err
	}
	for _, id := range change.Rule.Columns {
		ordinal := change.Schema.GetOrdinal(id)
		if change.NewValues[ordinal].IsSealed() {
			change.NewValues[ordinal] = oldValues[ordinal]
		}
		isChanged = isChanged || change.NewValues[ordinal] != oldValues[ordinal]
	}
	return isChanged || confidential.HasDroppedColumn(change.Rule, plaintext), nil
}

// updateMissingCell is updateCell for a row that predates the rule, and so has public fill values.
func (transaction *Transaction) updateMissingCell(write *bufferedWrite, change *policy.ReaderChange) error {
	if slices.ContainsFunc(change.Rule.Columns, func(id table.ColumnID) bool {
		ordinal := change.Schema.GetOrdinal(id)
		return change.NewValues[ordinal] != change.OldValues[ordinal]
	}) {
		return transaction.writeCell(write, change, new(table.Cell), nil)
	} else if transaction.keyring == nil {
		return nil
	}
	_, err := transaction.keyring.ListReaders(transaction.snapshot.GetContext(), nil, change, 0)
	return err
}

// measureStoredRow returns what replay counts toward Limits.MaxRowBytes for the new row of write, or slightly more.
func (transaction *Transaction) measureStoredRow(write *bufferedWrite) int {
	const maxReferenceBytes = 56 // Replay adds these to a cell that names a payload of this transaction.
	schema, byteCount := write.table.schema, len(write.data)
	for index := range schema.Policy.ConfidentialRules {
		if cell, hasCell, err := decodeRowCell(schema, &schema.Policy.ConfidentialRules[index], write.data); hasCell && err == nil && cell.Position == 0 {
			byteCount += maxReferenceBytes + int(transaction.payloads[cell.Index].attachment.Length)
		} else {
			byteCount += int(cell.Length)
		}
	}
	return byteCount
}

// canDeferConfidential reports whether replay can run operation on an existing row without a cell from the origin.
func canDeferConfidential(schema *table.Schema, operation *Operation) bool {
	return !slices.ContainsFunc(schema.Policy.ConfidentialRules, func(rule table.ConfidentialRule) bool {
		return operation.inputColumns.Intersects(rule.GetColumnSet()) || operation.assignedColumns.Intersects(table.NewColumnSet(rule.Readers.Columns...))
	})
}
