package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/delimited"
	"github.com/vinterhall/vinterdb/proof/table"
)

// source reads a file as rows of the target table.
type source struct {
	*target
	options  Options
	file     *io.SectionReader
	header   header
	notation Notation
	// columns holds the ordinals that the file supplies, in the table's order.
	columns []int
	// uniqueIndexes are those whose columns the file supplies.
	uniqueIndexes []*table.Index

	// The remaining fields are set by validateRows.
	rowCount int
	// hasKeylessRow says that no unique index would reject a second copy of some row.
	hasKeylessRow bool
	// lastKeyAssignmentLine is the last line with record.assignsPrimaryKey, or 0. All earlier rows have it too.
	lastKeyAssignmentLine int
}

func openSource(file *io.SectionReader, destination *target, options Options, report *Report) (_ *source, err error) {
	file = io.NewSectionReader(newVerifiedFile(file), 0, file.Size())
	s := &source{target: destination, options: options, file: file, notation: options.Notation}
	s.header, err = findHeader(file, s.schema, options)
	if err != nil {
		return nil, err
	} else if err := s.header.checkColumns(s.schema, report); err != nil {
		return nil, err
	}
	s.columns = s.header.listColumns()
	for _, index := range s.schema.ListIndexes() {
		if index.Unique && !slices.ContainsFunc(index.Ordinals(), func(ordinal int) bool { return !slices.Contains(s.columns, ordinal) }) {
			s.uniqueIndexes = append(s.uniqueIndexes, index)
		}
	}
	if options.UpdatesExisting && len(s.uniqueIndexes) == 0 {
		return nil, newContentError("--update needs a file with the columns of the primary key or of a unique key")
	}
	return s, nil
}

// scanRecords calls visit for each record below the header that is not blank.
func (s *source) scanRecords(ctx context.Context, visit func(line int, fields []delimited.Field) error) error {
	for reader := openReader(s.file, s.header.format); ctx.Err() == nil; {
		fields, err := reader.ReadRecord()
		switch {
		case errors.Is(err, io.EOF) || s.options.LastLine > 0 && reader.Line() > s.options.LastLine:
			return nil
		case err == nil && reader.Line() > s.header.line && !isBlank(fields):
			err = visit(reader.Line(), fields)
		case err != nil && errors.As(err, new(*delimited.SyntaxError)):
			err = newContentError("%w", err)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// ignoresQuotes reports whether every field has quotes, which then do not distinguish an empty text from an empty cell.
func (s *source) ignoresQuotes(fields []delimited.Field) bool {
	return s.header.isAllQuoted && isAllQuoted(fields)
}

// fieldError reports a value that its column cannot take. index counts fields from 0.
type fieldError struct {
	line, index int
	name, text  string
	problem     error
}

func (err *fieldError) Error() string {
	return fmt.Sprintf("line %d, column %d (%.100q): %.100q %v", err.line, err.index+1, err.name, err.text, err.problem)
}

func (err *fieldError) Unwrap() error { return err.problem }

// countJoinedRows returns the number of lines of a record if each of them, read without quotes, has as many
// fields as the record. Otherwise it returns 1.
func countJoinedRows(fields []delimited.Field, separator string) int {
	lineCount, fieldCount := 1, 0
	for _, field := range fields {
		fieldCount++
		if !field.IsQuoted || len(fields) == 1 || !strings.ContainsAny(field.Text, "\r\n") {
			continue
		}
		// The quotes keep the first and the last part from being dropped as empty lines.
		for index, part := range strings.FieldsFunc(`"`+field.Text+`"`, func(character rune) bool { return character == '\r' || character == '\n' }) {
			if index > 0 && fieldCount != len(fields) {
				return 1
			} else if index > 0 {
				lineCount, fieldCount = lineCount+1, 1
			}
			fieldCount += strings.Count(part, separator)
		}
	}
	if fieldCount != len(fields) {
		return 1
	}
	return lineCount
}

// convertRecord fills row, which is indexed by ordinal. It continues after a problem, because
// each field can determine the notation.
func (s *source) convertRecord(row []table.Value, line int, fields []delimited.Field) (problems []error) {
	names := s.header.names
	if len(fields) > len(names) || strings.Join(names[len(fields):], "") != "" || slices.ContainsFunc(s.header.ordinals[len(fields):], func(ordinal int) bool { return ordinal >= 0 }) {
		return []error{fmt.Errorf("line %d: expected %d fields, actual %d; a value that contains %q needs quotes, and --last-line excludes a footer", line, len(names), len(fields), s.header.format.Separator)}
	}
	if len(fields) > 1 && slices.EqualFunc(fields, names, func(field delimited.Field, name string) bool { return field.Text == name }) {
		return []error{fmt.Errorf("line %d repeats the column names; remove it", line)}
	}
	if lineCount := countJoinedRows(fields, s.header.format.Separator); lineCount > 1 && !s.options.AllowsMultiline {
		return []error{fmt.Errorf("a quote joins lines %d to %d into one row, but each has the fields of a row; remove or double the quote, or pass --multiline if it is one row", line, line+lineCount-1)}
	}
	ignoresQuotes := s.ignoresQuotes(fields)
	for index, field := range fields {
		var problem error
		if ordinal := s.header.ordinals[index]; ordinal >= 0 {
			field.IsNull = !field.IsQuoted && field.Text == delimited.NullText
			field.IsQuoted = field.IsQuoted && !ignoresQuotes
			row[ordinal], problem = s.convertField(&s.schema.Columns[ordinal], field)
		} else if ordinal == ordinalUnknown && hasContent(field) {
			problem = errors.New(`is in a column without a name; name it in the header, or ignore it with --map "="`)
		}
		if problem != nil {
			problems = append(problems, &fieldError{line: line, index: index, name: names[index], text: field.Text, problem: problem})
		}
	}
	return problems
}
