package console

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/table"
)

// search selects rows by bounds, which have the meaning that they have in SQL, and by a substring.
type search struct {
	// query and keyRange select a superset of the rows, unless an index holds the whole values of the bounded columns.
	query    audit.Query
	keyRange claim.KeyRange
	schema   *table.Schema
	// from and to are inclusive bounds on the leading columns of ordinals.
	ordinals []int
	from, to []table.Value
	// dayPositions are the positions before the last at which both bounds have one date without a time.
	dayPositions []int
	// lowercaseText, unless empty, must occur in a visible column.
	lowercaseText string
	// isExact says that query has every bound, without rounding. isEmpty says that no value of the types can match.
	isExact, isEmpty bool
}

// newSearch applies the request's bounds to its "column", or else to its index.
func (console *Console) newSearch(selected selection, request apiRequest) (_ search, err error) {
	schema, query := selected.Schema, selected.query
	if columns := request.Values["by"]; len(columns) > 0 && !request.Has("column") {
		if columns, err = console.translateColumns(request, schema, columns); err != nil {
			return search{}, err
		}
		if query.Index, err = findIndexName(schema, query.Index, columns); err != nil {
			return search{}, err
		}
	}
	ordinals, err := listSearchOrdinals(schema, query.Index, request)
	if err != nil {
		return search{}, err
	}
	result := search{query: query, schema: schema, ordinals: ordinals, lowercaseText: strings.ToLower(strings.TrimSpace(request.Get("text")))}
	if count := max(len(query.From), len(query.To)); count > len(ordinals) {
		return result, fmt.Errorf("%w: %d values for %d columns", audit.ErrInvalidQuery, count, len(ordinals))
	}
	result.query.From, result.query.To = result.normalizeBound(query.From), result.normalizeBound(query.To)
	result.adjustUpperBound()
	var fromErr, toErr error
	result.from, fromErr = result.parseBound(result.query.From)
	result.to, toErr = result.parseBound(result.query.To)
	if err := cmp.Or(fromErr, toErr); err != nil {
		return result, err
	}
	result.removeMemberRange()
	result.expandLeadingDates()
	result.widenBounds()
	if !request.Has("column") {
		result.keyRange, err = result.query.EncodeRange(schema)
	}
	return result, err
}

// translateColumns returns the names in schema of columns, which the page may have chosen at another height.
func (console *Console) translateColumns(request apiRequest, schema *table.Schema, columns []string) ([]string, error) {
	if names := listColumns(schema); !slices.ContainsFunc(columns, func(name string) bool { return !slices.Contains(names, name) }) {
		return columns, nil
	}
	renamed, err := console.findRenamedColumns(request, schema)
	translated := make([]string, len(columns))
	for position, name := range columns {
		translated[position] = cmp.Or(renamed[name], name)
	}
	return translated, err
}

// findIndexName returns an index that starts with columns. The page chose preferredName at another height, where
// that index may have had other columns.
func findIndexName(schema *table.Schema, preferredName string, columns []string) (string, error) {
	var names []string
	for _, index := range schema.ListIndexes() {
		if described := describeIndex(schema, index); slices.Equal(described.Columns[:min(len(columns), len(described.Columns))], columns) {
			names = append(names, described.Name)
		}
	}
	switch {
	case len(names) == 0:
		return "", fmt.Errorf("%w: at that height, no index starts with the columns %q", audit.ErrNotFound, columns)
	case slices.Contains(names, preferredName):
		return preferredName, nil
	}
	return names[0], nil
}

func listSearchOrdinals(schema *table.Schema, indexName string, request apiRequest) ([]int, error) {
	if request.Has("column") {
		ordinal, err := findColumnOrdinal(schema, request.Get("column"))
		return []int{ordinal}, err
	}
	keyRange, err := (&audit.Query{Table: schema.QualifiedName(), Index: indexName}).EncodeRange(schema)
	return schema.GetIndex(keyRange.Index).Ordinals(), err
}

func findColumnOrdinal(schema *table.Schema, name string) (int, error) {
	ordinal := slices.IndexFunc(schema.Columns, func(column table.Column) bool { return column.Name == name })
	if ordinal < 0 {
		return 0, fmt.Errorf("%w: column=%q; the columns at that height are %q", audit.ErrNotFound, name, listColumns(schema))
	} else if !schema.IsPublicColumn(schema.Columns[ordinal].ID) {
		return 0, fmt.Errorf("%w: the console cannot search or sort by the confidential column %q; use SQL", audit.ErrInvalidQuery, name)
	}
	return ordinal, nil
}

// adjustUpperBound handles the last column of the upper bound: "at most" excludes NULL, which sorts first in an
// index, and a date without a time includes that whole day.
func (search *search) adjustUpperBound() {
	query, position := &search.query, len(search.query.To)-1
	if position < 0 || len(query.From) > len(query.To) || query.To[position] == offline.NullText {
		return
	}
	column := &search.schema.Columns[search.ordinals[position]]
	if column.Nullable && !hasMembers(&column.Type) && slices.Equal(query.From, query.To[:position]) {
		query.From = append(slices.Clip(query.From), string(column.Type.AppendPrintableText(nil, column.Type.GetMinimum())))
	}
	if endOfDay, isDate := formatEndOfDay(&column.Type, query.To[position]); isDate {
		query.To = append(slices.Clone(query.To[:position]), endOfDay)
	}
}

