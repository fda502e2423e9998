package main

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// A write in place could leave neither document after a power loss. The hard link shows the previous file.
func TestSavedDocumentReplacesFileAtomically(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, errors.Join(saveDocument("proof", []byte("old")), os.Link("proof", "previous"), os.Symlink("proof", "link")))
	require.NoError(t, saveDocument("link", []byte("new")))
	for path, expected := range map[string]string{"proof": "new", "previous": "old"} {
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
}
