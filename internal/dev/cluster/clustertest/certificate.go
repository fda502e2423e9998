package clustertest

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
)

// WriteCertificate writes a self-signed certificate for 127.0.0.1 and its key. Chromium pins it by publicKeyHash.
func WriteCertificate(t testing.TB) (files nodeconfig.TLSConfig, publicKeyHash string) {
	source := httptest.NewTLSServer(nil)
	source.Close()
	key, err := x509.MarshalPKCS8PrivateKey(source.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	files = nodeconfig.TLSConfig{CertificateFile: filepath.Join(t.TempDir(), "tls.crt"), KeyFile: filepath.Join(t.TempDir(), "tls.key")}
	require.NoError(t, os.WriteFile(files.CertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw}), 0o600))
	require.NoError(t, os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	hash := sha256.Sum256(source.Certificate().RawSubjectPublicKeyInfo)
	return files, base64.StdEncoding.EncodeToString(hash[:])
}
