package offline

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/display"
	"github.com/vinterhall/vinterdb/proof/history"
)

// Verification compares a bundle with this rendering byte for byte. Neither the rendering nor the
// sentences of its report may change within a version; the stored bundles in the tests detect that.

const (
	bundleHeader = `<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>VinterDB dispute report</title>
<style>
body { font: 15px/1.5 system-ui, sans-serif; color: #16232f; max-width: 60rem; margin: 2rem auto; padding: 0 1rem; overflow-wrap: anywhere; }
h2 { font-size: 1.1rem; margin-top: 2rem; border-bottom: 1px solid #ccd5dd; }
h3 { font-size: 1rem; margin: 1.5rem 0 .25rem; }
h2, h3 { break-after: avoid; }
table { border-collapse: collapse; font-size: 13px; width: 100%; table-layout: fixed; margin: .5rem 0 1rem; }
th, td { border: 1px solid #ccd5dd; padding: .3rem .5rem; text-align: left; vertical-align: top; unicode-bidi: isolate; }
p, li, th, td, pre { white-space: pre-wrap; }
th, pre { background: #f0f4f7; }
pre { padding: .75rem; }
li { margin: .4rem 0; }
mark { display: block; padding: .5rem; margin: .5rem 0; background: #fdf0d5; }
.changed td { font-weight: bold; }
i, small { color: #5b6b79; }
</style>
<h1>VinterDB dispute report</h1>
<h2>What happened</h2>
`
	bundleFooter = `<h2>How to check this file</h2>
<p>Opening it in a browser checks nothing. Obtain the genesis file from more than one member, and run:</p>
<pre>vinterdb-verify --genesis genesis.json FILE</pre>
<p>The command needs no network. It checks the proofs embedded in this file, and fails if any character of the report was edited.</p>
<h2>Terms</h2>
<p>The <b>ledger</b> is the members' shared record of all transactions. It grows in numbered batches, and a <b>height</b> is the number of a batch. Times are those of the batches, in UTC. A <b>row</b> is one record of a table, and <b>NULL</b> means that it has no value in a column.</p>
<p>A member <b>countersigns</b> the ledger automatically, once its own server has computed the same results. That is not consent to anything in it. A <b>quorum</b> is the number of members that the network's rules require. The proofs hold if fewer members than a quorum collude. The <b>genesis file</b> lists the founding members and their public keys.</p>
<p>The server of the named member signed each change; the user name is that member's own claim. The proofs show what the database contained, not that its content was true.</p>
`

	// maxSideBySideColumns is the number of columns that stay readable across a printed page.
	maxSideBySideColumns = 6
)

// quotedTextPattern matches a result of display.Quote.
var quotedTextPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

type bundleRenderer struct{ htmlWriter }

func renderReport(report *Report, maxBytes int) []byte {
	renderer := bundleRenderer{htmlWriter{keepsSequences: true, maxBytes: maxBytes, isEscaped: func(character rune) bool {
		return character != '\n' && character != '\t' && display.IsInvisible(character)
	}}}
	renderer.WriteString(bundleHeader)
	renderer.writeSentences("mark", report.Narrative.Warnings...)
	renderer.writeList(report.Narrative.Earlier)
	renderer.writeSentences("h3", report.Narrative.State)
	if len(report.Rows) > 0 {
		renderer.writeRows(listColumnNames(report.Question.Schema), report.Rows)
	}
	renderer.writeList(report.Narrative.Later)
	renderer.writeSentences("p", report.Narrative.Coverage...)
	for index, change := range slices.Concat(report.EarlierChanges, report.Changes) {
		if index == 0 {
			renderer.writeElements("h2", "Each change in full")
		}
		renderer.writeChange(&change)
	}
	renderer.writeElements("h2", "What the proofs establish")
	renderer.writeSentences("p", report.Summary...)
	return renderer.finishReport(bundleFooter, report.NetworkID)
}

