package table

import (
	"bytes"
	"slices"
	"strings"
)

// InexactKeyNote follows a key for which RestoreKey found no stored spelling.
const InexactKeyNote = " ignoring case and accents"

// readableRanges are the inclusive ranges of code points that represent a collation weight, in order of
// preference: the lowercase Latin, Greek and Cyrillic letters, then kana, CJK ideographs and Hangul.
var readableRanges = [][2]rune{
	{'a', 'z'}, {0, 0x7f}, {0xdf, 0xff}, {0x3c3, 0x3c9}, {0x3b1, 0x3c1}, {0x430, 0x45f},
	{0x3041, 0x30ff}, {0x4e00, 0x9fff}, {0xac00, 0xd7a3},
}

// RestoreKey decodes an index key, entry or key prefix for display. The key of a case-insensitive string
// holds only its weights, so each such value comes from the first of the decoded rows that has an equal one.
// If none has, the value is an equal string in lowercase and isExact is false. values is nil if key does not decode.
func (schema *Schema) RestoreKey(index *Index, key []byte, rows ...[]Value) (values []Value, isExact bool) {
	values, _, err := schema.DecodeKey(index, key)
	isExact = err == nil
	for position, value := range values {
		ordinal := index.ordinals[position]
		collation := schema.Columns[ordinal].Type.Collation
		if value.kind != KindString || collation.IsByteOrder() {
			continue
		}
		encoded := schema.AppendIndexKeyValue(nil, index, position, value)
		rowIndex := slices.IndexFunc(rows, func(row []Value) bool {
			return ordinal < len(row) && bytes.Equal(encoded, schema.AppendIndexKeyValue(nil, index, position, row[ordinal]))
		})
		switch {
		case rowIndex < 0:
			values[position] = NewString(strings.Map(collations[collation].loadWeights().findReadableRune, value.text))
			isExact = isExact && value.text == ""
		case index.PrefixLengths != nil && index.PrefixLengths[position] > 0:
			values[position] = NewString(collation.truncateText(rows[rowIndex][ordinal].text, int(index.PrefixLengths[position])))
		default:
			values[position] = rows[rowIndex][ordinal]
		}
	}
	return values, isExact
}

// findReadableRune returns the first code point of readableRanges with the weight of character, or else character.
func (weights *weightTable) findReadableRune(character rune) rune {
	weight, bestRank := weights.getWeight(character), len(readableRanges)
	for index, run := range weights.runs[:len(weights.runs)-1] {
		first, last := run.firstRune, weights.runs[index+1].firstRune-1
		offset := weight - run.firstWeight
		if offset < 0 || offset > run.step*(last-first) {
			continue
		}
		if run.step == 1 {
			first, last = first+offset, first+offset
		}
		for rank, readable := range readableRanges[:bestRank] {
			if first <= readable[1] && last >= readable[0] {
				character, bestRank = max(first, readable[0]), rank
				break
			}
		}
	}
	return character
}
