package replay

import (
	"errors"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/confidential"
	"github.com/vinterhall/vinterdb/proof/table"
)

// cellChecker has what the checks of one transaction's cells share.
type cellChecker struct {
	attachments []proof.Attachment
	// isAttached marks the attachments that a cell has named. It is empty until the first one.
	isAttached []bool
	// currentSet, unless 0, is the last set whose keys the transaction has found current.
	currentSet proof.Position
	cache      readerCache

	readers []policy.Reader
	encoded []byte
}

func (checker *cellChecker) beginTransaction(transaction *proof.Transaction) {
	checker.attachments, checker.isAttached = transaction.Attachments, checker.isAttached[:0]
	checker.currentSet = 0
}

// cellWrite describes the cell of one rule before and after a write.
type cellWrite struct {
	oldValue, newValue table.Value
	// oldCell and newCell are zero for NULL.
	oldCell, newCell table.Cell
}

func (write *cellWrite) isAssigned() bool { return write.oldValue != write.newValue }

// decodeCells aborts if the new cell is malformed. oldRow may be nil.
func decodeCells(change *rowChange, rule *table.ConfidentialRule, oldRow []byte) (write cellWrite, err error) {
	if write.oldValue, err = change.schema.DecodeCellValue(oldRow, rule); err == nil && !write.oldValue.IsNull() {
		write.oldCell, err = table.DecodeCell(write.oldValue)
	}
	if err == nil {
		write.newValue, err = change.schema.DecodeCellValue(change.newRow, rule)
	}
	if err == nil && (!write.newValue.IsNull() || write.isAssigned() || change.oldRow == nil) {
		if write.newCell, err = table.DecodeCell(write.newValue); err != nil {
			return write, newCellAbort(change)
		}
	}
	return write, err
}

func newCellAbort(change *rowChange) error {
	return newAbort(proof.OutcomeMalformed, "cell").withRow(change.schema.ID, change.key)
}

// checkConfidentialChange is the end of computeChange for a table with confidential columns.
func (executor *executor) checkConfidentialChange(change *rowChange) error {
	if change.newRow == nil {
		return executor.checkPolicy(change)
	}
	for index := range change.schema.Policy.ConfidentialRules {
		if err := executor.resolveCell(change, &change.schema.Policy.ConfidentialRules[index]); err != nil {
			return err
		}
	}
	if err := executor.checkPolicy(change); err != nil {
		return err
	}
	replacedRow, byteCount := change.oldRow, len(change.newRow)
	if replacedRow == nil {
		if deletion := executor.changes.findChange(change.schema.ID, change.key); deletion != nil {
			replacedRow = deletion.oldRow
		}
	}
	for index := range change.schema.Policy.ConfidentialRules {
		rule := &change.schema.Policy.ConfidentialRules[index]
		write, err := decodeCells(change, rule, replacedRow)
		if err == nil && !rule.IsPublic && !executor.isPredicting { // The origin has just chosen the set.
			err = executor.checkReaders(change, rule, &write)
		}
		if err != nil {
			return err
		}
		byteCount += int(write.newCell.Length)
	}
	if byteCount > executor.membership.Limits.MaxRowBytes {
		return newLimitAbort("max_row_bytes").withRow(change.schema.ID, change.key)
	}
	return nil
}

// workPerCell is part of the format.
const workPerCell = 128

// resolveCell checks that an assigned cell names a payload of this transaction or keeps that of the row, and gives it the stored form.
// So nobody can put another row's payload into a row.
func (executor *executor) resolveCell(change *rowChange, rule *table.ConfidentialRule) error {
	if err := executor.chargeWork(workPerCell + workPerColumn*len(change.schema.Columns)); err != nil {
		return err
	}
	write, err := decodeCells(change, rule, change.oldRow)
	if err != nil || !write.isAssigned() {
		return err
	}
	change.columns |= rule.GetColumnSet()
	cell, checker := &write.newCell, &executor.cells
	ownID := table.PayloadID{Position: uint64(executor.position), Index: cell.Index}
	switch {
	case rule.IsPublic && cell.ReaderSet != 0:
		return newCellAbort(change)
	case cell.Position != 0 && cell.PayloadReference == write.oldCell.PayloadReference:
		return nil
	case cell.Position == 0 && ownID == write.oldCell.PayloadID:
		cell.PayloadReference = write.oldCell.PayloadReference
	case cell.Position == 0 && checker.takeAttachment(cell.Index):
		attachment := &checker.attachments[cell.Index]
		cell.PayloadReference = table.PayloadReference{
			PayloadID: ownID, Author: executor.party.ID, LastColumn: rule.GetLastColumn(), Length: attachment.Length, Hash: attachment.Hash,
		}
	default:
		return newCellAbort(change)
	}
	checker.encoded = cell.AppendEncoding(checker.encoded[:0])
	executor.deltaBuffer = table.AppendField(executor.deltaBuffer[:0], rule.CellColumn, table.NewBytes(checker.encoded))
	if executor.rowBuffer, err = change.schema.AppendMergedRow(executor.rowBuffer[:0], change.newRow, executor.deltaBuffer); err != nil {
		return err
	}
	change.newRow = executor.retained.copyBytes(executor.rowBuffer)
	return executor.chargeWork(len(change.newRow))
}

