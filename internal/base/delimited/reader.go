// Package delimited splits CSV and tab-separated text into records, for `vinterdb import` and LOAD DATA.
//
// encoding/csv does not serve either: it has no escape character or record size limit, rewrites
// CRLF inside values, and does not say whether a field was quoted, which tells NULL from "".
package delimited

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// MaxRecordBytes limits the input that one record may span.
	MaxRecordBytes = 16 << 20
	// NullText is the unquoted field that stands for NULL.
	NullText = `\N`

	defaultBlockBytes = 64 << 10
)

// Format describes the syntax of a file.
type Format struct {
	// Separator ends a field. It must not be empty.
	Separator string
	// Terminator ends a record. If it is empty, each of LF, CRLF and CR does.
	Terminator string
	// Quote encloses a field, and is doubled inside it. Escape starts one of MySQL's escape
	// sequences. Zero disables either.
	Quote, Escape byte
	// TrimsSpaces drops the spaces around a field, outside its quotes.
	TrimsSpaces bool
}

// Field is one value of a record.
type Field struct {
	Text     string
	IsQuoted bool
	// IsNull is set if the field consists of Format.Escape and N.
	IsNull bool
}

// SyntaxError reports malformed input. Line is where the record starts; both numbers start at 1.
type SyntaxError struct {
	Line, Column int
	Problem      string
}

func (err *SyntaxError) Error() string {
	return fmt.Sprintf("line %d, column %d: %s", err.Line, err.Column, err.Problem)
}

// DecodeText returns input as UTF-8, without its byte order mark.
func DecodeText(input io.Reader) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(transform.Nop))
}

// Reader reads records. Fields are substrings of large blocks, so most records allocate nothing.
type Reader struct {
	format     Format
	input      io.Reader
	blockBytes int
	// pending is the input that has been read but not returned. isAtEnd says that no more follows.
	pending string
	isAtEnd bool
	// isSpecial marks the bytes at which a field may end or need decoding.
	isSpecial      [256]bool
	fields         []Field
	line, nextLine int
	// rawRecord is the input that the last record spans.
	rawRecord string
}

// NewReader returns a Reader of input.
func NewReader(input io.Reader, format Format) *Reader {
	reader := &Reader{format: format, input: input, blockBytes: defaultBlockBytes, nextLine: 1}
	for _, character := range append([]byte(format.Separator+format.Terminator+"\r\n"), format.Quote, format.Escape) {
		reader.isSpecial[character] = true
	}
	return reader
}

// Line returns the line on which the last record starts.
func (r *Reader) Line() int { return r.line }

// ReadRecord returns at least one field, or io.EOF. The next call reuses the slice, but not the texts.
func (r *Reader) ReadRecord() ([]Field, error) {
	r.line = r.nextLine
	for !r.isAtEnd || r.pending != "" {
		remaining, problem := r.parseRecord()
		size := len(r.pending) - len(remaining)
		// Close to the end of pending, further input could complete a delimiter and change the result.
		isFinal := r.isAtEnd || len(remaining) > len(r.format.Separator)+len(r.format.Terminator)
		if size > MaxRecordBytes {
			isFinal, problem = true, fmt.Sprintf("the record exceeds %d bytes; a closing quote or the line ends may be missing", MaxRecordBytes)
		}
		if isFinal && problem != "" {
			return nil, &SyntaxError{Line: r.line, Column: len(r.fields), Problem: problem}
		} else if isFinal {
			r.rawRecord, r.pending = r.pending[:size], remaining
			r.nextLine += countLines(r.rawRecord)
			return r.fields, nil
		}
		if err := r.readBlock(); err != nil {
			return nil, err
		}
	}
	return nil, io.EOF
}

