package offline

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/vinterhall/vinterdb/proof/display"
)

// WriteText writes the report for a terminal, with control characters escaped.
func (report *Report) WriteText(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	sentences := report.Summary
	if report.Narrative != nil {
		sentences = slices.Concat(report.Narrative.listSentences(), []string{""}, sentences)
	}
	for _, sentence := range sentences {
		fmt.Fprintln(buffered, display.EscapeText(sentence))
	}
	err := errors.Join(
		writeTextTable(buffered, report.Columns, report.Rows, report.listCells),
		report.writeChanges(buffered),
		writeTextTable(buffered, []string{"TABLE", "ID", "FROM", "END", "OWNER", "POLICY"}, report.Tables, Table.listCells),
		writeTextTable(buffered, []string{"TABLE", "ID", "FROM", "END", "REPLACES", "DEFINITIONS", "ROWS", "CHANGES", "DIRECTORY"}, report.ExportedTables, ExportedTable.listCells),
		writeTextTable(buffered, []string{"HEIGHT", "TIME", "PARTY", "USER", "OUTCOME", "POSITION", "TRANSACTION"}, report.Transactions, Transaction.listCells))
	flushErr := buffered.Flush()
	return cmp.Or(err, flushErr)
}

func writeTextTable[T any](output io.Writer, header []string, entries []T, listCells func(T) []string) error {
	if len(entries) == 0 {
		return nil
	}
	aligned := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeLine := func(cells []string) {
		escaped := make([]string, len(cells))
		for index, cell := range cells {
			escaped[index] = display.EscapeText(cell)
		}
		fmt.Fprintln(aligned, strings.Join(escaped, "\t"))
	}
	writeLine(nil)
	writeLine(header)
	for _, entry := range entries {
		writeLine(listCells(entry))
	}
	return aligned.Flush()
}

// writeChanges writes the list, and then what each operation on a table did.
func (report *Report) writeChanges(output io.Writer) error {
	changes := slices.Concat(report.EarlierChanges, report.Changes)
	header := []string{"HEIGHT", "TIME", "PARTY", "USER", "OPERATION"}
	hasOtherTable := slices.ContainsFunc(changes, func(change Change) bool { return change.Table != report.Table })
	if hasOtherTable {
		header = append(header, "TABLE")
	}
	err := writeTextTable(output, slices.Concat(header, report.Columns, []string{"POSITION", "TRANSACTION"}), changes, func(change Change) []string {
		cells := []string{string(change.Operation)}
		if change.IsImported {
			cells[0] += " (imported)"
		}
		if hasOtherTable {
			cells = append(cells, change.Table)
		}
		return change.surroundCells(append(cells, report.listCells(change.Values)...)...)
	})
	var details [][]string
	for _, change := range changes {
		for _, detail := range change.listDetails() {
			details = append(details, []string{fmt.Sprint(change.Height), change.Party, string(change.Operation), detail})
		}
	}
	detailsErr := writeTextTable(output, []string{"HEIGHT", "PARTY", "OPERATION", "DETAIL"}, details, slices.Clone)
	return cmp.Or(err, detailsErr)
}

func (change *Change) listDetails() []string {
	if change.TableChange == nil {
		return nil
	}
	return change.Details
}

func (origin Origin) surroundCells(cells ...string) []string {
	hash := ""
	if !origin.TransactionHash.IsZero() {
		hash = origin.TransactionHash.String()
	}
	return slices.Concat([]string{fmt.Sprint(origin.Height), origin.Time, origin.Party, origin.User}, cells, []string{fmt.Sprint(origin.Position), hash})
}

func (report *Report) listCells(values Values) []string {
	cells := make([]string, len(report.Columns))
	for index, name := range report.Columns {
		if text, exists := values[name]; text != nil {
			cells[index] = quoteAmbiguousCell(*text)
		} else if exists {
			cells[index] = "NULL"
		}
	}
	return cells
}

// quoteAmbiguousCell quotes a value that would otherwise look like NULL, an absent column or another value.
func quoteAmbiguousCell(text string) string {
	if text == "" || text == "NULL" || text[0] == '"' || text != strings.Trim(text, " ") || strings.Contains(text, `\`) || strings.ContainsFunc(text, display.IsInvisible) {
		return display.Quote(text)
	}
	return text
}

func (listed Table) listCells() []string {
	end := ""
	if listed.EndHeight != 0 {
		end = fmt.Sprint(listed.EndHeight)
	}
	return []string{listed.Table, fmt.Sprint(listed.TableID), fmt.Sprint(listed.FirstHeight), end, listed.Owner, listed.Policy}
}

func (listed Transaction) listCells() []string {
	return listed.surroundCells(strings.TrimSuffix(string(listed.Outcome)+": "+listed.AbortReason, ": "))
}
