package override

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEverySupportedFunctionExistsInTheLibrary(t *testing.T) {
	for name := range supportedFunctions {
		require.NotNil(t, builtIns[name], name)
	}
}

func FuzzParseDateFields(f *testing.F) {
	f.Add("5 March 24 1:02 PM.", "%d %M %y %h:%i %p")
	f.Fuzz(func(t *testing.T, text, format string) {
		fields, remainder, _ := parseDateFields(text, format)
		require.Contains(t, text, remainder)
		require.Less(t, fields['f'], 1_000_000)
	})
}

func FuzzFindJSONValues(f *testing.F) {
	f.Add(`$."a"[last].*`)
	f.Fuzz(func(t *testing.T, path string) {
		matches, hasWildcard, _ := findJSONValues(map[string]any{"a": []any{1.0, []any{}, map[string]any{"b": nil, "c": true}}}, path)
		require.True(t, hasWildcard || len(matches) <= 1, "%d matches without a wildcard", len(matches))
	})
}
