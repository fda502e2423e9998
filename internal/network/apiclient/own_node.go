package apiclient

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
)

const ownNodeTimeout = 30 * time.Second

// CallOwnNode is CallJSON for the running node that config describes, with its operator's token.
// A nil output discards the response.
func CallOwnNode(ctx context.Context, config nodeconfig.Config, method, path string, input, output any) error {
	client, err := newOwnNodeClient(config)
	if err != nil {
		return err
	}
	if output == nil {
		output = new(json.RawMessage)
	}
	ctx, cancel := context.WithTimeout(ctx, ownNodeTimeout)
	defer cancel()
	if err := client.CallJSON(ctx, method, path, input, output); err != nil {
		return fmt.Errorf("call the running node at http.listen=%s: %w", config.HTTP.Listen, err)
	}
	return nil
}

func newOwnNodeClient(config nodeconfig.Config) (*Client, error) {
	token, err := secretfile.LoadSecret(config.HTTP.TokenFile)
	if err != nil {
		return nil, err
	}
	host, port, err := net.SplitHostPort(config.HTTP.Listen)
	if err != nil {
		return nil, err
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "localhost"
	}
	if config.TLS == (nodeconfig.TLSConfig{}) {
		return New(Options{URL: "http://" + net.JoinHostPort(host, port), Token: token, Sockets: config.Machine.Sockets})
	}
	expected, err := tls.LoadX509KeyPair(config.TLS.CertificateFile, config.TLS.KeyFile)
	if err != nil {
		return nil, err
	}
	client, err := New(Options{URL: "https://" + net.JoinHostPort(host, port), Token: token, Sockets: config.Machine.Sockets})
	if err != nil {
		return nil, err
	}
	// The certificate's names need not cover the listen address, so exactly that certificate is pinned.
	client.http.Transport.(*http.Transport).TLSClientConfig = &tls.Config{
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !bytes.Equal(state.PeerCertificates[0].Raw, expected.Certificate[0]) {
				return fmt.Errorf("the server's certificate differs from tls.certificate_file=%s", config.TLS.CertificateFile)
			}
			return nil
		},
	}
	return client, nil
}
