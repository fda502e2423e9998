package offline

import (
	"bytes"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/proof"
)

// htmlWriter writes the parts that all versions of a bundle share, so its output must never change.
// html/template is not used, because its escaping can change between Go releases.
type htmlWriter struct {
	bytes.Buffer
	// isEscaped selects the characters that are shown as code points.
	isEscaped func(rune) bool
	// keepsSequences shows CRLF as one line break, and leaves the joiners and selectors within emoji unescaped.
	keepsSequences bool
	// maxBytes is the length above which texts are omitted. The caller must not use a longer result.
	maxBytes int
}

// writeElements writes one element per text, with markup escaped.
func (writer *htmlWriter) writeElements(tag string, texts ...string) {
	for _, text := range texts {
		writer.WriteString("<" + tag + ">")
		writer.writeText(text)
		writer.WriteString("</" + tag + ">\n")
	}
}

func (writer *htmlWriter) writeText(text string) {
	for offset, character := range text {
		switch {
		case writer.Len() > writer.maxBytes:
			return
		case writer.keepsSequences && strings.HasPrefix(text[offset:], "\r\n"):
		case writer.keepsSequences && continuesEmoji(text[:offset], character):
			writer.WriteRune(character)
		case character == '<' || character == '>' || character == '&':
			fmt.Fprintf(writer, "&#%d;", character)
		case writer.isEscaped(character):
			fmt.Fprintf(writer, "<i>[%U]</i>", character)
		default:
			writer.WriteRune(character)
		}
	}
}

// continuesEmoji reports whether character is a joiner or presentation selector, and prefix ends with an emoji.
func continuesEmoji(prefix string, character rune) bool {
	const joiner, selector = '\u200d', '\ufe0f'
	if character == joiner {
		prefix = strings.TrimSuffix(prefix, string(selector))
	} else if character != selector {
		return false
	}
	previous, _ := utf8.DecodeLastRuneInString(prefix)
	return 0x2600 <= previous && previous <= 0x2bff || 0x1f000 <= previous && previous <= 0x1faff
}

// writeValues writes one cell per column. It is empty if values lacks the column.
func (writer *htmlWriter) writeValues(values Values, columns ...string) {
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

func (writer *htmlWriter) writeRowTable(columns []string, rows []Values) {
	writer.WriteString("<table>\n<tr>\n")
	writer.writeElements("th", columns...)
	for _, values := range rows {
		writer.WriteString("<tr>\n")
		writer.writeValues(values, columns...)
	}
	writer.WriteString("</table>\n")
}

// finishReport appends footer, and returns the file up to its embedded document.
func (writer *htmlWriter) finishReport(footer string, networkID proof.Hash) []byte {
	fmt.Fprintf(writer, "%s<p>Network: <code>%s</code></p>\n", footer, networkID)
	return writer.Bytes()
}
