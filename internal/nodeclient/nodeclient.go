// Package nodeclient lets an operator's command call the HTTP API of the node whose configuration
// file it was given.
package nodeclient

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/vinterhall/vinterdb/internal/node"
)

const (
	requestTimeout   = 30 * time.Second
	maxResponseBytes = 256 << 20
)

// Call sends request as JSON with the operator's token, and decodes the reply into response. A nil
// request has no body, and a nil response discards the reply.
func Call(ctx context.Context, config node.Config, method, path string, request, response any) error {
	httpRequest, err := newRequest(ctx, config, method, path, request)
	if err != nil {
		return err
	}
	transport := &http.Transport{DisableKeepAlives: true}
	if httpRequest.URL.Scheme == "https" {
		if transport.TLSClientConfig, err = pinCertificate(config.TLS); err != nil {
			return err
		}
	}
	reply, err := (&http.Client{Transport: transport, Timeout: requestTimeout}).Do(httpRequest)
	if err != nil {
		return fmt.Errorf("the node with http.listen=%s must be running: %w", config.HTTP.Listen, err)
	}
	defer reply.Body.Close()
	decoder := json.NewDecoder(io.LimitReader(reply.Body, maxResponseBytes))
	if reply.StatusCode >= http.StatusMultipleChoices {
		var refusal node.ErrorResponse
		_ = decoder.Decode(&refusal)
		return fmt.Errorf("%s %s: %s: %s", method, httpRequest.URL, reply.Status, refusal.Error)
	}
	if response == nil {
		return nil
	}
	return decoder.Decode(response)
}

func newRequest(ctx context.Context, config node.Config, method, path string, content any) (*http.Request, error) {
	token, err := node.LoadSecretFile(config.HTTP.TokenFile)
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
	target := url.URL{Scheme: "http", Host: net.JoinHostPort(host, port), Path: path}
	if config.TLS != (node.TLSConfig{}) {
		target.Scheme = "https"
	}
	var body []byte
	if content != nil {
		if body, err = json.Marshal(content); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, target.String(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/json")
	return request, nil
}

// pinCertificate accepts exactly the node's own certificate, whose names need not cover the listen address.
func pinCertificate(files node.TLSConfig) (*tls.Config, error) {
	expected, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		if !bytes.Equal(state.PeerCertificates[0].Raw, expected.Certificate[0]) {
			return fmt.Errorf("the server's certificate differs from tls.certificate_file=%s", files.CertificateFile)
		}
		return nil
	}}, nil
}
