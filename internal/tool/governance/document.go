// Package governance founds a network and changes its membership, without any place that holds two
// organizations' private keys. Organizations exchange only public files: descriptors, the genesis
// file, proposals and membership files. docs/guide/membership.md describes the procedures.
package governance

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
)

// DocumentHeader holds the first members of a descriptor or proposal file.
type DocumentHeader struct {
	Type    string `json:"type"`
	Version uint32 `json:"version"`
}

// loadDocument decodes strictly, so that a file cannot show its reader a member that is not signed.
func loadDocument(path, expectedType string, target any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var header DocumentHeader
	if err := json.Unmarshal(content, &header); err != nil {
		return fmt.Errorf("%s is not a %s file: %w", path, expectedType, err)
	}
	if header.Type != expectedType {
		return fmt.Errorf("%s has type=%q, expected %q", path, header.Type, expectedType)
	}
	if err := proof.CheckVersion(path, header.Version); err != nil {
		return err
	}
	if err := proof.UnmarshalStrict(content, target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// ReplaceDocument atomically writes value to path as JSON.
func ReplaceDocument(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(vfs.Default, path, append(content, '\n'))
}

// CreateDocument is ReplaceDocument for a path that must not exist.
func CreateDocument(path string, value any) error {
	if err := checkAbsent(path); err != nil {
		return err
	}
	return ReplaceDocument(path, value)
}

func checkAbsent(path string) error {
	switch _, err := os.Lstat(path); {
	case err == nil:
		return fmt.Errorf("%s already exists", path)
	case errors.Is(err, fs.ErrNotExist):
		return nil
	default:
		return err
	}
}
