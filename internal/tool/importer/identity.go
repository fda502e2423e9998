package importer

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"hash"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/table"
)

// keyVersion selects the input of a chunk's digest.
type keyVersion int

const (
	// statementKeys hash column names and SQL literals, which depend on the schema. They only continue an import that began with them.
	statementKeys keyVersion = 1
	// valueKeys hash the results of appendCanonicalRow.
	valueKeys keyVersion = 2
)

// keySeries generates the idempotency keys of one import.
type keySeries struct {
	version keyVersion
	// repetition distinguishes deliberate repetitions of an import.
	repetition string
}

// formatKey returns the key of the transaction that begins with row start of rows.
func (series keySeries) formatKey(rows *chunk, start int) string {
	key := fmt.Sprintf("import/v%d/%s/%x", series.version, series.repetition, rows.digest)
	if start > 0 {
		key += "/" + strconv.Itoa(start)
	}
	return key
}

func (s *source) newDigest(version keyVersion) hash.Hash {
	digest := sha256.New()
	fmt.Fprintln(digest, strings.ToLower(s.name.String()))
	if version == statementKeys {
		for _, ordinal := range s.columns {
			fmt.Fprintln(digest, parse.QuoteIdentifier(s.schema.Columns[ordinal].Name))
		}
	}
	return digest
}

// appendCanonicalRow encodes row independently of the names, order, widths and precisions of the table's columns.
func (s *source) appendCanonicalRow(buffer []byte, row []table.Value) []byte {
	for _, ordinal := range s.header.ordinals {
		if ordinal >= 0 {
			buffer = append(appendCanonicalValue(buffer, &s.schema.Columns[ordinal], row[ordinal]), ',')
		}
	}
	return append(buffer, '\n')
}

func appendCanonicalValue(buffer []byte, column *table.Column, value table.Value) []byte {
	switch {
	case value.IsNull():
		return buffer
	case value.Kind() == table.KindDatetime || value.Kind() == table.KindTime:
		return strconv.AppendInt(append(buffer, 'T'), value.Int(), 10)
	case column.Type.Kind == table.TypeDecimal && column.Type.Scale > 0:
		return bytes.TrimSuffix(bytes.TrimRight(column.Type.AppendText(buffer, value), "0"), []byte("."))
	case value.IsFloat():
		return appendFloat(buffer, &column.Type, value)
	}
	return appendLiteral(buffer, column, value)
}

// appendFloat appends the shortest text that identifies value in columnType.
func appendFloat(buffer []byte, columnType *table.Type, value table.Value) []byte {
	bitSize := 64
	if columnType.Kind == table.TypeFloat {
		bitSize = 32
	}
	return strconv.AppendFloat(buffer, value.Float64(), 'f', -1, bitSize)
}
