package node

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"strings"
)

const (
	privateKeyBlockType = "PRIVATE KEY"
	minimumSecretLength = 12
)

// GenerateKeyFile writes a new Ed25519 key to path as PKCS #8 PEM. It fails if path exists.
func GenerateKeyFile(path string) (ed25519.PrivateKey, error) {
	_, privateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	return privateKey, CreateKeyFile(path, privateKey)
}

// CreateKeyFile writes privateKey to path as PKCS #8 PEM. It fails if path exists.
func CreateKeyFile(path string, privateKey crypto.Signer) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(privateKey)
	if err != nil {
		return err
	}
	return createPrivateFile(path, pem.EncodeToMemory(&pem.Block{Type: privateKeyBlockType, Bytes: encoded}))
}

// LoadKeyFile reads an Ed25519 key in PKCS #8 PEM form.
func LoadKeyFile(path string) (ed25519.PrivateKey, error) {
	content, err := readPrivateFile(path)
	if err != nil {
		return nil, err
	}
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

// GenerateSecretFile writes a random token, password or party secret of at least 128 bits to path.
// It fails if path exists.
func GenerateSecretFile(path string) (string, error) {
	secret := rand.Text()
	return secret, createPrivateFile(path, []byte(secret+"\n"))
}

// LoadSecretFile reads a secret without its surrounding white space.
func LoadSecretFile(path string) (string, error) {
	content, err := readPrivateFile(path)
	if err != nil {
		return "", err
	}
	secret := strings.TrimSpace(string(content))
	if len(secret) < minimumSecretLength {
		return "", fmt.Errorf("secret file %s: %d characters, expected at least %d", path, len(secret), minimumSecretLength)
	}
	return secret, nil
}

// DerivePartySecret returns Runtime.PartySecret for the content of a party secret file.
func DerivePartySecret(secret string) []byte {
	hash := sha256.Sum256([]byte(secret))
	return hash[:]
}

func createPrivateFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}

func readPrivateFile(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.Mode().Perm()&0o007 != 0 {
		return nil, fmt.Errorf("%s has mode %04o, which lets every user access it; run chmod 600", path, info.Mode().Perm())
	}
	return os.ReadFile(path)
}
