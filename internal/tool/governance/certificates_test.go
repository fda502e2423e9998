package governance_test

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/tool/governance"
)

func TestRenewedCertificateMatchesAKeyOnAnotherMachine(t *testing.T) {
	directory, keyPath := t.TempDir(), filepath.Join(t.TempDir(), "node.tls.key")
	paths, err := governance.IssueCertificate(directory, "node", []string{"old.example"})
	require.NoError(t, err)
	require.Contains(t, paths, filepath.Join(directory, "node.tls.key"))
	require.NoError(t, os.Rename(filepath.Join(directory, "node.tls.key"), keyPath))
	paths, err = governance.IssueCertificate(directory, "node", []string{"new.example"})
	require.NoError(t, err)
	require.Len(t, paths, 1)
	renewed, err := tls.LoadX509KeyPair(filepath.Join(directory, "node.tls.crt"), keyPath)
	require.NoError(t, err)
	require.Equal(t, []string{"new.example"}, renewed.Leaf.DNSNames)
}
