package node

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Scope is a permission that an HTTP endpoint requires of a bearer token.
type Scope string

// The scopes.
const (
	// ScopePublic needs no token. Such an endpoint returns no ledger data.
	ScopePublic Scope = ""
	// ScopeStatus reads status, alarms and evidence.
	ScopeStatus Scope = "status"
	// ScopeAudit requests proofs and exports, and hands in receipts.
	ScopeAudit Scope = "audit"
	// ScopeFeed reads the change feed.
	ScopeFeed Scope = "feed"
	// ScopeBackup copies the whole ledger and state.
	ScopeBackup Scope = "backup"
	// ScopeAdmin includes all other scopes.
	ScopeAdmin Scope = "admin"
)

// Grant is what a bearer token permits.
type Grant struct {
	Name   string  `json:"name"`
	Scopes []Scope `json:"scopes"`
	// Tables restricts the token to tables named "DATABASE.TABLE" or "DATABASE.*". Empty means all.
	Tables []string `json:"tables,omitempty"`
}

// HasScope reports whether the grant includes scope.
func (grant Grant) HasScope(scope Scope) bool {
	return slices.Contains(grant.Scopes, scope) || slices.Contains(grant.Scopes, ScopeAdmin)
}

// AllowsTable reports whether the grant covers a table. Handlers that return rows must check it;
// handlers that return whole batches or snapshots require an empty Tables.
func (grant Grant) AllowsTable(database, table string) bool {
	return len(grant.Tables) == 0 || slices.ContainsFunc(grant.Tables, func(pattern string) bool {
		return strings.EqualFold(pattern, database+"."+table) || strings.EqualFold(pattern, database+".*")
	})
}

type grantContextKey struct{}

// WithGrant returns a context that carries the grant of an authenticated request.
func WithGrant(ctx context.Context, grant Grant) context.Context {
	return context.WithValue(ctx, grantContextKey{}, grant)
}

// GetGrant returns the grant of a request that HandleHTTP has authenticated.
func GetGrant(ctx context.Context) Grant {
	grant, _ := ctx.Value(grantContextKey{}).(Grant)
	return grant
}

// SetTokenAuthenticator installs the lookup for tokens other than the operator's.
func (runtime *Runtime) SetTokenAuthenticator(authenticate func(token string) (Grant, bool)) {
	runtime.tokenAuthenticator.Store(&authenticate)
}

// Authenticate returns the grant of a bearer token.
func (runtime *Runtime) Authenticate(token string) (Grant, bool) {
	tokenHash := sha256.Sum256([]byte(token))
	if subtle.ConstantTimeCompare(tokenHash[:], runtime.operatorTokenHash[:]) == 1 {
		return Grant{Name: "operator", Scopes: []Scope{ScopeAdmin}}, true
	}
	if authenticate := runtime.tokenAuthenticator.Load(); authenticate != nil {
		return (*authenticate)(token)
	}
	return Grant{}, false
}

// GetBearerToken returns the token in the request's Authorization header, or "".
func GetBearerToken(request *http.Request) string {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return token
}

// HandleHTTP registers handler for an http.ServeMux pattern, behind a bearer token with scope.
func (runtime *Runtime) HandleHTTP(pattern string, scope Scope, handler http.Handler) {
	if scope == ScopePublic {
		runtime.mux.Handle(pattern, handler)
		return
	}
	runtime.mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
		grant, isValid := runtime.Authenticate(GetBearerToken(request))
		switch {
		case !isValid:
			response.Header().Set("WWW-Authenticate", "Bearer")
			WriteError(response, http.StatusUnauthorized, errors.New("bearer token is missing, unknown, expired or revoked"))
		case !grant.HasScope(scope):
			WriteError(response, http.StatusForbidden, fmt.Errorf("token %q lacks scope %q", grant.Name, scope))
		default:
			handler.ServeHTTP(response, request.WithContext(WithGrant(request.Context(), grant)))
		}
	})
}

// ErrorResponse is the body of every HTTP error.
type ErrorResponse struct {
	Error string `json:"error"`
}

// WriteJSON sends value as a JSON response.
func WriteJSON(response http.ResponseWriter, statusCode int, value any) {
	response.Header().Set("Content-Type", "application/json")
	response.Header().Set("X-Content-Type-Options", "nosniff")
	response.WriteHeader(statusCode)
	// The status line is sent, so a failure here cannot be reported to the client.
	_ = json.NewEncoder(response).Encode(value)
}

// WriteError sends err as an ErrorResponse.
func WriteError(response http.ResponseWriter, statusCode int, err error) {
	WriteJSON(response, statusCode, ErrorResponse{Error: err.Error()})
}

func (runtime *Runtime) registerCommonEndpoints() {
	handle := func(pattern string, scope Scope, handler http.HandlerFunc) {
		runtime.HandleHTTP(pattern, scope, handler)
	}
	handle("GET /healthz", ScopePublic, func(response http.ResponseWriter, _ *http.Request) {
		WriteJSON(response, http.StatusOK, "ok")
	})
	handle("GET /readyz", ScopePublic, func(response http.ResponseWriter, _ *http.Request) {
		if status := runtime.GetStatus(); !status.Ready {
			WriteError(response, http.StatusServiceUnavailable, fmt.Errorf("not ready: %s", status.Detail))
			return
		}
		WriteJSON(response, http.StatusOK, "ready")
	})
	handle("GET /metrics", ScopePublic, promhttp.HandlerFor(runtime.Metrics, promhttp.HandlerOpts{}).ServeHTTP)
	handle("GET /v1/status", ScopeStatus, func(response http.ResponseWriter, _ *http.Request) {
		WriteJSON(response, http.StatusOK, runtime.GetStatus())
	})
	handle("GET /v1/alarms", ScopeStatus, func(response http.ResponseWriter, _ *http.Request) {
		WriteJSON(response, http.StatusOK, runtime.Alarms.List())
	})
	handle("GET /v1/alarms/{id}/evidence", ScopeStatus, func(response http.ResponseWriter, request *http.Request) {
		evidence, err := runtime.Alarms.ReadEvidence(request.PathValue("id"))
		writeAlarmResult(response, json.RawMessage(evidence), err)
	})
	handle("POST /v1/alarms/{id}/acknowledge", ScopeAdmin, func(response http.ResponseWriter, request *http.Request) {
		writeAlarmResult(response, "acknowledged", runtime.Alarms.Acknowledge(request.PathValue("id")))
	})
	handle("GET /debug/pprof/", ScopeAdmin, pprof.Index)
	handle("GET /debug/pprof/profile", ScopeAdmin, pprof.Profile)
	handle("GET /debug/pprof/trace", ScopeAdmin, pprof.Trace)
}

func writeAlarmResult(response http.ResponseWriter, value any, err error) {
	switch {
	case errors.Is(err, ErrAlarmNotFound):
		WriteError(response, http.StatusNotFound, err)
	case err != nil:
		WriteError(response, http.StatusInternalServerError, err)
	default:
		WriteJSON(response, http.StatusOK, value)
	}
}
