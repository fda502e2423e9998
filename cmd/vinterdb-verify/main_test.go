package main

import (
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExitCodesAndOutput(t *testing.T) {
	t.Chdir("../../proof/testdata")
	const genesis = "--genesis genesis.json "
	for _, test := range []struct {
		arguments    string
		expectedCode int
		expectedText string
	}{
		{genesis + "valid/receipt-countersigned.json --expect committed", 0, "Its outcome is committed"},
		{genesis + "valid/receipt-committed.json --expect committed", 1, "only one replica node attests"},
		{genesis + "valid/receipt-aborted.json --expect aborted", 1, "only one replica node attests"},
		{genesis + "valid/receipt-committed.json --expect committed --allow-attested", 0, "Its outcome is committed"},
		{genesis + "../offline/testdata/v1-changes-moved-name.json", 1, "which table had that name"},
		{genesis + "../offline/testdata/v1-changes-moved-name.json --require-complete=false", 0, "at least"},
		{genesis + "valid/row-live.json --trusted-statement=", 2, "expected the path of a file"},
		{genesis + "--json valid/row-live.json", 0, `"row_count": 1`},
		{genesis + "../offline/testdata/v1-bundle.html", 0, "matches its proofs"},
		{"v2/bundle.html --genesis=v2/genesis.json", 0, "matches its proofs"},
		{"--version", 0, "format versions 1 to 4"},
		{"--help", 0, "-trusted-statement file"},
		{genesis + "invalid/receipt-network.json", 1, "network"},
		{genesis + "valid/receipt-aborted.json --expect committed", 1, "expected outcome committed, actual aborted"},
		{genesis + "valid/row-live.json --expect committed", 1, "expected a receipt"},
		{genesis + "valid/receipt-committed.json --require-countersigned", 1, "not countersigned"},
		{genesis + "../offline/testdata/v1-changes-replaced-column.json --require-complete", 1, "incomplete"},
		{genesis + "missing.json", 2, "missing.json"},
		{genesis + "valid/row-live.json invalid/row-altered.json", 2, "expected 1 PATH, actual 2"},
		{genesis + "valid/row-live.json --expect saved", 2, "expected committed or aborted"},
		{"--genesis valid/row-live.json valid/row-live.json", 2, "valid/row-live.json"},
		{"valid/row-live.json", 2, "--genesis is required"},
	} {
		var stdout strings.Builder
		exitCode, err := runCommand(t.Context(), strings.Fields(test.arguments), &stdout, io.Discard)
		require.Equal(t, test.expectedCode, exitCode, "%s: %v", test.arguments, err)
		require.Contains(t, fmt.Sprint(&stdout, err), test.expectedText, test.arguments)
	}
}

func TestCommandLinksNoThirdPartyServerOrNetworkCode(t *testing.T) {
	const template = `{{if or (not .Standard) (eq .ImportPath "net" "os/exec")}}{{.ImportPath}}{{end}}`
	listing, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", template).Output()
	require.NoError(t, err)
	require.Contains(t, string(listing), "proof/offline")
	for path := range strings.FieldsSeq(string(listing)) {
		require.Regexp(t, `^github\.com/vinterhall/vinterdb/(proof(/\w+)?|cmd/vinterdb-verify|internal/(\w+/)*(output|release|verifycommand))$`, path)
	}
}
