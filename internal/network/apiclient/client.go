// Package apiclient calls a node's HTTP API with a bearer token.
package apiclient

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/tcp"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
)

const (
	maxErrorBytes    = 4 << 10
	maxResponseBytes = 64 << 20
)

// Options configures a Client.
type Options struct {
	// URL is the node's HTTP address. Off loopback it must use https, which protects Token.
	URL, Token string
	// CAFile optionally holds PEM certificates that replace the system's certificate authorities.
	CAFile string
	// Sockets, if set, replaces the operating system's sockets and its proxy settings.
	Sockets tcp.Stack
}

// Client is safe for concurrent use. It follows no redirect and keeps no idle connection.
type Client struct {
	// StallTimeout limits each wait for the next bytes of a response, not its total duration.
	StallTimeout time.Duration

	options Options
	http    http.Client
}

// StatusError is a response with a status other than 200.
type StatusError struct {
	StatusCode int
	Message    string
}

func (err *StatusError) Error() string {
	return fmt.Sprintf("HTTP status %d: %q", err.StatusCode, err.Message)
}

// New validates options. It opens no connection.
func New(options Options) (*Client, error) {
	parsed, err := url.Parse(options.URL)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, fmt.Errorf("url=%q must have the form https://HOST:PORT", options.URL)
	}
	if parsed.Scheme == "http" && !nodeconfig.IsLoopbackHost(parsed.Hostname()) {
		return nil, fmt.Errorf("url=%q is not on loopback and must use https", options.URL)
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DisableKeepAlives = true
	if options.Sockets != nil {
		transport.Proxy = nil
		transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
			return options.Sockets.Dial(ctx, address)
		}
	}
	if options.CAFile != "" {
		transport.TLSClientConfig, err = LoadTLSConfig(options.CAFile)
		if err != nil {
			return nil, err
		}
	}
	return &Client{DefaultStallTimeout, options, http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, nil
}

// LoadTLSConfig returns a client configuration that trusts only the PEM certificates in caFile.
func LoadTLSConfig(caFile string) (*tls.Config, error) {
	certificates, err := os.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	hasCertificate := authorities.AppendCertsFromPEM(certificates)
	if !hasCertificate {
		return nil, fmt.Errorf("%s contains no PEM certificate", caFile)
	}
	return &tls.Config{RootCAs: authorities}, nil
}

// OpenStream sends a request for path, which may have a query, and returns the response body.
func (client *Client) OpenStream(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	response, err := client.SendRequest(ctx, method, path, body)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

// SendRequest is OpenStream for a caller that also needs the headers or trailers. It must close the body.
func (client *Client) SendRequest(ctx context.Context, method, path string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(client.options.URL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+client.options.Token)
	response, err := client.sendWithStallTimeout(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	var refusal httpapi.ErrorResponse
	if json.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(&refusal) != nil {
		refusal.Error = fmt.Sprintf("%s %s: %s", method, request.URL.Path, http.StatusText(response.StatusCode))
	}
	return nil, &StatusError{response.StatusCode, refusal.Error}
}

// CallJSON sends input, unless it is nil, and decodes the response into output.
func (client *Client) CallJSON(ctx context.Context, method, path string, input, output any) (err error) {
	var body []byte
	if input != nil {
		if body, err = json.Marshal(input); err != nil {
			return err
		}
	}
	stream, err := client.OpenStream(ctx, method, path, body)
	if err != nil {
		return err
	}
	defer stream.Close()
	return json.NewDecoder(io.LimitReader(stream, maxResponseBytes)).Decode(output)
}
