package auditor

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/audit"
)

// Verification compares a bundle with this rendering byte for byte. Neither the rendering nor the
// sentences of describeBundle may change within a format version; testdata/bundle.html detects that.
// html/template is not used, because its escaping can change between Go releases.

const (
	bundleDocumentPrefix = `<script type="application/json" id="vinterdb-bundle">`
	bundleDocumentSuffix = `</script>`

	bundleHeader = `<!doctype html>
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
	bundleFooter = `<h2>How to check this file</h2>
<p>Opening it in a browser checks nothing. Obtain the genesis file from more than one member, and run:</p>
<pre>vinterdb-audit --genesis genesis.json verify FILE</pre>
<p>The command needs no network. It checks the proofs embedded in this file, and fails if any character of the report was edited.</p>
<p>Times are ledger times in UTC. A party's node signed each change; the user name is that party's own claim.
The proofs hold if fewer parties than a quorum collude. They show what the database contained, not that its content was true.</p>
`
)

type bundleWriter struct{ bytes.Buffer }

func renderBundle(document *bundleDocument, report *Report) ([]byte, error) {
	// json.Marshal escapes "<", so the document cannot end its element.
	encoded, err := json.Marshal(document)
	if err != nil {
		return nil, err
	}
	var writer bundleWriter
	writer.WriteString(bundleHeader)
	writer.writeElements("p", report.Summary...)
	writer.writeRows(report)
	writer.writeChanges(report)
	fmt.Fprintf(&writer, "%s<p>Network: <code>%s</code></p>\n%s%s%s\n", bundleFooter, report.NetworkID, bundleDocumentPrefix, encoded, bundleDocumentSuffix)
	if writer.Len() > MaxDocumentBytes {
		return nil, fmt.Errorf("%w: the bundle exceeds %d bytes", audit.ErrInvalidQuery, MaxDocumentBytes)
	}
	return writer.Bytes(), nil
}

func (writer *bundleWriter) writeRows(report *Report) {
	if len(report.Rows) == 0 {
		return
	}
	columns := report.Columns[:len(report.subject.Schema.Columns)]
	fmt.Fprintf(writer, "<h2>The rows at height %d</h2>\n<table>\n<tr>\n", report.Height)
	writer.writeElements("th", columns...)
	for _, values := range report.Rows {
		writer.WriteString("<tr>\n")
		writer.writeValues(columns, values)
	}
	writer.WriteString("</table>\n")
}

func (writer *bundleWriter) writeChanges(report *Report) {
	if len(report.Changes) == 0 {
		return
	}
	writer.WriteString("<h2>Later changes to those rows</h2>\n<table>\n<tr>\n")
	writer.writeElements("th", "Time", "Party", "User", "Transaction", "Operation")
	writer.writeElements("th", report.Columns...)
	for _, change := range report.Changes {
		writer.WriteString("<tr>\n")
		writer.writeElements("td", change.Time, change.Party, change.User, fmt.Sprint(change.Position), string(change.Operation))
		writer.writeValues(report.Columns, change.Values)
	}
	writer.WriteString("</table>\n")
}

func (writer *bundleWriter) writeValues(columns []string, values Values) {
	for _, name := range columns {
		switch text, exists := values[name]; {
		case text != nil:
			writer.writeElements("td", *text)
		case exists:
			writer.WriteString("<td><i>NULL</i></td>\n")
		default:
			writer.writeElements("td", "")
		}
	}
}

// writeElements writes one element per text. It escapes markup, and shows control, zero-width and
// bidirectional formatting characters as code points.
func (writer *bundleWriter) writeElements(tag string, texts ...string) {
	for _, text := range texts {
		writer.WriteString("<" + tag + ">")
		for _, character := range text {
			switch {
			case character == '<' || character == '>' || character == '&':
				fmt.Fprintf(writer, "&#%d;", character)
			case character < ' ' && character != '\n', character >= 0x7f && character <= 0x9f, character == 0x061c, character == 0xfeff,
				character >= 0x200b && character <= 0x200f, character >= 0x2028 && character <= 0x202e, character >= 0x2060 && character <= 0x2069:
				fmt.Fprintf(writer, "<i>[%U]</i>", character)
			default:
				writer.WriteRune(character)
			}
		}
		writer.WriteString("</" + tag + ">\n")
	}
}
