package nodeconfig

import (
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
)

const (
	// PreviousKeySuffix is appended to a key file's path to name that file as it was before the last rotation.
	PreviousKeySuffix = ".previous"
	// A block of retiredKeyBlockType holds the seed of an Ed25519 key.
	retiredKeyBlockType = "VINTERDB RETIRED KEY"
)

// LoadKeyHistory returns each key, current or retired, in the key file at path and in its previous version.
// Either file may be missing. Keys are judged by height, so a verifier needs all of them to sign every interval.
func LoadKeyHistory(path string) (keys []ed25519.PrivateKey, _ error) {
	addKey := func(key ed25519.PrivateKey) {
		if !slices.ContainsFunc(keys, func(known ed25519.PrivateKey) bool { return known.Equal(key) }) {
			keys = append(keys, key)
		}
	}
	for _, path := range []string{path, path + PreviousKeySuffix} {
		key, keyErr := secretfile.LoadKey(path)
		if errors.Is(keyErr, fs.ErrNotExist) {
			continue
		}
		content, readErr := secretfile.Read(path)
		if err := errors.Join(keyErr, readErr); err != nil {
			return nil, err
		}
		addKey(key)
		for block, remainder := pem.Decode(content); block != nil; block, remainder = pem.Decode(remainder) {
			if block.Type != retiredKeyBlockType {
				continue
			}
			if len(block.Bytes) != ed25519.SeedSize {
				return nil, fmt.Errorf("key file %s: a retired key has %d bytes, expected %d", path, len(block.Bytes), ed25519.SeedSize)
			}
			addKey(ed25519.NewKeyFromSeed(block.Bytes))
		}
	}
	return keys, nil
}
