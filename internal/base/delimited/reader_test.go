package delimited

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

var (
	csvFormat    = Format{Separator: ",", Quote: '"'}
	paddedFormat = Format{Separator: ";", Quote: '"', TrimsSpaces: true}
	mysqlFormat  = Format{Separator: "\t", Terminator: "\n", Escape: '\\'}
	longFormat   = Format{Separator: "||", Terminator: "|||\n", Quote: '\'', Escape: '\\'}
)

// describeRecords returns "line:[fields]" for each record, and then any error.
func describeRecords(input string, format Format, blockBytes int) string {
	reader := NewReader(strings.NewReader(input), format)
	reader.blockBytes = blockBytes
	for description := ""; ; {
		fields, err := reader.ReadRecord()
		if errors.Is(err, io.EOF) {
			return description
		} else if err != nil {
			return description + err.Error()
		}
		texts := make([]string, len(fields))
		for index, field := range fields {
			texts[index] = field.Text
			if field.IsNull {
				texts[index] = "<null>"
			} else if field.IsQuoted {
				texts[index] = "{" + field.Text + "}"
			}
		}
		description += fmt.Sprintf("%d:[%s] ", reader.Line(), strings.Join(texts, "/"))
	}
}

func TestReadRecord(t *testing.T) {
	for _, test := range []struct {
		format          Format
		input, expected string
	}{
		{csvFormat, "a,b\r\n\rc,\nd", "1:[a/b] 2:[] 3:[c/] 4:[d] "},
		{csvFormat, "\"a,\r\n\"\"b\"\"\",\"\"\n12\" pipe, \\N,\\N,\"\\N\"\n", "1:[{a,\r\n\"b\"}/{}] 3:[12\" pipe/ \\N/\\N/{\\N}] "},
		{csvFormat, "a\nb,\"c\nd", "1:[a] line 2, column 2: the closing quote is missing"},
		{csvFormat, `"a"b`, "line 1, column 1: text follows the closing quote; a quote inside a quoted value must be doubled"},
		{paddedFormat, ` a b ; " c;" ; \N `, `1:[a b/{ c;}/\N] `},
		{longFormat, `'\N'||'N'||'\\N'||\N`, `1:[<null>/{N}/{\N}/<null>] `},
		{mysqlFormat, "a\\\tb\\n\\0\\\\N\t\\N\t\"c\r\nx\\", "1:[a\tb\n\x00\\N/<null>/\"c\r] 2:[x\\] "},
		{longFormat, "a|b||'c\\'||'|||\nd", "1:[a|b/{c'||}] 2:[d] "},
		{Format{Separator: ",", Quote: '"', Escape: '"'}, `"a""b",c"n`, `1:[{a"b}/c"n] `},
	} {
		for _, blockBytes := range []int{1, 2, 3, defaultBlockBytes} {
			require.Equal(t, test.expected, describeRecords(test.input, test.format, blockBytes), "blockBytes=%d", blockBytes)
		}
	}
}

func TestReadsStandardLibraryOutput(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	records := make([][]string, 20_000)
	for index := range records {
		records[index] = make([]string, 1+random.IntN(4))
		for range random.IntN(12) {
			records[index][random.IntN(len(records[index]))] += string([]rune("a,\" \r\n\\é\x00")[random.IntN(9)])
		}
	}
	var content strings.Builder
	require.NoError(t, csv.NewWriter(&content).WriteAll(records))
	reader := NewReader(strings.NewReader(content.String()), csvFormat)
	for _, expected := range records {
		fields, err := reader.ReadRecord()
		require.NoError(t, err)
		require.Len(t, fields, len(expected))
		for index, field := range fields {
			require.Equal(t, expected[index], field.Text)
		}
	}
}

func TestLimits(t *testing.T) {
	require.Contains(t, describeRecords(`"`+strings.Repeat("a", MaxRecordBytes)+`"`, csvFormat, defaultBlockBytes), "the record exceeds")
	require.Contains(t, describeRecords(strings.Repeat(",", 1<<20), csvFormat, defaultBlockBytes), "more than 65536 fields")
}

func TestReadErrorIsNotEndOfFile(t *testing.T) {
	_, err := NewReader(io.MultiReader(strings.NewReader("a,b"), iotest.ErrReader(io.ErrUnexpectedEOF)), csvFormat).ReadRecord()
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func FuzzBlockSizeDoesNotAffectRecords(f *testing.F) {
	f.Add("a,\"b\"\"\r\n\"; \\N\t'c'|||\n\r", uint8(0))
	f.Fuzz(func(t *testing.T, input string, blockBytes uint8) {
		for _, format := range []Format{csvFormat, paddedFormat, mysqlFormat, longFormat} {
			require.Equal(t, describeRecords(input, format, len(input)+1), describeRecords(input, format, int(blockBytes)+1))
		}
	})
}
