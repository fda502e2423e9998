package txbody

import (
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// sourceFlag is set in the first byte of a write that has a Source.
const sourceFlag = 0x80

func (source *Source) appendEncoding(buffer []byte) []byte {
	buffer = canon.AppendCount(buffer, len(source.Lookups))
	for _, lookup := range source.Lookups {
		buffer = canon.AppendBool(canon.AppendUvarint(canon.AppendUvarint(buffer, lookup.Table), lookup.Index), lookup.IsRequired)
		buffer = canon.AppendCount(buffer, len(lookup.Key))
		for _, expression := range lookup.Key {
			buffer = canon.AppendBytes(buffer, expression)
		}
		buffer = canon.AppendCount(buffer, len(lookup.Columns))
		for _, id := range lookup.Columns {
			buffer = canon.AppendUvarint(buffer, id)
		}
	}
	return appendAssignments(canon.AppendBytes(buffer, source.Filter), source.Initializers)
}

// ComputeEncodedSize returns the length of the encoding.
func (source *Source) ComputeEncodedSize() int {
	return len(source.appendEncoding(make([]byte, 0, 256)))
}

func (decoder *Decoder) readSource(reader *canon.Reader) *Source {
	source, remainingValueCount := &Source{Lookups: make([]Lookup, readLimitedCount(reader, 5, MaxLookups))}, expr.MaxLookupValues
	for i := range source.Lookups {
		lookup := &source.Lookups[i]
		lookup.Table, lookup.Index, lookup.IsRequired = table.ID(reader.ReadUvarint()), table.IndexID(reader.ReadUvarint32()), reader.ReadBool()
		lookup.Key = make([][]byte, readLimitedCount(reader, 1, table.MaxIndexColumns))
		for j := range lookup.Key {
			lookup.Key[j] = reader.ReadBytes()
		}
		lookup.Columns = make([]table.ColumnID, readLimitedCount(reader, 1, remainingValueCount))
		for j := range lookup.Columns {
			lookup.Columns[j] = table.ReadColumnID(reader)
		}
		remainingValueCount -= len(lookup.Columns)
	}
	source.Filter, source.Initializers = reader.ReadBytes(), decoder.readAssignments(reader)
	return source
}

func readLimitedCount(reader *canon.Reader, minimumElementSize, maxCount int) int {
	count := reader.ReadCount(minimumElementSize)
	if count > maxCount {
		reader.Failf("count=%d exceeds %d", count, maxCount)
		return 0
	}
	return count
}
