package token

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

// Path is the HTTP path of a replica node's token collection.
const Path = "/v1/tokens"

const maxRequestBytes = 64 << 10

// Issued is a new token. Its secret is shown only once.
type Issued struct {
	Description
	Token string `json:"token"`
}

// Revoked is a token whose revocation has committed.
type Revoked struct {
	Description
	// UnconfirmedNodes can accept the token until they have replayed the revocation.
	UnconfirmedNodes []string `json:"unconfirmed_nodes,omitempty"`
}

// Replica is the node through which tokens change.
type Replica interface {
	BeginRead(ctx context.Context) (isStale bool)
	// WritePartyRecord commits a record, or deletes it if value is nil.
	WritePartyRecord(ctx context.Context, name string, value []byte) error
}

// Mount registers the endpoints that list, create and revoke tokens.
func (directory *Directory) Mount(replica Replica) {
	handle := func(pattern string, process func(*http.Request, map[string]Description) (any, int, error)) {
		directory.runtime.HandleHTTP(pattern, httpapi.ScopeAdmin, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			request.Body = http.MaxBytesReader(response, request.Body, maxRequestBytes)
			if replica.BeginRead(request.Context()) {
				httpapi.WriteError(response, http.StatusServiceUnavailable, fmt.Errorf("node %s is stale", directory.runtime.Self.Name))
			} else if tokens, err := directory.readTokens(); err != nil {
				httpapi.WriteError(response, http.StatusInternalServerError, err)
			} else if result, errorStatus, err := process(request, tokens); err != nil {
				httpapi.WriteError(response, errorStatus, err)
			} else {
				httpapi.WriteJSON(response, http.StatusOK, result)
			}
		}))
	}
	handle("GET "+Path, func(_ *http.Request, tokens map[string]Description) (any, int, error) {
		descriptions := slices.AppendSeq([]Description{}, maps.Values(tokens))
		slices.SortFunc(descriptions, func(left, right Description) int { return cmp.Compare(left.Name, right.Name) })
		return descriptions, 0, nil
	})
	handle("POST "+Path, func(request *http.Request, tokens map[string]Description) (any, int, error) {
		issued := Issued{Token: rand.Text()}
		if err := json.NewDecoder(request.Body).Decode(&issued.Description); err != nil {
			return nil, http.StatusBadRequest, err
		}
		if err := issued.validate(directory.runtime.Now()); err != nil {
			return nil, http.StatusBadRequest, err
		}
		if len(findRecordNames(tokens, issued.Name)) > 0 {
			return nil, http.StatusConflict, fmt.Errorf("a token with name=%q exists; revoke it first", issued.Name)
		}
		recordName := directory.getRecordName(issued.Token)
		record, err := directory.encryptRecord(recordName, issued.Description)
		if err == nil {
			_, err = directory.writeRecord(request.Context(), replica, recordName, record)
		}
		return issued, http.StatusServiceUnavailable, err
	})
	handle("DELETE "+Path+"/{name}", func(request *http.Request, tokens map[string]Description) (any, int, error) {
		recordNames := findRecordNames(tokens, request.PathValue("name"))
		if len(recordNames) == 0 {
			return nil, http.StatusNotFound, fmt.Errorf("no token has name=%q", request.PathValue("name"))
		}
		var unconfirmedNodes []string
		for _, recordName := range recordNames {
			nodeNames, err := directory.writeRecord(request.Context(), replica, recordName, nil)
			if err != nil {
				return nil, http.StatusServiceUnavailable, err
			}
			unconfirmedNodes = append(unconfirmedNodes, nodeNames...)
		}
		slices.Sort(unconfirmedNodes)
		return Revoked{tokens[recordNames[0]], slices.Compact(unconfirmedNodes)}, 0, nil
	})
}

// findRecordNames can return several records, because two nodes can create one name concurrently.
func findRecordNames(tokens map[string]Description, name string) (recordNames []string) {
	for recordName, description := range tokens {
		if description.Name == name {
			recordNames = append(recordNames, recordName)
		}
	}
	return recordNames
}
