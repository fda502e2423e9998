package nodeconfig_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
)

const validConfig = `version = 1
genesis_file = "genesis.json"
key_file = "node.key"
data_dir = "data"
peer_listen = "127.0.0.1:0"
[http]
listen = "127.0.0.1:1"
token_file = "token"
`

func writeFile(t *testing.T, directory, name, content string) string {
	path := filepath.Join(directory, name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestConfigRoundTripsWithAbsolutePaths(t *testing.T) {
	directory := t.TempDir()
	path := writeFile(t, directory, "node.toml", validConfig)
	expected, err := nodeconfig.Load(path)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(directory, "data"), expected.DataDirectory)
	require.NoError(t, nodeconfig.Write(path, expected))
	actual, err := nodeconfig.Load(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestInvalidConfigNamesTheSetting(t *testing.T) {
	for _, testCase := range []struct{ original, replacement, expected string }{
		{"version = 1", "version = 2", "version=2, expected 1"},
		{"data_dir", "data_directory", `unknown setting "data_directory"`},
		{`key_file = "node.key"`, "", "key_file is required"},
		{`"127.0.0.1:1"`, `":8080"`, "tls.certificate_file and tls.key_file are required"},
		{"[http]", "[sql]\nlisten = \"0.0.0.0:3306\"\n[http]", `sql.listen="0.0.0.0:3306" is not a loopback address`},
		{"[http]", "[storage]\ncache_mib = -1\n[http]", "is -1"},
	} {
		_, err := nodeconfig.Load(writeFile(t, t.TempDir(), "node.toml", strings.Replace(validConfig, testCase.original, testCase.replacement, 1)))
		require.ErrorContains(t, err, testCase.expected)
	}
}

func TestExampleConfigIsValid(t *testing.T) {
	_, err := nodeconfig.Load("../../../deploy/replica.toml")
	require.NoError(t, err)
}

// A power loss would leave a file that is rewritten in place empty.
func TestWriteReplacesTheFileAtomically(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.toml")
	writeAndStat := func() os.FileInfo {
		require.NoError(t, nodeconfig.Write(path, nodeconfig.Config{}))
		info, err := os.Stat(path)
		require.NoError(t, err)
		return info
	}
	require.False(t, os.SameFile(writeAndStat(), writeAndStat()))
}
