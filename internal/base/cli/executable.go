package cli

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// FindSiblingExecutable returns the absolute path of the executable name in the directory of the running one.
func FindSiblingExecutable(name string) (string, error) {
	ownPath, err := os.Executable()
	if err != nil {
		return "", err
	}
	path, err := exec.LookPath(filepath.Join(filepath.Dir(ownPath), name))
	if err != nil {
		return "", fmt.Errorf("install %s of the same release beside %s: %w", name, ownPath, err)
	}
	return path, nil
}
