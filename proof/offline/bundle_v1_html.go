package offline

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/display"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// This is the rendering of version 1 bundles, which verification compares byte for byte. It must never change.

const (
	bundleHeaderV1 = `<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>VinterDB dispute report</title>
<style>
body { font: 15px/1.5 system-ui, sans-serif; color: #16232f; max-width: 75rem; margin: 2rem auto; padding: 0 1rem; }
h2 { font-size: 1.1rem; margin-top: 2rem; border-bottom: 1px solid #ccd5dd; }
table { border-collapse: collapse; font-size: 13px; }
th, td { border: 1px solid #ccd5dd; padding: .3rem .5rem; text-align: left; vertical-align: top; white-space: pre-wrap; unicode-bidi: isolate; }
th, pre { background: #f0f4f7; }
pre { padding: .75rem; white-space: pre-wrap; }
code { overflow-wrap: anywhere; }
i { color: #5b6b79; }
</style>
<h1>VinterDB dispute report</h1>
<h2>What this file proves</h2>
`
	bundleFooterV1 = `<h2>How to check this file</h2>
<p>Opening it in a browser checks nothing. Obtain the genesis file from more than one member, and run:</p>
<pre>vinterdb-audit --genesis genesis.json verify FILE</pre>
<p>The command needs no network. It checks the proofs embedded in this file, and fails if any character of the report was edited.</p>
<p>Times are ledger times in UTC. A party's node signed each change; the user name is that party's own claim.
The proofs hold if fewer parties than a quorum collude. They show what the database contained, not that its content was true.</p>
`
)

func isEscapedInV1(character rune) bool {
	return character < ' ' && character != '\n' || character >= 0x7f && character <= 0x9f || character == 0x061c || character == 0xfeff ||
		character >= 0x200b && character <= 0x200f || character >= 0x2028 && character <= 0x202e || character >= 0x2060 && character <= 0x2069
}

// rendererV1 renders the verified content of a version 1 bundle.
type rendererV1 struct {
	htmlWriter
	rows      *claim.VerifiedRows
	histories []*claim.VerifiedChangesV1
	// actualSummary is the part of the file before its tables and proofs.
	actualSummary []byte
}

// renderedChangeV1 is one line of the table of changes.
type renderedChangeV1 struct {
	position  proof.Position
	origin    history.Origin
	operation history.Operation
	values    Values
}

func renderReportV1(networkID proof.Hash, rows *claim.VerifiedRows, histories []*claim.VerifiedChangesV1, actual []byte) ([]byte, error) {
	renderer := rendererV1{htmlWriter: htmlWriter{isEscaped: isEscapedInV1, maxBytes: MaxDocumentBytes}, rows: rows, histories: histories}
	renderer.actualSummary, _, _ = bytes.Cut(bytes.TrimPrefix(actual, []byte(bundleHeaderV1)), []byte("<h2>"))
	changes, columns, err := renderer.listChanges()
	if err != nil {
		return nil, err
	}
	renderer.WriteString(bundleHeaderV1)
	renderer.writeSummary(len(changes))
	if len(rows.Rows) > 0 {
		fmt.Fprintf(&renderer, "<h2>The rows at height %d</h2>\n", rows.Header.Height)
		renderer.writeRowTable(listColumnNames(rows.Schema), formatRows(rows))
	}
	if len(changes) > 0 {
		renderer.WriteString("<h2>Later changes to those rows</h2>\n<table>\n<tr>\n")
		renderer.writeElements("th", append([]string{"Time", "Party", "User", "Transaction", "Operation"}, columns...)...)
		for _, change := range changes {
			renderer.WriteString("<tr>\n")
			renderer.writeElements("td", change.origin.Timestamp.String(), change.origin.Party, change.origin.User, fmt.Sprint(change.position), string(change.operation))
			renderer.writeValues(change.values, columns...)
		}
		renderer.WriteString("</table>\n")
	}
	return renderer.finishReport(bundleFooterV1, networkID), nil
}

