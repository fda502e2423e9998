// Package keytext shows encoded keys as they were written. An encoded key has lost the case and accents
// that its collation ignores, so the text comes from a row that has or had the key.
package keytext

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Key is an encoded key with the decoded rows that supply its spelling.
type Key struct {
	Schema  *table.Schema
	Index   *table.Index
	Encoded []byte
	Rows    [][]table.Value
}

// NewPrimaryKey returns a key without rows.
func NewPrimaryKey(schema *table.Schema, encoded []byte) Key {
	return Key{Schema: schema, Index: schema.GetIndex(table.PrimaryIndex), Encoded: encoded}
}

// RestoreValues returns the result of table.Schema.RestoreKey.
func (key Key) RestoreValues() (values []table.Value, isExact bool) {
	return key.Schema.RestoreKey(key.Index, key.Encoded, key.Rows...)
}

func (key Key) isExact() bool {
	_, isExact := key.RestoreValues()
	return isExact
}

// String returns a text such as (7, "Müller"), or hexadecimal digits if the key does not decode.
func (key Key) String() string {
	values, isExact := key.RestoreValues()
	if len(values) == 0 {
		return fmt.Sprintf("0x%x", key.Encoded)
	}
	texts := make([]string, len(values))
	for position, value := range values {
		columnType := &key.Schema.Columns[key.Index.Ordinals()[position]].Type
		texts[position] = string(columnType.AppendPrintableText(nil, value))
		if columnType.IsCharacterString() {
			texts[position] = strconv.Quote(texts[position])
		}
	}
	text := "(" + strings.Join(texts, ", ") + ")"
	if !isExact {
		text += table.InexactKeyNote
	}
	return text
}

// WithRow adds encodedRow to the key's rows if it decodes and has the key.
func (key Key) WithRow(encodedRow []byte) Key {
	actual, err := key.Schema.AppendIndexEntry(nil, key.Index, nil, encodedRow)
	if err != nil || !bytes.Equal(actual, key.Encoded) {
		return key
	}
	values := make([]table.Value, len(key.Schema.Columns))
	if err := key.Schema.DecodeColumns(values, encodedRow, key.Index.ColumnSet()); err == nil {
		key.Rows = append(key.Rows[:len(key.Rows):len(key.Rows)], values)
	}
	return key
}

// Finder looks up the rows of keys in Snapshot. It serves messages, so a failed read only leaves a key inexact.
type Finder struct {
	Store    *state.Store
	Snapshot *state.Snapshot
}

// FindPrimaryKey returns the key of an existing or deleted row.
func (finder Finder) FindPrimaryKey(schema *table.Schema, encoded []byte) Key {
	key := NewPrimaryKey(schema, encoded)
	if key.isExact() {
		return key
	}
	version, _, err := finder.Snapshot.GetVersion(schema.ID, encoded)
	if err == nil && version.IsTombstone && version.HasPrevious {
		version, err = finder.Store.ReadVersion(schema.ID, version.Previous)
	}
	if err != nil {
		return key
	}
	return key.WithRow(version.Row)
}

// FindAbortKey returns the key that outcome names in the table of schema, which may be nil. encodedBody is
// that of the aborted transaction, or nil. It supplies the rows that were never stored.
func (finder Finder) FindAbortKey(schema *table.Schema, outcome *proof.Outcome, encodedBody []byte) Key {
	if schema == nil || len(outcome.Key) == 0 {
		return Key{Schema: schema}
	}
	var key Key
	if index := schema.FindIndex(outcome.Detail); outcome.Code == proof.OutcomeDuplicateKey && index != nil && index.ID != table.PrimaryIndex {
		key = finder.findUniqueKey(Key{Schema: schema, Index: index, Encoded: outcome.Key})
	} else {
		key = finder.FindPrimaryKey(schema, outcome.Key)
	}
	if key.isExact() {
		return key
	}
	body, err := txbody.Decode(encodedBody)
	if err != nil {
		return key
	}
	for _, access := range body.Tables {
		for _, write := range access.Writes {
			if access.ID == schema.ID && len(key.Rows) == 0 {
				key = key.WithRow(write.Row)
			}
		}
	}
	return key
}

func (finder Finder) findUniqueKey(key Key) Key {
	if key.isExact() {
		return key
	}
	if row, isFound := finder.findRow(key); isFound {
		return key.WithRow(row.Data)
	}
	return key
}

func (finder Finder) findRow(key Key) (row state.Row, isFound bool) {
	rows := finder.Snapshot.Scan(key.Schema.ID, state.Range{Index: key.Index.ID, Lower: key.Encoded, Upper: table.AppendPrefixEnd(bytes.Clone(key.Encoded))})
	defer rows.Close()
	if !rows.Next() {
		return row, false
	}
	return state.Row{Key: bytes.Clone(rows.Row().Key), Data: bytes.Clone(rows.Row().Data), Index: rows.Row().Index, Position: rows.Row().Position}, true
}

// FindDuplicateRow returns the row that had key when the transaction at position aborted with a duplicate
// key. It finds none if that row has changed since. The row's Position is that of the last write of key's columns, or 0.
func (finder Finder) FindDuplicateRow(key Key, position proof.Position) (row state.Row, isFound bool) {
	if key.Index == nil {
		return row, false
	}
	row, isFound = finder.findRow(key)
	if !isFound || row.Position >= position {
		return row, false
	}
	row.Position = finder.findLastWriter(key, row.Index)
	return row, true
}

// findLastWriter returns the position that last wrote a column of key, among a few versions back from index, or 0.
func (finder Finder) findLastWriter(key Key, index proof.VersionIndex) proof.Position {
	const maxVersionCount = 16
	for range maxVersionCount {
		version, err := finder.Store.ReadVersion(key.Schema.ID, index)
		if err != nil {
			break
		}
		if !version.HasPrevious || version.Columns.Intersects(key.Index.ColumnSet()) {
			return version.Position
		}
		index = version.Previous
	}
	return 0
}
