//go:build !linux

package ordering

import "errors"

func prepareMemoryBackedDirectory(string) error {
	return errors.New("high-water marks need Linux tmpfs")
}
