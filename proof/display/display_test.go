package display

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEscapeText(t *testing.T) {
	require.Equal(t, `Åke \x1b[2J\n\xff\u202e"`, EscapeText("Åke \x1b[2J\n\xff\u202e\""))
}

func TestQuoteDoesNotDependOnUnicodeVersion(t *testing.T) {
	require.Equal(t, "\"\u20c1\U0003ff00"+`\u00ad\u200b\U000e0001\"\\"`, Quote("\u20c1\U0003ff00\u00ad\u200b\U000e0001\"\\"))
}

func FuzzQuoteIsReversibleAndVisible(f *testing.F) {
	f.Add("a\"\\\n\x00\x7f\xff\u0085\ufffd\u202e\U000e0001")
	f.Fuzz(func(t *testing.T, text string) {
		actual, err := strconv.Unquote(Quote(text))
		require.NoError(t, err)
		require.Equal(t, text, actual)
		require.False(t, strings.ContainsFunc(Quote(text), IsInvisible))
	})
}
