// Package secretfile reads and writes private keys, tokens and passwords in files that other users cannot access.
package secretfile

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"
)

const (
	privateKeyBlockType = "PRIVATE KEY"
	minimumSecretLength = 12
	// creationPrefix starts a line before the PEM block, which parsers of that format ignore.
	creationPrefix = "Created: "
)

// GenerateKey writes a new Ed25519 key to path as PKCS #8 PEM. It fails if path exists.
func GenerateKey(path string) (ed25519.PrivateKey, error) {
	_, privateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	return privateKey, WriteNewKey(path, privateKey)
}

// WriteNewKey is WriteKey for a key that was created just now. A line before the key states the time.
func WriteNewKey(path string, privateKey crypto.Signer) error {
	return writeKey(path, creationPrefix+time.Now().UTC().Format(time.RFC3339)+"\n", privateKey)
}

// WriteKey writes privateKey to path as PKCS #8 PEM. It fails if path exists.
func WriteKey(path string, privateKey crypto.Signer) error { return writeKey(path, "", privateKey) }

func writeKey(path, preamble string, privateKey crypto.Signer) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return err
	}
	return Create(path, append([]byte(preamble), pem.EncodeToMemory(&pem.Block{Type: privateKeyBlockType, Bytes: encoded})...))
}

// ParseCreationTime returns the time that WriteNewKey wrote to content, if it has one.
func ParseCreationTime(content []byte) (_ time.Time, found bool) {
	line, _, _ := strings.Cut(string(content), "\n")
	text, hasPrefix := strings.CutPrefix(strings.TrimSpace(line), creationPrefix)
	createdAt, err := time.Parse(time.RFC3339, text)
	return createdAt, hasPrefix && err == nil
}

// LoadKey reads an Ed25519 key in PKCS #8 PEM form.
func LoadKey(path string) (ed25519.PrivateKey, error) {
	content, err := Read(path)
	if err != nil {
		return nil, err
	}
	return ParseKey(path, content)
}

// ParseKey returns the key in content, which was read from path.
func ParseKey(path string, content []byte) (ed25519.PrivateKey, error) {
	block, _ := pem.Decode(content)
	if block == nil || block.Type != privateKeyBlockType {
		return nil, fmt.Errorf("key file %s: no PEM block of type %q", path, privateKeyBlockType)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	privateKey, isEd25519 := parsed.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, fmt.Errorf("key file %s: key type %T, expected Ed25519", path, parsed)
	}
	return privateKey, nil
}

// GenerateSecret writes a random token, password or party secret of at least 128 bits to path.
// It fails if path exists.
func GenerateSecret(path string) (string, error) {
	secret := rand.Text()
	return secret, Create(path, []byte(secret+"\n"))
}

// LoadSecret reads a secret without its surrounding white space.
func LoadSecret(path string) (string, error) {
	content, err := Read(path)
	if err != nil {
		return "", err
	}
	secret := strings.TrimSpace(string(content))
	if len(secret) < minimumSecretLength {
		return "", fmt.Errorf("secret file %s: %d characters, expected at least %d", path, len(secret), minimumSecretLength)
	}
	return secret, nil
}

// Create writes content to path with mode 0600 and syncs it. It fails if path exists.
func Create(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}

// Read returns the content of path. It fails if the mode grants access to every user.
func Read(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.Mode().Perm()&0o007 != 0 {
		return nil, fmt.Errorf("%s has mode %04o, which lets every user access it; run chmod 600", path, info.Mode().Perm())
	}
	return os.ReadFile(path)
}
