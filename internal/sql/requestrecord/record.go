// Package requestrecord encodes what a client asked and was told in a transaction with an idempotency key, so that
// any node of its party can answer a repetition. docs/reference/transaction-format.md specifies the bytes.
package requestrecord

import (
	"crypto/sha256"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// Fingerprint identifies a write statement with its arguments.
type Fingerprint [8]byte

// Record lists the write statements of a transaction in the order of their execution.
type Record struct {
	// IsAutocommit says that the count of a deferred statement is the one in the transaction's outcome.
	IsAutocommit bool
	// User is the name of the account that ran the transaction.
	User       string
	Statements []Statement
	// IsMasked is set by ToggleMask. The salts of KeptPayloads then follow those of the transaction's own.
	IsMasked     bool
	KeptPayloads []payload.Reference
}

// Statement is a write statement and its reply.
type Statement struct {
	Fingerprint Fingerprint
	// ErrorCode is 0 if the statement succeeded.
	ErrorCode sqlerror.Code
	// IsUndone is set by ROLLBACK TO SAVEPOINT.
	IsUndone bool
	// AssignedID is the last argument of LAST_INSERT_ID(expression), if HasAssignedID.
	HasAssignedID bool
	AssignedID    uint64
	Result        dml.Result
	// RefusedCount is the number of write statements directly after this one that failed because the record had no room for them.
	RefusedCount uint64
}

// MarkIncomplete ends the record with a zero fingerprint, which stands for omitted statements. The last one failed with code.
func (record *Record) MarkIncomplete(code sqlerror.Code) {
	record.Statements = append(slices.Clip(record.Statements), Statement{ErrorCode: code})
}

// IsIncomplete reports whether MarkIncomplete was called.
func (record *Record) IsIncomplete() bool {
	count := len(record.Statements)
	return count > 0 && record.Statements[count-1].Fingerprint == Fingerprint{}
}

func (record *Record) appendEncoding(buffer []byte) []byte {
	buffer = canon.AppendCount(canon.AppendString(canon.AppendBool(buffer, record.IsAutocommit), record.User), len(record.Statements))
	for index := range record.Statements {
		buffer = record.Statements[index].appendEncoding(buffer)
	}
	if record.IsMasked {
		buffer = canon.AppendCount(buffer, len(record.KeptPayloads))
		for index := range record.KeptPayloads {
			buffer = record.KeptPayloads[index].Append(buffer)
		}
	}
	return buffer
}

func (statement *Statement) appendEncoding(buffer []byte) []byte {
	buffer = canon.AppendUvarint(append(buffer, statement.Fingerprint[:]...), statement.ErrorCode)
	buffer = canon.AppendBool(canon.AppendBool(buffer, statement.IsUndone), statement.HasAssignedID)
	return canon.AppendUvarint(statement.Result.AppendEncoding(canon.AppendUvarint(buffer, statement.AssignedID)), statement.RefusedCount)
}

// ComputeEncodedSize returns the bytes that the statement adds to a record.
func (statement *Statement) ComputeEncodedSize() int {
	return len(statement.appendEncoding(make([]byte, 0, 64)))
}

func decodeRecord(encoded []byte) (*Record, error) {
	reader := canon.NewReader(encoded)
	record := &Record{IsAutocommit: reader.ReadBool(), User: reader.ReadString()}
	record.Statements = make([]Statement, reader.ReadCount(len(Fingerprint{})))
	for index := range record.Statements {
		statement := &record.Statements[index]
		reader.ReadInto(statement.Fingerprint[:])
		statement.ErrorCode, statement.IsUndone, statement.HasAssignedID = sqlerror.Code(reader.ReadUvarint32()), reader.ReadBool(), reader.ReadBool()
		statement.AssignedID, statement.Result, statement.RefusedCount = reader.ReadUvarint(), dml.ReadResult(&reader), reader.ReadUvarint()
	}
	if record.IsMasked = reader.Remaining() > 0; record.IsMasked {
		for range reader.ReadCount(sha256.Size) {
			record.KeptPayloads = append(record.KeptPayloads, payload.ReadReference(&reader))
		}
	}
	return record, reader.Finish()
}
