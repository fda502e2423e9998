package sqllexer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLexemeBoundaries(t *testing.T) {
	for _, test := range []struct {
		lexeme, suffix string
		kind           Kind
		value          string
	}{
		{"größe_1$", ".b", Word, ""},
		{`'it''s'`, " 'b'", String, "it's"},
		{`'a\'\\'`, ";'", String, `a'\`},
		{`"\n\%"`, "", String, "\n\\%"},
		{"`a\\```", " `", QuotedIdentifier, "a\\`"},
		{"--\t'", "\n'", LineComment, ""},
		{"#", "", LineComment, ""},
		{"-", "-1", Symbol, ""},
		{"/*/ ' */", "*/", BlockComment, ""},
		{"\v", " ", Space, ""},
	} {
		require.Equal(t, Lexeme{Kind: test.kind, Length: len(test.lexeme)}, ReadLexeme(test.lexeme+test.suffix, false), test.lexeme)
		if test.value != "" {
			require.Equal(t, test.value, Unquote(test.lexeme, test.kind))
		}
	}
	require.Equal(t, Lexeme{Kind: QuotedIdentifier, Length: 3}, ReadLexeme(`"\" "`, true))
}

// measureQuotation is the bytewise definition. It returns 0 for an unterminated quotation.
func measureQuotation(text string, hasEscapes bool) int {
	for index := 1; index < len(text); index++ {
		switch {
		case text[index] == '\\' && hasEscapes:
			index++
		case text[index] != text[0]:
		case index+1 < len(text) && text[index+1] == text[0]:
			index++
		default:
			return index + 1
		}
	}
	return 0
}

func FuzzReadLexeme(f *testing.F) {
	for _, seed := range []string{`'\\''\'' "\`, "`\\`` /* -- \n#", `'`, `'''`, `"\\\"`, "/*/"} {
		f.Add(seed, false)
	}
	f.Fuzz(func(t *testing.T, text string, ansiQuotes bool) {
		for text != "" {
			lexeme := ReadLexeme(text, ansiQuotes)
			require.Positive(t, lexeme.Length)
			if lexeme.Kind == String || lexeme.Kind == QuotedIdentifier {
				expected := Lexeme{Kind: lexeme.Kind, Length: measureQuotation(text, lexeme.Kind == String)}
				if expected.Length == 0 {
					expected.IsUnterminated, expected.Length = true, len(text)
				}
				require.Equal(t, expected, lexeme)
				require.Less(t, len(Unquote(text[:lexeme.Length], lexeme.Kind)), lexeme.Length)
			}
			text = text[lexeme.Length:]
		}
	})
}
