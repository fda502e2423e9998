package claim

import (
	"cmp"
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// CatalogTableID is the ID of the system table that has one row per user table.
const CatalogTableID table.ID = 1

// catalogSchema has the columns of that table which proofs read. Decoding skips the others.
var catalogSchema = func() *table.Schema {
	number := table.Type{Kind: table.TypeBigInt, Unsigned: true}
	schema := &table.Schema{ID: CatalogTableID, Database: "ledger", Name: "tables", Version: 1, PrimaryKey: []table.ColumnID{1}, Columns: []table.Column{
		{ID: 1, Name: "id", Type: number},
		{ID: 2, Name: "definition", Type: table.Type{Kind: table.TypeBlob, Length: table.LongBlobLength}},
		{ID: 4, Name: "predecessor", Type: number},
	}}
	if err := schema.Finalize(); err != nil {
		panic(err)
	}
	return schema
}()

// definition is a decoded catalog row.
type definition struct {
	schema *table.Schema
	// predecessor, unless 0, is the table that this one replaced by TRUNCATE or a rewriting ALTER.
	predecessor table.ID
}

func decodeDefinition(version proof.Version) (definition, error) {
	if version.IsTombstone {
		return definition{}, proof.NewInvalidError("the table was dropped at height=%d", version.Height)
	}
	var values [3]table.Value
	if err := catalogSchema.DecodeRow(values[:], version.Row); err != nil {
		return definition{}, err
	}
	schema, err := table.DecodeSchema(values[1].Bytes())
	return definition{schema, table.ID(values[2].Uint())}, err
}

// Subject starts every document of this package. It proves a height, optionally the time at which
// that height was current, and the name and schema of one table at that height.
type Subject struct {
	proof.Envelope
	Height    proof.Height         `json:"height"`
	Time      *TimeProof           `json:"time,omitempty"`
	Statement proof.StatementProof `json:"statement"`
	// Batch is the header at Height.
	Batch proof.HeaderProof `json:"batch"`
	// State and Catalog are at the statement's last height.
	State   StateProof `json:"state"`
	Catalog TableProof `json:"catalog"`
	// Schema is the table's catalog row at Height.
	Schema RowProof `json:"schema"`
}

// TimeProof proves that Subject.Height is the last height with a timestamp of at most Timestamp.
type TimeProof struct {
	Timestamp proof.Timestamp   `json:"timestamp"`
	NextBatch proof.HeaderProof `json:"next_batch"`
}

func (timeProof *TimeProof) verify(statement *proof.Statement, header *proof.Header) error {
	if timeProof == nil {
		return nil
	}
	next := &timeProof.NextBatch.Header
	if next.Height != header.Height+1 || header.Timestamp > timeProof.Timestamp || next.Timestamp <= timeProof.Timestamp {
		return proof.NewInvalidError("the batches at height=%d (%s) and height=%d (%s) are not adjacent around time=%s",
			header.Height, header.Timestamp, next.Height, next.Timestamp, timeProof.Timestamp)
	}
	return timeProof.NextBatch.Verify(statement.LastHeight, statement.LogRoot)
}

// VerifiedSubject is what an authentic Subject establishes.
type VerifiedSubject struct {
	Statement proof.Statement
	// SigningParties are the names of the parties that countersigned Statement.
	SigningParties []string
	Header         proof.Header
	// Time, unless nil, is a time at which Header.Height was the newest height.
	Time   *proof.Timestamp
	Schema *table.Schema

	catalog     proof.TableSummary
	predecessor table.ID
}

func (subject *Subject) verifySubject(trust *proof.Trust, expectedType proof.DocumentType) (*VerifiedSubject, error) {
	if err := trust.VerifyEnvelope(subject.Envelope, expectedType); err != nil {
		return nil, err
	}
	membership, err := trust.VerifyStatement(&subject.Statement)
	if err != nil {
		return nil, err
	}
	statement, header := &subject.Statement.Statement, &subject.Batch.Header
	if header.Height != subject.Height {
		return nil, proof.NewInvalidError("height=%d differs from the header's height=%d", subject.Height, header.Height)
	}
	err = cmp.Or(
		subject.Batch.Verify(statement.LastHeight, statement.LogRoot),
		subject.Time.verify(statement, header),
		subject.State.verify(statement, statement.LastHeight))
	if err != nil {
		return nil, err
	}
	verified := &VerifiedSubject{Statement: *statement, SigningParties: membership.ListSigningParties(subject.Statement.Signatures), Header: *header}
	if subject.Time != nil {
		verified.Time = new(subject.Time.Timestamp)
	}
	if err := subject.verifySchema(verified); err != nil {
		return nil, fmt.Errorf("schema: %w", err)
	}
	return verified, nil
}

func (subject *Subject) verifySchema(verified *VerifiedSubject) (err error) {
	if verified.catalog, err = subject.State.verifyTable(&subject.Catalog, CatalogTableID); err != nil {
		return err
	}
	version, err := subject.Schema.verifyAt(verified.catalog, subject.Height)
	if err != nil {
		return err
	}
	decoded, err := decodeDefinition(version)
	verified.Schema, verified.predecessor = decoded.schema, decoded.predecessor
	return err
}

// Row is a verified version of a row.
type Row struct {
	proof.Version
	// Values has one element per column of the schema. In a tombstone only the primary key is set.
	Values []table.Value
}

func decodeRow(schema *table.Schema, version proof.Version) (Row, error) {
	row := Row{version, make([]table.Value, len(schema.Columns))}
	if !version.IsTombstone {
		return row, schema.DecodeRow(row.Values, version.Row)
	}
	primaryIndex := schema.GetIndex(table.PrimaryIndex)
	keyValues, _, err := schema.DecodeKey(primaryIndex, version.Key)
	for position, value := range keyValues {
		row.Values[primaryIndex.Ordinals()[position]] = value
	}
	return row, err
}
