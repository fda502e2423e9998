package audit_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
)

func TestStatusDoesNotWaitForDocuments(t *testing.T) {
	const documentSlotCount = 4
	prover := audit.NewProver(audit.Source{WaitTimeout: time.Hour})
	var started, finished sync.WaitGroup
	started.Add(documentSlotCount)
	for range documentSlotCount {
		finished.Go(func() {
			prover.ServeDocument(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil), "", func(ctx context.Context, _ io.Writer) error {
				started.Done()
				<-ctx.Done()
				return ctx.Err()
			})
		})
	}
	started.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	response := httptest.NewRecorder()
	prover.ServeStatus(response, httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil), "", func(context.Context, io.Writer) error { return nil })
	prover.Close()
	finished.Wait()
	require.Equal(t, http.StatusOK, response.Code)
}
