package importer

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/vinterhall/vinterdb/internal/base/delimited"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// maxHeaderLine limits the search for the header below titles and export details.
	maxHeaderLine = 100

	ordinalIgnored = -1
	ordinalUnknown = -2
)

// header describes the layout of a file.
type header struct {
	format delimited.Format
	// line is 0 if the names come from Options.Columns.
	line  int
	names []string
	// ordinals has each field's column, ordinalIgnored or ordinalUnknown.
	ordinals    []int
	isAllQuoted bool
}

func openReader(file *io.SectionReader, format delimited.Format) *delimited.Reader {
	return delimited.NewReader(delimited.DecodeText(io.NewSectionReader(file, 0, file.Size())), format)
}

// foldName makes "Unit Price" equal to "unit_price".
func foldName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsSpace(character) || strings.ContainsRune("_-.", character) {
			return -1
		}
		return unicode.ToLower(character)
	}, norm.NFKC.String(name))
}

// newColumnFinder returns the function that gives the ordinal for a name in a header. It disregards a mapping to a column that schema lacks.
func newColumnFinder(schema *table.Schema, mapping map[string]string) func(string) int {
	folded, mapped := map[string]int{}, map[string]int{}
	for ordinal, column := range schema.Columns {
		if _, isAmbiguous := folded[foldName(column.Name)]; isAmbiguous {
			folded[foldName(column.Name)] = ordinalUnknown
		} else if !column.Hidden {
			folded[foldName(column.Name)] = ordinal
		}
	}
	for name, columnName := range mapping {
		if ordinal := schema.FindOrdinal(columnName); columnName == "" {
			mapped[foldName(name)] = ordinalIgnored
		} else if ordinal >= 0 {
			mapped[foldName(name)] = ordinal
		}
	}
	return func(name string) int {
		if ordinal, isMapped := mapped[foldName(name)]; isMapped {
			return ordinal
		} else if ordinal := schema.FindOrdinal(name); ordinal >= 0 {
			return ordinal
		} else if ordinal, isKnown := folded[foldName(name)]; isKnown {
			return ordinal
		}
		return ordinalUnknown
	}
}

// findHeader returns the separator and the line that name the most columns of the table. Counting
// separators instead would be misled by titles, decimal commas and text.
func findHeader(file *io.SectionReader, schema *table.Schema, options Options) (best header, err error) {
	for name, columnName := range options.Mapping {
		if columnName != "" && schema.FindOrdinal(columnName) < 0 {
			return best, fmt.Errorf("--map %q: the table has no column %q", name+"="+columnName, columnName)
		}
	}
	findColumn := newColumnFinder(schema, options.Mapping)
	separators := []string{",", ";", "\t", "|"}
	if options.Separator != "" {
		separators = []string{options.Separator}
	}
	bestScore, firstText := 0, ""
	var syntaxErr error
	for _, separator := range separators {
		format := delimited.Format{Separator: separator, Quote: '"', TrimsSpaces: true}
		for reader := openReader(file, format); reader.Line() < maxHeaderLine; {
			fields, err := reader.ReadRecord()
			if errors.Is(err, io.EOF) {
				break
			} else if errors.As(err, new(*delimited.SyntaxError)) {
				syntaxErr = err
				break
			} else if err != nil {
				return best, err
			} else if isBlank(fields) {
				continue
			}
			candidate := header{format: format, line: reader.Line(), names: listTexts(fields), isAllQuoted: isAllQuoted(fields)}
			if firstText == "" {
				firstText = strings.Join(candidate.names, separator)
			}
			if options.Columns != nil {
				candidate = header{format: format, names: options.Columns}
			}
			if score := candidate.matchNames(findColumn); score > bestScore && len(fields) == len(candidate.names) {
				best, bestScore = candidate, score
			} else if score > 0 && len(options.Columns) > 1 && len(fields) == len(options.Columns) {
				return best, newContentError("line %d has the %d fields of --columns with either separator %q or %q; pass --separator", reader.Line(), len(fields), best.format.Separator, separator)
			}
			if options.Columns != nil {
				break
			}
		}
	}
	if bestScore == 0 {
		return best, describeMissingHeader(firstText, syntaxErr, schema, options)
	}
	best.format.TrimsSpaces = best.isPadded(file)
	return best, nil
}

