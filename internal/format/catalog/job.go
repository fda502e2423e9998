package catalog

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Job is an ALTER TABLE that is visiting the existing rows in bounded steps. The table keeps its schema
// until the last step installs Target.
type Job struct {
	Table table.ID
	// Target has a new table ID if the rows are rewritten.
	Target *table.Schema
	// Position and Party are those of the transaction that started the job.
	Position proof.Position
	Party    proof.PartyID
	// Cursor is empty before the first step. Then it is a VersionSpan, or the primary key at which the next step starts.
	Cursor   []byte
	RowCount uint64
	// StepTime is the ledger time at which the last step ends, or 0 before the first.
	StepTime proof.Timestamp

	// Working has the columns and indexes of both the current schema and Target. The catalog derives it,
	// except for a rewrite.
	Working *table.Schema
	// Current is the table's schema. The catalog derives it with Working.
	Current *table.Schema
}

// VersionSpan is the versions [Next, End) that a job in version order has yet to visit. End is the length of the table's log
// at the first step. A later version is processed by its write.
type VersionSpan struct {
	Next, End proof.VersionIndex
	// EntryBytes is the length of the index entries that the steps so far have derived.
	EntryBytes uint64
}

// versionSpanTag starts no primary key.
const versionSpanTag, versionSpanLength = 0xff, 25

// EncodeCursor returns the Cursor of a job.
func (span VersionSpan) EncodeCursor() []byte {
	return canon.AppendUint64(canon.AppendUint64(canon.AppendUint64([]byte{versionSpanTag}, span.Next), span.End), span.EntryBytes)
}

// GetVersionSpan decodes Cursor. hasSpan is false before the first step, and for a job in key order.
func (job *Job) GetVersionSpan() (_ VersionSpan, hasSpan bool) {
	if len(job.Cursor) != versionSpanLength || job.Cursor[0] != versionSpanTag {
		return VersionSpan{}, false
	}
	reader := canon.NewReader(job.Cursor[1:])
	return VersionSpan{proof.VersionIndex(reader.ReadUint64()), proof.VersionIndex(reader.ReadUint64()), reader.ReadUint64()}, true
}

// NewVersion stands for the index of a version that is being written.
const NewVersion = proof.VersionIndex(math.MaxUint64)

// IsRewrite reports whether the job copies the rows into a new table.
func (job *Job) IsRewrite() bool { return job.Target.ID != job.Table }

// HasProcessed reports whether the live version of key, which is at index, satisfies Target and has its new entries or its copy.
func (job *Job) HasProcessed(key []byte, index proof.VersionIndex) bool {
	if span, hasSpan := job.GetVersionSpan(); hasSpan {
		return index < span.Next || index >= span.End
	}
	return bytes.Compare(key, job.Cursor) < 0
}

// EncodeRow returns the job's row of Jobs.
func (job *Job) EncodeRow() Row {
	return encodeRow(Jobs, newNumber(job.Table), table.NewBytes(job.Target.AppendEncoding(nil)), newNumber(job.Position),
		newNumber(job.Party), table.NewBytes(job.Cursor), newNumber(job.RowCount), newNumber(job.StepTime))
}

// EncodeDeletion returns the deletion of the job's row.
func (job *Job) EncodeDeletion() Row { return encodeDeletion(Jobs, newNumber(job.Table)) }

// BuildWorkingSchema returns Job.Working. It fails if the union exceeds the limits of a schema.
func BuildWorkingSchema(current, target *table.Schema) (*table.Schema, error) {
	working := current.Clone()
	for _, column := range target.Columns {
		if current.GetColumn(column.ID) == nil {
			working.Columns = append(working.Columns, table.Column{ID: column.ID, Type: column.Type, Nullable: true, Fill: column.Fill})
		}
	}
	for _, index := range target.Indexes {
		if current.GetIndex(index.ID) == nil {
			index.Columns = slices.Clone(index.Columns)
			working.Indexes = append(working.Indexes, index)
		}
	}
	// The two schemas may use one name for different objects.
	for i := range working.Columns {
		working.Columns[i].Name = fmt.Sprint("column", working.Columns[i].ID)
	}
	for i := range working.Indexes {
		working.Indexes[i].Name = fmt.Sprint("index", working.Indexes[i].ID)
	}
	return working, working.Finalize()
}

// JobResult is the end of a job.
type JobResult struct {
	// Position is that of the transaction that started the job.
	Position proof.Position
	// Code is OutcomeCommitted if the schema was installed. Otherwise Key and Detail are as in an Outcome.
	Code     proof.OutcomeCode
	Key      []byte
	Detail   string
	RowCount uint64
}

// EncodeRow returns the result's row of JobResults.
func (result JobResult) EncodeRow() Row {
	return encodeRow(JobResults, newNumber(result.Position), newNumber(result.Code), table.NewBytes(result.Key),
		table.NewString(result.Detail), newNumber(result.RowCount))
}

// ReadJobResult returns the result of the job that the transaction at position started, once it has ended.
// A transaction starts at most one job.
func ReadJobResult(get Getter, position proof.Position) (JobResult, bool, error) {
	values, isFound, err := readRow(get, JobResults, newNumber(position))
	return JobResult{
		Position: position, Code: proof.OutcomeCode(values[1].Uint()), Key: values[2].Bytes(), Detail: values[3].Text(), RowCount: values[4].Uint(),
	}, isFound, err
}

// FindVersionDependentJob returns a running job that would convert values differently under a later format version
// than that of rules. After an activation, a write would miss the copy that such a job has made of its row.
func (catalog *Catalog) FindVersionDependentJob(rules format.Rules) *Job {
	if rules.ConvertsNumbersByValue() {
		return nil
	}
	for _, job := range catalog.ListJobs() {
		for _, column := range job.Target.Columns {
			if source := catalog.GetSchema(job.Table).GetColumn(column.ID); source != nil && differsFromText(&source.Type, &column.Type) {
				return job
			}
		}
	}
	return nil
}

// FindJob returns the running job that the transaction at position started.
func (catalog *Catalog) FindJob(position proof.Position) *Job {
	for _, job := range catalog.jobs {
		if job.Position == position {
			return job
		}
	}
	return nil
}
