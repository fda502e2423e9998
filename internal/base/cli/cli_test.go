package cli

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestExecuteMapsErrorsToExitCodes(t *testing.T) {
	for name, test := range map[string]struct {
		arguments      []string
		err            error
		expectedCode   int
		expectedOutput string
	}{
		"success":      {nil, MarkCheckFailed(nil), ExitSuccess, ""},
		"failed check": {nil, fmt.Errorf("verify: %w", MarkCheckFailed(errors.New("bad hash"))), ExitCheckFailed, "tool: verify: bad hash\n"},
		"I/O error":    {nil, errors.New("disk full"), ExitError, "tool: disk full\n"},
		"unknown flag": {[]string{"--unknown"}, nil, ExitError, "tool: unknown flag: --unknown (see `tool --help`)\n"},
	} {
		t.Run(name, func(t *testing.T) {
			var output bytes.Buffer
			root := &cobra.Command{Use: "tool", RunE: func(*cobra.Command, []string) error { return test.err }}
			root.SetErr(&output)
			require.Equal(t, test.expectedCode, Execute(t.Context(), root, test.arguments))
			require.Equal(t, test.expectedOutput, output.String())
		})
	}
}

func TestVersionFlagNamesFormatVersions(t *testing.T) {
	var output bytes.Buffer
	root := &cobra.Command{Use: "tool"}
	root.SetOut(&output)
	require.Equal(t, ExitSuccess, Execute(t.Context(), root, []string{"--version"}))
	require.Regexp(t, `^tool version \S+, commit \w+, format versions 1 to 4\n$`, output.String())
}
