package secretfile_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
)

func TestSecretFilesArePrivateAndNeverOverwritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.key")
	expected, err := secretfile.GenerateKey(path)
	require.NoError(t, err)
	_, err = secretfile.GenerateKey(path)
	require.ErrorIs(t, err, os.ErrExist)
	actual, err := secretfile.LoadKey(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	require.NoError(t, os.Chmod(path, 0o644))
	_, err = secretfile.LoadKey(path)
	require.ErrorContains(t, err, "chmod 600")
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, secretfile.Create(tokenPath, []byte("short\n")))
	_, err = secretfile.LoadSecret(tokenPath)
	require.ErrorContains(t, err, "5 characters")
}
