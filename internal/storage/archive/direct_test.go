package archive

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDirectReaderUsesTLSAndAcceptsOnlyRanges(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/ignores-ranges" {
			request.Header.Del("Range")
		}
		http.ServeContent(response, request, "", time.Time{}, strings.NewReader("0123456789"))
	}))
	defer server.Close()
	reader := &directReader{
		presign:   func(_ context.Context, name string) (*url.URL, error) { return url.Parse(server.URL + "/" + name) },
		tlsConfig: server.Client().Transport.(*http.Transport).TLSClientConfig,
	}
	defer reader.close()
	readRange := func(name string, offset int64, length int) (string, error) {
		data, err := reader.readRange(t.Context(), name, offset, length, time.Now().Add(time.Minute))
		return string(data), err
	}
	for offset, expected := range map[int64]string{0: "0123", 3: "3456", 8: "89"} {
		actual, err := readRange("object", offset, 4)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	_, err := readRange("ignores-ranges", 2, 20)
	require.ErrorContains(t, err, "expected a range")
	_, err = readRange("object", 10, 1)
	require.ErrorContains(t, err, "status=416")
}
