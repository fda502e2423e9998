package claim

import (
	"io"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ExportDocument proves a whole table at one height, together with a version stream.
type ExportDocument struct {
	Subject
	// ExportedState and Table are at Subject.Height.
	ExportedState StateProof `json:"exported_state"`
	Table         TableProof `json:"table"`
	// HasDisclosures says that the stream has them after each row. See AppendStreamDisclosure.
	HasDisclosures bool `json:"has_disclosures,omitempty"`
}

// VerifiedExport is what an authentic ExportDocument establishes. It says nothing about the rows
// until VerifyStream succeeds.
type VerifiedExport struct {
	*VerifiedSubject
	Summary proof.TableSummary
	// ImportedRowCount counts the rows of the last VerifyStream for which table.IsImportedRow is true. During a visit, it includes that row.
	ImportedRowCount uint64
	// PayloadCounts also describes the last VerifyStream.
	PayloadCounts  PayloadCounts
	HasDisclosures bool

	networkID proof.Hash
}

// Verify checks every member of the document.
func (document *ExportDocument) Verify(trust *proof.Trust) (*VerifiedExport, error) {
	subject, err := document.verifySubject(trust, TypeExport)
	if err != nil {
		return nil, err
	}
	if err := document.ExportedState.verify(&subject.Statement, document.Height); err != nil {
		return nil, err
	}
	summary, err := document.ExportedState.verifyTable(&document.Table, subject.Schema.ID)
	if err != nil {
		return nil, err
	}
	return &VerifiedExport{VerifiedSubject: subject, Summary: summary, HasDisclosures: document.HasDisclosures, networkID: trust.NetworkID()}, nil
}

// VerifyStream checks a version stream in O(log n) memory and passes each row to visit, in the order
// of the rows' last changes. values is valid only during the call. The rows are authentic and complete
// only if the result is nil, so visit must not publish them earlier.
func (export *VerifiedExport) VerifyStream(stream io.Reader, visit func(values []table.Value) error) error {
	values := make([]table.Value, len(export.Schema.Columns))
	export.ImportedRowCount, export.PayloadCounts = 0, PayloadCounts{}
	input := bufferStream(stream)
	opener := streamOpener{input: input, networkID: export.networkID, hasDisclosures: export.HasDisclosures, counts: &export.PayloadCounts}
	return verifyStream(input, export.Summary, true, func(index proof.VersionIndex, encoded []byte) error {
		version, err := proof.DecodeVersion(encoded)
		if err != nil || version.IsTombstone {
			return err
		}
		if err := export.Schema.DecodeRow(values, version.Row); err != nil {
			return wrapDecodingError(index, err)
		}
		if table.IsImportedRow(version.Row) {
			export.ImportedRowCount++
		}
		if err := opener.openRow(export.Schema, values); err != nil {
			return err
		}
		return visit(values)
	})
}