// SkipLines discards lineCount lines, or all input if it has fewer. As in MySQL, a terminator inside
// quotes ends a line too. It is a *SyntaxError if the last line ends inside quotes.
func (r *Reader) SkipLines(lineCount int) error {
	for lineCount > 0 {
		if _, err := r.ReadRecord(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if lineCount -= r.countRecordLines(); lineCount < 0 {
			return &SyntaxError{Line: r.line, Column: 1, Problem: "a quoted value continues after the last ignored line; remove the quote, or ignore all of its lines"}
		}
	}
	return nil
}

// countRecordLines returns the number of parts into which unescaped terminators divide rawRecord.
func (r *Reader) countRecordLines() int {
	lineCount, escape := 1, r.format.Escape
	for index := 0; index < len(r.rawRecord); {
		size := r.measureTerminator(r.rawRecord[index:])
		if escape != 0 && escape != r.format.Quote && r.rawRecord[index] == escape {
			size = 2
		} else if size > 0 && index+size < len(r.rawRecord) {
			lineCount++
		}
		index += max(size, 1)
	}
	return lineCount
}

func countLines(record string) int {
	count := strings.Count(record, "\n")
	if strings.Contains(record, "\r") {
		count += strings.Count(record, "\r") - strings.Count(record, "\r\n")
	}
	return max(count, 1)
}

// readBlock at least doubles pending, so parsing a long record repeatedly takes linear time.
func (r *Reader) readBlock() error {
	block := make([]byte, max(r.blockBytes, len(r.pending)))
	size := 0
	for size < len(block) && !r.isAtEnd {
		count, err := r.input.Read(block[size:])
		size, r.isAtEnd = size+count, errors.Is(err, io.EOF)
		if err != nil && !r.isAtEnd {
			return err
		}
	}
	r.pending += string(block[:size])
	return nil
}

// parseRecord fills fields from pending, and returns the input after the record or at the problem.
func (r *Reader) parseRecord() (remaining, problem string) {
	const maxFieldCount = 1 << 16
	r.fields, remaining = r.fields[:0], r.pending
	for len(r.fields) < maxFieldCount {
		var field Field
		field, remaining, problem = r.parseField(r.skipSpaces(remaining))
		r.fields = append(r.fields, field)
		if problem != "" {
			return remaining, problem
		}
		remaining = r.skipSpaces(remaining)
		if size := r.measureTerminator(remaining); size > 0 || remaining == "" {
			return remaining[size:], ""
		}
		var hasSeparator bool
		remaining, hasSeparator = strings.CutPrefix(remaining, r.format.Separator)
		if !hasSeparator {
			return remaining, "text follows the closing quote; a quote inside a quoted value must be doubled"
		}
	}
	return remaining, fmt.Sprintf("the record has more than %d fields", maxFieldCount)
}

func (r *Reader) skipSpaces(text string) string {
	if r.format.TrimsSpaces {
		return strings.TrimLeft(text, " ")
	}
	return text
}

// measureTerminator returns the length of the terminator that text starts with, or 0.
func (r *Reader) measureTerminator(text string) int {
	switch {
	case r.format.Terminator != "":
		if strings.HasPrefix(text, r.format.Terminator) {
			return len(r.format.Terminator)
		}
	case strings.HasPrefix(text, "\r\n"):
		return 2
	case text != "" && (text[0] == '\n' || text[0] == '\r'):
		return 1
	}
	return 0
}

func (r *Reader) parseField(text string) (field Field, remaining, problem string) {
	quote, escape := r.format.Quote, r.format.Escape
	field.IsQuoted = quote != 0 && text != "" && text[0] == quote
	if field.IsQuoted {
		text = text[1:]
	}
	// The value is decoded followed by text[start:end].
	var decoded []byte
	start, end := 0, 0
scan:
	for ; end < len(text); end++ {
		switch character, hasNext := text[end], end+1 < len(text); {
		case !r.isSpecial[character]:
		case field.IsQuoted && character == quote:
			if !hasNext || text[end+1] != quote {
				break scan
			}
			end++
			decoded, start = append(decoded, text[start:end]...), end+1
		case character == escape && escape != 0 && escape != quote && hasNext:
			end++
			decoded, start = append(append(decoded, text[start:end-1]...), decodeEscape(text[end])), end+1
		case !field.IsQuoted && (strings.HasPrefix(text[end:], r.format.Separator) || r.measureTerminator(text[end:]) > 0):
			break scan
		}
	}
	field.Text = text[start:end]
	if decoded != nil {
		field.Text = string(decoded) + field.Text
	}
	if r.format.TrimsSpaces && !field.IsQuoted {
		field.Text = strings.TrimRight(field.Text, " ")
	}
	field.IsNull = escape != 0 && field.Text == "N" && text[0] == escape
	switch {
	case !field.IsQuoted:
		return field, text[end:], ""
	case end == len(text):
		return field, "", "the closing quote is missing"
	}
	return field, text[end+1:], ""
}

func decodeEscape(character byte) byte {
	if index := strings.IndexByte("0bnrtZ", character); index >= 0 {
		return "\x00\b\n\r\t\x1a"[index]
	}
	return character
}
