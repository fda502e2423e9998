package governance

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
)

const (
	authorityLifetime   = 3650 * 24 * time.Hour
	certificateLifetime = 730 * 24 * time.Hour
	clockSkewAllowance  = time.Hour
)

func getTLSFiles(directory, nodeName string) nodeconfig.TLSConfig {
	prefix := filepath.Join(directory, nodeName)
	return nodeconfig.TLSConfig{CertificateFile: prefix + ".tls.crt", KeyFile: prefix + ".tls.key"}
}

// IssueCertificate creates or renews a node's certificate for SQL and HTTP clients in directory. It signs with
// that directory's certificate authority, which it creates if there is none. It returns the files that the node needs.
// Without hosts, the certificate is that of an SQL client.
func IssueCertificate(directory, nodeName string, hosts []string) (writtenPaths []string, _ error) {
	return issueCertificate(directory, getTLSFiles(directory, nodeName), nodeName, hosts)
}

func getAuthorityFiles(directory string) nodeconfig.TLSConfig {
	return nodeconfig.TLSConfig{CertificateFile: filepath.Join(directory, "ca.crt"), KeyFile: filepath.Join(directory, "ca.key")}
}

func issueCertificate(authorityDirectory string, files nodeconfig.TLSConfig, nodeName string, hosts []string) (writtenPaths []string, _ error) {
	if existing, err := readCertificate(files.CertificateFile); err == nil && slices.Contains(existing.ExtKeyUsage, x509.ExtKeyUsageServerAuth) && len(hosts) == 0 {
		return nil, fmt.Errorf("%s is a node's certificate; choose another name for the client", files.CertificateFile)
	}
	authorityFiles := getAuthorityFiles(authorityDirectory)
	if checkAbsent(authorityFiles.CertificateFile) == nil {
		template := newCertificateTemplate("VinterDB authority "+rand.Text(), authorityLifetime)
		template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
		if err := writeCertificate(authorityFiles, template, nil); err != nil {
			return nil, err
		}
	}
	authority, err := tls.LoadX509KeyPair(authorityFiles.CertificateFile, authorityFiles.KeyFile)
	if err != nil {
		return nil, err
	}
	template := newCertificateTemplate(nodeName, certificateLifetime)
	template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	if len(hosts) == 0 {
		template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	writtenPaths = []string{files.CertificateFile}
	if checkAbsent(files.CertificateFile) == nil && checkAbsent(files.KeyFile) == nil {
		writtenPaths = append(writtenPaths, files.KeyFile)
	}
	return writtenPaths, writeCertificate(files, template, &authority)
}

func newCertificateTemplate(commonName string, lifetime time.Duration) *x509.Certificate {
	start := time.Now().Add(-clockSkewAllowance)
	return &x509.Certificate{Subject: pkix.Name{CommonName: commonName}, NotBefore: start, NotAfter: start.Add(lifetime), BasicConstraintsValid: true}
}

// writeCertificate self-signs if issuer is nil.
func writeCertificate(files nodeconfig.TLSConfig, template *x509.Certificate, issuer *tls.Certificate) error {
	var publicKey crypto.PublicKey
	if isKeyElsewhere := checkAbsent(files.KeyFile) == nil && checkAbsent(files.CertificateFile) != nil; isKeyElsewhere {
		existing, err := readCertificate(files.CertificateFile)
		if err != nil {
			return err
		}
		publicKey = existing.PublicKey
	} else {
		key, err := loadOrCreateTLSKey(files)
		if err != nil {
			return err
		}
		publicKey, issuer = key.Public(), cmp.Or(issuer, &tls.Certificate{Leaf: template, PrivateKey: key})
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	if err != nil {
		return err
	}
	return durable.WriteFile(vfs.Default, files.CertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}))
}

func readCertificate(path string) (*x509.Certificate, error) {
	content, err := durable.ReadFile(vfs.Default, path)
	block, _ := pem.Decode(content)
	if block == nil {
		return nil, cmp.Or(err, fmt.Errorf("%s contains no PEM certificate", path))
	}
	return x509.ParseCertificate(block.Bytes)
}

// loadOrCreateTLSKey generates an ECDSA key, because browsers accept no Ed25519 certificate.
func loadOrCreateTLSKey(files nodeconfig.TLSConfig) (crypto.Signer, error) {
	if checkAbsent(files.KeyFile) != nil {
		existing, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
		if err != nil {
			return nil, err
		}
		return existing.PrivateKey.(crypto.Signer), nil
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	return key, secretfile.WriteKey(files.KeyFile, key)
}
