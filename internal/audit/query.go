package audit

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The classes of errors that are not the prover's fault.
var (
	// ErrInvalidQuery means that the query is malformed or exceeds a limit.
	ErrInvalidQuery = errors.New("invalid query")
	// ErrNotFound means that the table or index does not exist at the height.
	ErrNotFound = errors.New("not found")
	// ErrUnavailable means that the same query may succeed later.
	ErrUnavailable = errors.New("proof is not available now")
)

// Query is an auditor's question. Key values are in printable text form, or offline.NullText.
type Query struct {
	// Table is "DATABASE.TABLE", as table.SplitQualifiedName reads it.
	Table string `json:"table,omitempty"`
	// Database selects a database export, with the changes up to ChangesTo unless that is 0. Segment is an index of its segments.
	Database  string       `json:"database,omitempty"`
	ChangesTo proof.Height `json:"changes_to,omitempty"`
	Segment   int          `json:"segment,omitempty"`
	// Index names a secondary index. Empty means the primary key.
	Index string `json:"index,omitempty"`
	// Key selects the rows whose leading index columns have these values. Otherwise From and To are
	// inclusive bounds on the leading columns, and an empty one is unbounded.
	Key  []string `json:"key,omitempty"`
	From []string `json:"from,omitempty"`
	To   []string `json:"to,omitempty"`
	// Height or Time selects the state. Without either, it is the newest one.
	Height proof.Height     `json:"height,omitempty"`
	Time   *proof.Timestamp `json:"time,omitempty"`
	// FromHeight is the first height of a query for changes, transactions or a replay, which ends at the selected state.
	FromHeight proof.Height `json:"from_height,omitempty"`
	// FromTime instead selects the first height with at least that timestamp. A replay does not take it.
	FromTime *proof.Timestamp `json:"from_time,omitempty"`
	// Part restricts a query for the changes of all rows, which must then have Height or Time.
	Part claim.Part `json:"part,omitzero"`
	// Disclose adds the confidential values that the party can read to a proof of rows or changes, or to an export. Grant must have its scope.
	Disclose bool `json:"disclose,omitempty"`
	// KeyChangesAfter is the membership hash of the auditor's trusted statement. A proof then omits the key changes up to it.
	KeyChangesAfter proof.Hash `json:"key_changes_after,omitzero"`
	// Party restricts a query for transactions to those of one party.
	Party string `json:"party,omitempty"`
	// StatementHeight and CheckpointHeight tie the streams of a replay to the roots in its ReplayPlan.
	StatementHeight  proof.Height `json:"statement_height,omitempty"`
	CheckpointHeight proof.Height `json:"checkpoint_height,omitempty"`

	// Grant limits which definitions and values from under other table names the proof may reveal. The zero value allows all.
	Grant httpapi.Grant `json:"-"`
}

// ParseTableName returns the two parts of Table.
func (query *Query) ParseTableName() (name history.Name, err error) {
	name.Database, name.Table = table.SplitQualifiedName(query.Table, "")
	if name.Database == "" || name.Table == "" {
		return name, fmt.Errorf("%w: table=%q must have the form DATABASE.TABLE", ErrInvalidQuery, query.Table)
	}
	return name, nil
}

// EncodeRange returns the key range that the query selects in schema.
func (query *Query) EncodeRange(schema *table.Schema) (keyRange claim.KeyRange, err error) {
	index := schema.GetIndex(table.PrimaryIndex)
	if query.Index != "" {
		index = schema.FindIndex(query.Index)
		if index == nil {
			var names []string
			for _, existing := range schema.ListIndexes() {
				names = append(names, existing.Name)
			}
			return keyRange, fmt.Errorf("%w: index=%q; the indexes of table %q at that height are %q", ErrNotFound, query.Index, query.Table, names)
		}
	}
	from, to := query.From, query.To
	if len(query.Key) > 0 {
		if len(from)+len(to) > 0 {
			return keyRange, fmt.Errorf("%w: key excludes from and to", ErrInvalidQuery)
		}
		from, to = query.Key, query.Key
	}
	keyRange.Index = index.ID
	keyRange.From, err = encodeBound(schema, index, from)
	if err != nil {
		return keyRange, err
	}
	keyRange.To, err = encodeBound(schema, index, to)
	return keyRange, err
}

func encodeBound(schema *table.Schema, index *table.Index, texts []string) (bound []byte, err error) {
	if len(texts) > len(index.Columns) {
		return nil, fmt.Errorf("%w: %d key values for the %d columns of index %q", ErrInvalidQuery, len(texts), len(index.Columns), index.Name)
	}
	for position, text := range texts {
		column := schema.GetColumn(index.Columns[position])
		value, err := ParseKeyValue(column, text)
		if err != nil {
			return nil, fmt.Errorf("%w: key value %q for column %q of type %s: %w", ErrInvalidQuery, text, column.Name, column.Type, err)
		}
		bound = schema.AppendIndexKeyValue(bound, index, position, value)
	}
	return bound, nil
}

// ParseKeyValue parses one key value of a Query. It takes offline.NullText literally
// for a text column that cannot be NULL.
func ParseKeyValue(column *table.Column, text string) (table.Value, error) {
	if text == offline.NullText && (column.Nullable || !column.Type.HoldsText()) {
		return table.Value{}, nil
	}
	value, err := column.Type.ParsePrintableText(text)
	switch {
	case err != nil:
	case column.Type.HasAmbiguousText(value):
		err = errors.New("it denotes both the empty set and the empty member; select a wider range")
	case value.Kind() == table.KindFloat32 && isRoundedFloat(text, column.Type.FormatValue(value), value):
		err = fmt.Errorf("%w: it would be rounded to %s", table.ErrInvalidValue, column.Type.FormatValue(value))
	}
	return value, err
}

// isRoundedFloat reports whether text is neither the number that value prints as nor the number that it holds.
func isRoundedFloat(text, printedText string, value table.Value) bool {
	requested, _ := strconv.ParseFloat(text, 64)
	printed, _ := strconv.ParseFloat(printedText, 64)
	return requested != printed && requested != value.Float64()
}