// matchNames sets ordinals, and returns the number of distinct columns among them.
func (h *header) matchNames(findColumn func(string) int) (columnCount int) {
	for _, name := range h.names {
		ordinal := findColumn(name)
		if name == "" && h.line == 0 {
			ordinal = ordinalIgnored
		} else if ordinal >= 0 && !slices.Contains(h.ordinals, ordinal) {
			columnCount++
		}
		h.ordinals = append(h.ordinals, ordinal)
	}
	return columnCount
}

// listColumns returns the ordinals that the file supplies, in the table's order.
func (h *header) listColumns() []int {
	return slices.DeleteFunc(slices.Sorted(slices.Values(h.ordinals)), func(ordinal int) bool { return ordinal < 0 })
}

func describeMissingHeader(firstText string, syntaxErr error, schema *table.Schema, options Options) error {
	switch {
	case firstText == "" && syntaxErr != nil:
		return newContentError("%w", syntaxErr)
	case firstText == "":
		return newContentError("the file is empty")
	case !utf8.ValidString(firstText) || strings.Contains(firstText, "\x00"):
		return newContentError("the file %s", notUTF8)
	case options.Columns != nil:
		return newContentError("expected a first row with the %d fields of --columns, out of %q; actual %.100q", len(options.Columns), listAbsentColumns(schema, nil, isAnyColumn), firstText)
	}
	return newContentError("no header: none of the first %d lines names one of the columns %q; the file starts with %.100q. Use --columns for a file without a header, or --map or --separator",
		maxHeaderLine, listAbsentColumns(schema, nil, isAnyColumn), firstText)
}

// isPadded reports whether the header has a space after a separator. Otherwise spaces in text are data.
func (h *header) isPadded(file *io.SectionReader) bool {
	for reader := openReader(file, delimited.Format{Separator: h.format.Separator}); ; {
		if fields, err := reader.ReadRecord(); err != nil || reader.Line() >= h.line {
			return len(fields) > 1 && strings.HasPrefix(fields[1].Text, " ") && h.line > 0
		}
	}
}

func isAnyColumn(*table.Column) bool { return true }

func listAbsentColumns(schema *table.Schema, ordinals []int, isRelevant func(*table.Column) bool) (names []string) {
	for ordinal := range schema.Columns {
		if column := &schema.Columns[ordinal]; !column.Hidden && !slices.Contains(ordinals, ordinal) && isRelevant(column) {
			names = append(names, column.Name)
		}
	}
	return names
}

// checkColumns ignores an unknown name only if no column is left that it could be a misspelling of.
func (h *header) checkColumns(schema *table.Schema, report *Report) error {
	absent := listAbsentColumns(schema, h.ordinals, isAnyColumn)
	for index, ordinal := range h.ordinals {
		switch name, first := h.names[index], slices.Index(h.ordinals, ordinal); {
		case ordinal >= 0 && first < index:
			return newContentError("header: columns %d and %d both name %q", first+1, index+1, schema.Columns[ordinal].Name)
		case ordinal != ordinalUnknown || name == "":
		case len(absent) > 0:
			return newContentError("header, column %d: the table has no column %.100q, and the file lacks %q. Assign it with --map %.200q, or ignore it with --map %.200q",
				index+1, name, absent, name+"="+absent[0], name+"=")
		default:
			h.ordinals[index] = ordinalIgnored
			report.addNote("Column %d (%.100q) is not in the table and was ignored", index+1, name)
		}
	}
	isRequired := func(column *table.Column) bool { return !column.Nullable && !hasDefault(column) }
	if required := listAbsentColumns(schema, h.ordinals, isRequired); len(required) > 0 {
		return newContentError("header: the columns %q are missing and have no default", required)
	}
	if h.line > 1 {
		report.addNote("The header is on line %d; the lines above it were skipped", h.line)
	}
	if len(absent) > 0 {
		report.addNote("The file lacks %q, so new rows get the defaults", absent)
	}
	return nil
}

func hasDefault(column *table.Column) bool { return column.Default != "" || column.AutoIncrement }

func listTexts(fields []delimited.Field) []string {
	texts := make([]string, len(fields))
	for index, field := range fields {
		texts[index] = strings.TrimSpace(field.Text)
	}
	return texts
}

func hasContent(field delimited.Field) bool { return strings.TrimSpace(field.Text) != "" }

func isBlank(fields []delimited.Field) bool { return !slices.ContainsFunc(fields, hasContent) }

func isAllQuoted(fields []delimited.Field) bool {
	return !slices.ContainsFunc(fields, func(field delimited.Field) bool { return !field.IsQuoted })
}
