package wire

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// A release of Go that renames the fields would only lose the prefetch, which this test reports.
func TestAllMemoryOfATLSConnectionIsFound(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	stream, err := tls.Dial("tcp", server.Listener.Addr().String(), server.Client().Transport.(*http.Transport).TLSClientConfig)
	require.NoError(t, err)
	defer stream.Close()
	for index, region := range findTLSMemory(stream) {
		require.NotZero(t, region, "region %d", index)
	}
	require.Zero(t, findTLSMemory(tls.Client(nil, nil))[2], "a connection has no cipher before its handshake")
}
