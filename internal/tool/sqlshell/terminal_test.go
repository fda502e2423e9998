package sqlshell

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTerminalAcceptsOnlyUnchangedLines(t *testing.T) {
	terminal := newTerminal(strings.NewReader("'a\tb'\r"+strings.Repeat("1", 5000)+"\r);\r\\c\rSELECT 1;\r"), io.Discard)
	var filter lineFilter
	var accepted []string
	for range 5 {
		line, err := terminal.ReadLine()
		require.NoError(t, err)
		if filter.checkLine(line) == nil {
			accepted = append(accepted, line)
		}
	}
	require.Equal(t, []string{"'a\tb'", "SELECT 1;"}, accepted)
}