func (renderer *bundleRenderer) writeList(sentences []string) {
	if len(sentences) > 0 {
		renderer.WriteString("<ul>\n")
		renderer.writeSentences("li", sentences...)
		renderer.WriteString("</ul>\n")
	}
}

// writeSentences isolates each quoted text, so that right-to-left letters cannot reorder the words around it.
func (renderer *bundleRenderer) writeSentences(tag string, sentences ...string) {
	for _, sentence := range sentences {
		renderer.WriteString("<" + tag + ">")
		offset := 0
		for _, match := range quotedTextPattern.FindAllStringIndex(sentence, -1) {
			renderer.writeText(sentence[offset:match[0]])
			renderer.WriteString(`<bdi dir="ltr">`)
			renderer.writeText(sentence[match[0]:match[1]])
			renderer.WriteString("</bdi>")
			offset = match[1]
		}
		renderer.writeText(sentence[offset:])
		renderer.WriteString("</" + tag + ">\n")
	}
}

func (renderer *bundleRenderer) writeRows(columns []string, rows []Values) {
	if len(columns) <= maxSideBySideColumns {
		renderer.writeRowTable(columns, rows)
		return
	}
	for index, values := range rows {
		renderer.writeColumnTable(columns, []string{fmt.Sprint("Row ", index+1)}, values)
	}
}

// writeColumnTable writes one line per column, with its value in each of rows, and marks the lines that differ.
func (renderer *bundleRenderer) writeColumnTable(columns, headings []string, rows ...Values) {
	renderer.WriteString("<table>\n<col style=\"width: 25%\">\n<tr>\n")
	renderer.writeElements("th", append([]string{"Column"}, headings...)...)
	for _, name := range columns {
		if areEqualValues(rows[0][name], rows[len(rows)-1][name]) {
			renderer.WriteString("<tr>\n")
		} else {
			renderer.WriteString("<tr class=\"changed\">\n")
		}
		renderer.writeElements("td", name)
		for _, values := range rows {
			renderer.writeValues(values, name)
		}
	}
	renderer.WriteString("</table>\n")
}

var operationPhrases = map[history.Operation]string{
	history.OperationInsert:       "inserted a row",
	history.OperationUpdate:       "updated a row",
	history.OperationDelete:       "deleted a row",
	history.OperationCreateTable:  "created a new table with that name",
	history.OperationAlterTable:   "changed the table's definition",
	history.OperationRenameTable:  "renamed a table",
	history.OperationReplaceTable: "replaced the table",
	history.OperationDropTable:    "dropped the table",
	claim.OperationRemoveTable:    "dropped or truncated the table",
}

func (renderer *bundleRenderer) writeChange(change *Change) {
	timeText := formatTime(change.timestamp, stateTimeLayout)
	if change.Operation == history.OperationCopy {
		renderer.writeElements("h3", timeText+": the new table started with this row")
	} else {
		phrase := operationPhrases[change.Operation]
		if change.IsImported && change.Operation == history.OperationInsert {
			phrase = "imported a row"
		}
		renderer.writeElements("h3", fmt.Sprintf("%s: %s %s", timeText, change.Party, phrase))
		renderer.writeSentences("small", fmt.Sprintf("User %s, height %d, transaction %d", display.Quote(change.User), change.Height, change.Position))
	}
	switch {
	case change.TableChange != nil:
		renderer.writeList(change.Details)
	case change.Operation != history.OperationDelete && change.OldValues != nil:
		renderer.writeColumnTable(listColumnNames(change.schema), []string{"Before", "After"}, change.OldValues, change.Values)
	case change.Operation == history.OperationDelete:
		renderer.writeColumnTable(listColumnNames(change.schema), []string{"Deleted value"}, change.OldValues)
	default:
		renderer.writeColumnTable(listColumnNames(change.schema), []string{"Value"}, change.Values)
	}
}
