package jsondoc

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzNormalizationKeepsTheValue(f *testing.F) {
	for _, text := range []string{
		`{"a": [1, true, {"b": "c"}], "aa": -0.50}`, `{"bb": 1, "a": 2}`, `{"a": 1, "a": 2}`, ` [1e2,"\u00e9\"", [] ] `, `[1,  2]`, `{"a":1}`,
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var expected, actual any
		document, isValid := Parse(text)
		if !isValid || json.Unmarshal([]byte(text), &expected) != nil {
			return
		}
		require.NoError(t, json.Unmarshal([]byte(document), &actual))
		require.Equal(t, expected, actual)
		rebuilt, _ := normalizeValue(strings.TrimLeft(text, separators))
		require.Equal(t, rebuilt, document)
		require.Equal(t, document, Normalize(string(document)))
	})
}
