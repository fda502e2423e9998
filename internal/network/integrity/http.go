package integrity

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof"
)

func (detector *ForkDetector) registerEndpoints() {
	detector.runtime.HandleHTTP("POST /v1/evidence", httpapi.ScopeAudit, NewDocumentHandler(func(content []byte) (any, error) {
		evidence, err := proof.ParseDocument[proof.Evidence](content)
		if err != nil {
			return nil, err
		}
		return detector.recordEvidence(evidence, true)
	}))
	detector.runtime.HandleHTTP("GET /v1/branches", httpapi.ScopeStatus, http.HandlerFunc(detector.serveBranches))
	detector.runtime.HandleHTTP("GET /v1/branches/{id}/transactions", httpapi.ScopeAdmin, http.HandlerFunc(detector.serveBranches))
}

// NewDocumentHandler returns a handler that passes the request body, up to 16 MiB, to process and
// replies with its result as JSON, or with its error and status 400, or 503 during an outage of the archive.
func NewDocumentHandler(process func(content []byte) (any, error)) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var result any
		content, err := io.ReadAll(http.MaxBytesReader(response, request.Body, maxDocumentBytes))
		if err == nil {
			result, err = process(content)
		}
		switch {
		case errors.Is(err, archive.ErrUnavailable):
			httpapi.WriteError(response, http.StatusServiceUnavailable, err)
		case err != nil:
			httpapi.WriteError(response, http.StatusBadRequest, err)
		default:
			httpapi.WriteJSON(response, http.StatusOK, result)
		}
	})
}

// serveBranches replies with the list of branches, or with one JSON line per transaction of one branch.
func (detector *ForkDetector) serveBranches(response http.ResponseWriter, request *http.Request) {
	branches, err := detector.ListBranches()
	switch id := request.PathValue("id"); {
	case err != nil:
		httpapi.WriteError(response, http.StatusInternalServerError, err)
	case id == "":
		httpapi.WriteJSON(response, http.StatusOK, branches)
	case !slices.ContainsFunc(branches, func(branch Branch) bool { return branch.ID == id }):
		httpapi.WriteError(response, http.StatusNotFound, fmt.Errorf("this node has no abandoned branch with id=%q", id))
	default:
		response.Header().Set("Content-Type", "application/x-ndjson")
		encoder := json.NewEncoder(response)
		if err := detector.visitBranchTransactions(id, func(transaction BranchTransaction) error { return encoder.Encode(transaction) }); err != nil {
			detector.runtime.Logger.Warn("list the transactions of a branch", "error", err)
			_ = http.NewResponseController(response).Flush()
			panic(http.ErrAbortHandler) // The client must not take a partial list for a complete one.
		}
	}
}
