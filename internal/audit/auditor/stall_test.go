package auditor_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/auditor"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
)

func TestStalledResponseTimesOutWithoutOutput(t *testing.T) {
	dispute, query := newDispute(t), audit.Query{Table: offers}
	var export bytes.Buffer
	require.NoError(t, dispute.prover.WriteExport(t.Context(), query, &export))
	for _, sentBytes := range []int{0, 10, export.Len() - 10} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			if sentBytes > 0 {
				_, _ = response.Write(export.Bytes()[:sentBytes])
				_ = http.NewResponseController(response).Flush()
			}
			<-request.Context().Done()
		}))
		t.Cleanup(server.Close)
		client, outputDirectory := newClient(t, dispute.Trust, server.URL), t.TempDir()
		client.StallTimeout = 200 * time.Millisecond
		_, err := client.DownloadExport(t.Context(), query, auditor.ExportOptions{OutputDirectory: outputDirectory})
		require.ErrorIs(t, err, apiclient.ErrStalled)
		require.False(t, auditor.IsVerificationFailure(err))
		files, err := os.ReadDir(outputDirectory)
		require.NoError(t, err)
		require.Empty(t, files)
	}
}
