package offline

import (
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Report describes what an authentic document proves. Its strings contain other parties' text
// unescaped. Fields that do not apply to Type are zero.
type Report struct {
	Type      proof.DocumentType `json:"type"`
	NetworkID proof.Hash         `json:"network_id"`
	// Narrative is set for a dispute bundle from version 2 on.
	Narrative *Narrative `json:"narrative,omitempty"`
	// Summary states the claim and what it rests on, in complete sentences.
	Summary []string     `json:"summary"`
	Height  proof.Height `json:"height"`
	// Time is the timestamp of the batch at Height.
	Time string `json:"time,omitempty"`
	// CountersignedHeight is the last height of the quorum statement that the claim rests on.
	CountersignedHeight proof.Height `json:"countersigned_height,omitempty"`

	TransactionHash proof.Hash     `json:"transaction_hash,omitzero"`
	Position        proof.Position `json:"position,omitempty"`
	Outcome         proof.Status   `json:"outcome,omitempty"`

	// StateDigest and ResultRoot are what a replay computed at Height.
	StateDigest proof.Hash `json:"state_digest,omitzero"`
	ResultRoot  proof.Hash `json:"result_root,omitzero"`

	Finding *proof.Finding `json:"finding,omitempty"`

	Table      string       `json:"table,omitempty"`
	FromHeight proof.Height `json:"from_height,omitempty"`
	// Schema is the table's at Height or, if the name is free then, its last one.
	Schema  *history.SchemaDescription `json:"schema,omitempty"`
	Columns []string                   `json:"columns,omitempty"`
	Rows    []Values                   `json:"rows,omitzero"`
	Changes []Change                   `json:"changes,omitzero"`
	// EarlierChanges are those up to Height that produced the Rows of a dispute bundle.
	EarlierChanges []Change `json:"earlier_changes,omitempty"`
	// IsIncomplete says that Changes may lack entries or values. Summary says which.
	IsIncomplete bool `json:"incomplete,omitempty"`
	// Part is set for one part of a change list, which is always incomplete. IsCompletePart says that it has no other gap.
	Part           claim.Part `json:"part,omitzero"`
	IsCompletePart bool       `json:"-"`
	// RowCount is set for proofs of rows and for exports.
	RowCount *uint64 `json:"row_count,omitempty"`
	// ImportedRowCount counts those of them that stem from an import. ImportedRows has their indexes in Rows.
	ImportedRowCount uint64           `json:"imported_row_count,omitempty"`
	ImportedRows     []int            `json:"imported_rows,omitempty"`
	Payloads         PayloadCounts    `json:"payloads,omitzero"`
	ErasureRequests  []ErasureRequest `json:"erasure_requests,omitempty"`

	// These are set for the export of a database, ChangesTo and ChangeCount only if it has changes.
	Database       string          `json:"database,omitempty"`
	ChangesTo      proof.Height    `json:"changes_to,omitempty"`
	ChangeCount    *uint64         `json:"change_count,omitempty"`
	ExportedTables []ExportedTable `json:"exported_tables,omitzero"`

	Tables       []Table       `json:"tables,omitzero"`
	Transactions []Transaction `json:"transactions,omitzero"`

	Question Question `json:"-"`

	// creator is the origin of the table's creation, if Summary names it.
	creator         Origin
	erasureRequests map[proof.VersionIndex]claim.ErasureRequest
	payloadStatuses map[table.PayloadID]claim.PayloadStatus
}

// Question holds the remaining parts of what a document answers, for comparison with a request.
type Question struct {
	Name           history.Name
	Time, FromTime *proof.Timestamp
	// Schema, which is set for rows and exports, decodes Range.
	Schema *table.Schema
	Range  claim.KeyRange
	// Key is the primary key of a change list.
	Key   []string
	Party string
}

// Values maps column names to values in printable text form, or to nil for NULL.
type Values map[string]*string

// Origin locates an entry of a list in the ledger. A copied row has no party, node, user or hash.
type Origin struct {
	Height          proof.Height   `json:"height"`
	Position        proof.Position `json:"position"`
	Time            string         `json:"time"`
	Party           string         `json:"party"`
	Node            string         `json:"node,omitempty"`
	User            string         `json:"user"`
	TransactionHash proof.Hash     `json:"transaction_hash,omitzero"`
	HasImposedKey   bool           `json:"imposed_admin_key,omitempty"`
}

func newOrigin(moment history.Moment, origin history.Origin) Origin {
	return Origin{moment.Height, moment.Position, origin.Timestamp.String(), origin.Party, origin.Node, origin.User, origin.TransactionHash, origin.HasImposedKey}
}

// NewReport returns a report without sentences.
func NewReport(trust *proof.Trust, documentType proof.DocumentType, height proof.Height) *Report {
	return &Report{Type: documentType, NetworkID: trust.NetworkID(), Height: height}
}

// AddSentence appends to Summary.
func (report *Report) AddSentence(format string, arguments ...any) {
	report.Summary = append(report.Summary, fmt.Sprintf(format, arguments...))
}

func (report *Report) addColumns(names []string) {
	report.Columns = appendDistinct(report.Columns, names)
}

func appendDistinct(texts, added []string) []string {
	for _, text := range added {
		if !slices.Contains(texts, text) {
			texts = append(texts, text)
		}
	}
	return texts
}

func listColumnNames(schema *table.Schema) []string {
	names := make([]string, 0, len(schema.Columns))
	for _, column := range schema.Columns {
		if !schema.IsCellColumn(column.ID) {
			names = append(names, column.Name)
		}
	}
	return names
}

// describeAnchor starts a report. The caller adds the claim, and then calls addAnchorSigners.
func describeAnchor(trust *proof.Trust, documentType proof.DocumentType, anchor *claim.VerifiedAnchor) *Report {
	report := NewReport(trust, documentType, anchor.Header.Height)
	report.Time, report.Question.Time = anchor.Header.Timestamp.String(), anchor.Time
	if anchor.Time != nil {
		report.AddSentence("At %s, the ledger was at height %d.", *anchor.Time, report.Height)
	}
	return report
}

func (report *Report) addAnchorSigners(anchor *claim.VerifiedAnchor) {
	report.Summary = append(report.Summary, report.listImposedKeyWarnings()...)
	report.AddSigners(anchor.Statement.LastHeight, anchor.SigningParties)
}

func (report *Report) setRangeStart(start claim.RangeStart) {
	report.FromHeight = start.FromHeight
	if start.FromTime != nil {
		report.Question.FromTime = &start.FromTime.Timestamp
		report.AddSentence("The first height from %s on is %d.", start.FromTime.Timestamp, start.FromHeight)
	}
}

func (report *Report) setTable(schema *table.Schema, parties proof.PartyNames) {
	report.Table, report.Question.Name, report.Schema = schema.QualifiedName(), history.GetName(schema), history.DescribeSchema(schema, parties)
	report.addColumns(listColumnNames(schema))
}

func formatValues(schema *table.Schema, row []table.Value) Values {
	values := Values{}
	for ordinal, value := range row {
		column := &schema.Columns[ordinal]
		if schema.IsCellColumn(column.ID) {
			continue
		}
		values[column.Name] = nil
		if !value.IsNull() {
			values[column.Name] = new(string(column.Type.AppendPrintableText(nil, value)))
		}
	}
	return values
}