func (renderer *rendererV1) writeSummary(changeCount int) {
	rows, schema := renderer.rows, renderer.rows.Schema
	writeSentence := func(format string, arguments ...any) { renderer.writeElements("p", fmt.Sprintf(format, arguments...)) }
	if rows.Time != nil {
		writeSentence("At %s, the ledger was at height %d.", *rows.Time, rows.Header.Height)
	}
	writeSentence("At height %d (%s), table %s.%s had %s%s.", rows.Header.Height, rows.Header.Timestamp, renderer.quoteName(schema.Database), renderer.quoteName(schema.Name),
		formatExactCount(len(rows.Rows), "row"), formatRange(schema, rows.Range, renderer.quoteName, renderer.formatBound))
	writeSentence("A quorum countersigned the ledger up to height %d: %s.", rows.Statement.LastHeight, strings.Join(rows.SigningParties, ", "))
	if len(renderer.histories) == 0 {
		writeSentence(noLaterChangesNote)
		return
	}
	last := renderer.histories[0].Header
	writeSentence("After height %d and up to height %d (%s), those rows received %s. Rows that entered the selection later are not covered.",
		rows.Header.Height, last.Height, last.Timestamp, formatExactCount(changeCount, "change"))
}

// quoteText reproduces strconv.Quote, whose choice of escapes follows the Unicode version of the toolchain
// that built the bundle. So it takes that choice from the file. Either form denotes the same text.
func (renderer *rendererV1) quoteText(text string) string {
	return display.QuoteFunc(text, func(character rune) bool {
		return character >= utf8.RuneSelf && (isAlwaysQuotedInV1(character) || !bytes.ContainsRune(renderer.actualSummary, character))
	})
}

// isAlwaysQuotedInV1 holds for the invisible characters other than marks and letters, which strconv prints.
func isAlwaysQuotedInV1(character rune) bool {
	return display.IsInvisible(character) && !unicode.IsMark(character) && !unicode.IsLetter(character)
}

func (renderer *rendererV1) quoteName(name string) string {
	if display.IsPlainName(name) {
		return name
	}
	return renderer.quoteText(name)
}

func (renderer *rendererV1) formatBound(index *table.Index, bound []byte) (texts []string) {
	values, _, _ := renderer.rows.Schema.DecodeKey(index, bound) // Verification has validated the bound.
	for position, value := range values {
		columnType := &renderer.rows.Schema.GetColumn(index.Columns[position]).Type
		text := string(columnType.AppendPrintableText(nil, value))
		if value.Kind() == table.KindString && !columnType.IsBinaryString() {
			text = renderer.quoteText(text)
		}
		texts = append(texts, text)
	}
	return texts
}

// listChanges decodes every version with its table's last schema, which is the defect of version 1.
func (renderer *rendererV1) listChanges() (changes []renderedChangeV1, columns []string, err error) {
	columns = listColumnNames(renderer.rows.Schema)
	isListed := map[proof.Position]bool{}
	for _, verified := range renderer.histories {
		columns = appendDistinct(columns, listColumnNames(verified.Schema))
		isDeleted := map[string]bool{}
		for _, versions := range verified.Tables {
			columns = appendDistinct(columns, listColumnNames(versions.Definition.Schema))
			for _, version := range versions.Versions {
				values, err := formatVersionV1(versions.Definition.Schema, &version)
				if err != nil {
					return nil, nil, err
				}
				wasDeleted, isKnown := isDeleted[string(version.Key)]
				operation := classifyVersionV1(&version, isKnown, wasDeleted)
				changes = append(changes, renderedChangeV1{version.Position, verified.Transactions[version.Position].Origin, operation, values})
				isDeleted[string(version.Key)] = version.IsTombstone
			}
			if end := versions.Definition.End; end != history.Never && !isListed[end.Position] {
				changes = append(changes, renderedChangeV1{end.Position, verified.Transactions[end.Position].Origin, history.OperationReplaceTable, nil})
				isListed[end.Position] = true
			}
		}
	}
	slices.SortStableFunc(changes, func(left, right renderedChangeV1) int { return cmp.Compare(left.position, right.position) })
	return changes, columns, nil
}

func formatVersionV1(schema *table.Schema, version *proof.Version) (Values, error) {
	if !version.IsTombstone {
		return formatRow(schema, version.Row, nil)
	}
	keyValues, _, err := schema.DecodeKey(schema.GetIndex(table.PrimaryIndex), version.Key)
	return formatKeyValues(schema, keyValues), err
}
