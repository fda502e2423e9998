package auditor

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/vinterhall/vinterdb/internal/rowjson"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/display"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Report describes what an authentic document proves. Its strings contain other parties' text
// unescaped. Fields that do not apply to Type are zero.
type Report struct {
	Type      proof.DocumentType `json:"type"`
	NetworkID proof.Hash         `json:"network_id"`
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
	Columns    []string     `json:"columns,omitempty"`
	Rows       []Values     `json:"rows,omitzero"`
	Changes    []Change     `json:"changes,omitzero"`
	// RowCount is set for proofs of rows and for exports.
	RowCount *uint64 `json:"row_count,omitempty"`

	// The question that the document answers.
	subject  *claim.VerifiedSubject
	keyRange claim.KeyRange
	// rowKeys has the encoded primary key of each element of Rows.
	rowKeys [][]byte
	// tableIDs lists the tables whose version logs Changes covers.
	tableIDs []table.ID
}

// Values maps column names to values in the text form of audit.AppendValue, or to nil for NULL.
type Values map[string]*string

// Operation is the kind of a Change.
type Operation string

// The operations.
const (
	OperationInsert Operation = "insert"
	OperationUpdate Operation = "update"
	OperationDelete Operation = "delete"
	// OperationWrite is an update of all columns or an insert after a deletion, when the proof does not
	// include the previous version that would tell them apart.
	OperationWrite Operation = "write"
	// OperationReplaceTable is a TRUNCATE or a rewriting ALTER TABLE, whose copied rows follow as inserts.
	OperationReplaceTable Operation = "replace_table"
)

// Change is one proven change.
type Change struct {
	Height          proof.Height   `json:"height"`
	Position        proof.Position `json:"position"`
	Time            string         `json:"time"`
	Party           string         `json:"party"`
	Node            string         `json:"node"`
	User            string         `json:"user"`
	TransactionHash proof.Hash     `json:"transaction_hash"`
	Operation       Operation      `json:"operation"`
	// Values is the row after the change, or the primary key of a deleted row.
	Values Values `json:"values,omitempty"`
}

func newReport(trust *proof.Trust, documentType proof.DocumentType, height proof.Height) *Report {
	return &Report{Type: documentType, NetworkID: trust.NetworkID(), Height: height}
}

func (report *Report) addSentence(format string, arguments ...any) {
	report.Summary = append(report.Summary, fmt.Sprintf(format, arguments...))
}

func (report *Report) addColumns(schema *table.Schema) {
	for _, column := range schema.Columns {
		report.addColumn(column.Name)
	}
}

func (report *Report) addColumn(name string) {
	if !slices.Contains(report.Columns, name) {
		report.Columns = append(report.Columns, name)
	}
}

// sortChanges puts the concatenated histories of several rows in ledger order. Each history lists every
// replacement of the table; the result lists it once.
func (report *Report) sortChanges() {
	isListed := map[proof.Position]bool{}
	report.Changes = slices.DeleteFunc(report.Changes, func(change Change) (isRepeated bool) {
		if change.Operation == OperationReplaceTable {
			isRepeated, isListed[change.Position] = isListed[change.Position], true
		}
		return isRepeated
	})
	slices.SortStableFunc(report.Changes, func(left, right Change) int {
		return cmp.Compare(left.Position, right.Position)
	})
}

func formatRow(schema *table.Schema, row claim.Row) Values {
	values := Values{}
	for column, text := range new(rowjson.Formatter).FormatFields(schema, row.Values) {
		if text != nil {
			values[column.Name] = new(string(text))
		} else if !row.IsTombstone {
			values[column.Name] = nil
		}
	}
	return values
}

// WriteText writes the report for a terminal, with control characters escaped.
func (report *Report) WriteText(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	for _, sentence := range report.Summary {
		fmt.Fprintln(buffered, display.EscapeText(sentence))
	}
	aligned := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	writeLine := func(cells ...[]string) {
		line := slices.Concat(cells...)
		for index := range line {
			line[index] = display.EscapeText(line[index])
		}
		fmt.Fprintln(aligned, strings.Join(line, "\t"))
	}
	if len(report.Rows) > 0 {
		writeLine()
		writeLine(report.Columns)
	}
	for _, values := range report.Rows {
		writeLine(report.listCells(values))
	}
	if len(report.Changes) > 0 {
		writeLine()
		writeLine([]string{"HEIGHT", "TIME", "PARTY", "USER", "OPERATION"}, report.Columns, []string{"POSITION", "TRANSACTION"})
	}
	for _, change := range report.Changes {
		writeLine([]string{fmt.Sprint(change.Height), change.Time, change.Party, change.User, string(change.Operation)},
			report.listCells(change.Values), []string{fmt.Sprint(change.Position), change.TransactionHash.String()})
	}
	if err := aligned.Flush(); err != nil {
		return err
	}
	return buffered.Flush()
}

func (report *Report) listCells(values Values) []string {
	cells := make([]string, len(report.Columns))
	for index, name := range report.Columns {
		if text, exists := values[name]; text != nil {
			cells[index] = *text
		} else if exists {
			cells[index] = "NULL"
		}
	}
	return cells
}