// takeAttachment reports whether index is that of a payload which no other cell has named.
func (checker *cellChecker) takeAttachment(index uint32) bool {
	if len(checker.isAttached) == 0 {
		checker.isAttached = append(checker.isAttached, make([]bool, len(checker.attachments))...)
	}
	if uint64(index) >= uint64(len(checker.attachments)) || checker.attachments[index].Kind != proof.AttachmentPayload || checker.isAttached[index] {
		return false
	}
	checker.isAttached[index] = true
	return true
}

func (executor *executor) decodeReaderChange(change *rowChange, rule *table.ConfidentialRule) (policy.ReaderChange, error) {
	schema, columns := change.schema, table.NewColumnSet(rule.Readers.Columns...)
	readers := policy.ReaderChange{Schema: schema, Rule: rule, NewValues: resizeValues(&executor.updated, schema)}
	err := schema.DecodeColumns(readers.NewValues, change.newRow, columns)
	if change.oldRow != nil {
		readers.OldValues = resizeValues(&executor.current, schema)
		err = errors.Join(err, schema.DecodeColumns(readers.OldValues, change.oldRow, columns))
	}
	return readers, err
}

// checkReaders aborts unless the writer could read the old value, and exactly the row's readers get the new one.
func (executor *executor) checkReaders(change *rowChange, rule *table.ConfidentialRule, write *cellWrite) error {
	readerChange, err := executor.decodeReaderChange(change, rule)
	if err != nil || !write.isAssigned() && !readerChange.HasChangedColumn() {
		return err
	}
	checker := &executor.cells
	var oldMembers []confidential.SetMember
	if !write.oldValue.IsNull() {
		oldSet, err := executor.getReaderSet(proof.Position(write.oldCell.ReaderSet))
		if err != nil {
			return err
		} else if oldMembers = oldSet.Members; oldSet.FindMember(executor.party.ID) == nil {
			return newPolicyAbort(change.schema, change.key, DetailNotReader)
		}
	}
	if err := executor.chargeWork(workPerColumn * (len(rule.Readers.Parties) + len(rule.Readers.Columns)*len(executor.membership.Parties))); err != nil {
		return err
	}
	readers, invalid := readerChange.ListReaders(checker.readers, executor.membership, oldMembers)
	if checker.readers = readers; invalid != nil {
		return newAbort(proof.OutcomeInvalidValue, invalid.Name).withRow(change.schema.ID, change.key)
	} else if write.isAssigned() {
		return executor.checkReaderSet(change, proof.Position(write.newCell.ReaderSet), readers)
	} else if !write.oldValue.IsNull() && !hasExactlyReaders(oldMembers, readers) {
		return newPolicyAbort(change.schema, change.key, DetailReaders)
	}
	return nil
}

func hasExactlyReaders(members []confidential.SetMember, readers []policy.Reader) bool {
	return slices.EqualFunc(members, readers, func(member confidential.SetMember, reader policy.Reader) bool { return member.Party == reader.Party })
}

func (executor *executor) checkReaderSet(change *rowChange, id proof.Position, readers []policy.Reader) error {
	set, err := executor.getReaderSet(id)
	if err != nil {
		return err
	} else if set.Creator != executor.party.ID {
		return newPolicyAbort(change.schema, change.key, DetailReaderSet)
	} else if !hasExactlyReaders(set.Members, readers) {
		return newPolicyAbort(change.schema, change.key, DetailReaders)
	}
	for index := 0; index < len(set.Members) && executor.cells.currentSet != id; index++ {
		if newest, err := executor.getNewestReaderKey(set.Members[index].Party); err != nil {
			return err
		} else if !newest.IsCurrent(set.Members[index].KeyNumber, executor.header.Timestamp) {
			return newAbort(proof.OutcomeConflict, DetailReaderKey).withRow(change.schema.ID, change.key)
		}
	}
	executor.cells.currentSet = id
	return nil
}