// formatEndOfDay returns the last value of columnType on the day that text names, if text is a date without a time.
func formatEndOfDay(columnType *table.Type, text string) (endOfDay string, isDate bool) {
	midnight, err := time.Parse(time.DateOnly, text)
	if err != nil || columnType.ValueKind() != table.KindDatetime {
		return "", false
	}
	return string(columnType.AppendPrintableText(nil, columnType.GetEndOfDay(table.NewDatetime(midnight.UnixMicro())))), true
}

// expandLeadingDates makes a date before the last bounded column match its whole day. The index does not order a day's
// rows by the later columns, so the query ends at the first such date and matchesRow checks the rest.
func (search *search) expandLeadingDates() {
	from, to := search.query.From, search.query.To
	for position := 0; position < min(len(from), len(to), max(len(search.from), len(search.to))-1) && from[position] == to[position]; position++ {
		endOfDay, isDate := formatEndOfDay(&search.schema.Columns[search.ordinals[position]].Type, to[position])
		if !isDate || endOfDay == to[position] {
			continue
		}
		if len(search.dayPositions) == 0 {
			search.query.From, search.query.To = from[:position+1], append(slices.Clone(to[:position]), endOfDay)
		}
		search.dayPositions = append(search.dayPositions, position)
	}
}

// removeMemberRange removes a range of an ENUM or SET from the query. An index orders members by number, and SQL compares their text.
func (search *search) removeMemberRange() {
	query := &search.query
	last := max(len(query.From), len(query.To)) - 1
	if !slices.Equal(query.From, query.To) && hasMembers(&search.schema.Columns[search.ordinals[last]].Type) {
		query.From, query.To = query.From[:min(last, len(query.From))], query.To[:min(last, len(query.To))]
	}
}

func hasMembers(columnType *table.Type) bool {
	return columnType.Kind == table.TypeEnum || columnType.Kind == table.TypeSet
}

func checkComparable(column *table.Column) error {
	if column.Type.Kind == table.TypeJSON {
		return fmt.Errorf("%w: the JSON column %q cannot be compared or sorted; search for a text instead", audit.ErrInvalidQuery, column.Name)
	}
	return nil
}

// containsText compares character by character, as LIKE does.
func containsText(text, substring string, collation table.Collation) bool {
	characters, length := []rune(text), len([]rune(substring))
	for start := 0; start+length <= len(characters); start++ {
		if collation.Compare(string(characters[start:start+length]), substring) == 0 {
			return true
		}
	}
	return false
}

func (search *search) parseBound(bound []string) (values []table.Value, _ error) {
	for position, text := range bound {
		column := &search.schema.Columns[search.ordinals[position]]
		if err := checkComparable(column); err != nil {
			return nil, err
		}
		value, err := parseLiteral(column, text)
		if err != nil {
			return nil, fmt.Errorf("%w: value %q for column %q of type %s: %w", audit.ErrInvalidQuery, text, column.Name, column.Type, err)
		}
		values = append(values, value)
	}
	return values, nil
}

func (search *search) matchesRow(values []table.Value) bool {
	if last := len(search.to) - 1; last >= len(search.from) && !search.to[last].IsNull() && values[search.ordinals[last]].IsNull() {
		return false // "At most" excludes NULL.
	}
	if search.compareWithBound(values, search.from) < 0 || search.compareWithBound(values, search.to) > 0 {
		return false
	}
	for ordinal, value := range values {
		column := &search.schema.Columns[ordinal]
		if search.lowercaseText != "" && !column.Hidden && !value.IsSealed() && column.Type.IsCharacterString() && containsText(value.Text(), search.lowercaseText, column.Type.Collation) {
			return true
		}
	}
	return search.lowercaseText == "" || slices.ContainsFunc(formatValues(search.schema, values), func(value *cell) bool {
		return value != nil && strings.Contains(strings.ToLower(value.Text), search.lowercaseText)
	})
}

func (search *search) compareWithBound(values, bound []table.Value) int {
	for position, limit := range bound {
		ordinal := search.ordinals[position]
		value := values[ordinal]
		if columnType := &search.schema.Columns[ordinal].Type; slices.Contains(search.dayPositions, position) &&
			table.Compare(value, limit, columnType.Collation) >= 0 && table.Compare(value, columnType.GetEndOfDay(limit), columnType.Collation) <= 0 {
			continue
		}
		if columnType := &search.schema.Columns[ordinal].Type; hasMembers(columnType) && !value.IsNull() {
			value = table.NewString(columnType.FormatValue(value))
		}
		if order := table.Compare(value, limit, search.schema.Columns[ordinal].Type.Collation); order != 0 {
			return order
		}
	}
	return 0
}
