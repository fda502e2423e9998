package node

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

// SetTokenAuthenticator installs the lookup for tokens other than the operator's.
func (runtime *Runtime) SetTokenAuthenticator(authenticate func(token string) (httpapi.Grant, bool)) {
	runtime.tokenAuthenticator.Store(&authenticate)
}

// Authenticate returns the grant of a bearer token.
func (runtime *Runtime) Authenticate(token string) (httpapi.Grant, bool) {
	tokenHash := sha256.Sum256([]byte(token))
	if subtle.ConstantTimeCompare(tokenHash[:], runtime.operatorTokenHash[:]) == 1 {
		return httpapi.Grant{Name: "operator", Scopes: []httpapi.Scope{httpapi.ScopeAdmin}}, true
	}
	if authenticate := runtime.tokenAuthenticator.Load(); authenticate != nil {
		return (*authenticate)(token)
	}
	return httpapi.Grant{}, false
}

// HandleHTTP registers handler for an http.ServeMux pattern, behind a bearer token with scope.
func (runtime *Runtime) HandleHTTP(pattern string, scope httpapi.Scope, handler http.Handler) {
	if scope == httpapi.ScopePublic {
		runtime.mux.Handle(pattern, handler)
		return
	}
	runtime.mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
		grant, isValid := runtime.Authenticate(httpapi.GetBearerToken(request))
		switch {
		case !isValid:
			response.Header().Set("WWW-Authenticate", "Bearer")
			httpapi.WriteError(response, http.StatusUnauthorized, errors.New("bearer token is missing, unknown, expired or revoked"))
		case !grant.HasScope(scope):
			httpapi.WriteError(response, http.StatusForbidden, fmt.Errorf("token %q lacks scope %q", grant.Name, scope))
		default:
			handler.ServeHTTP(response, request.WithContext(httpapi.WithGrant(request.Context(), grant)))
		}
	})
}

func (runtime *Runtime) registerCommonEndpoints() {
	handle := func(pattern string, scope httpapi.Scope, handler http.HandlerFunc) {
		runtime.HandleHTTP(pattern, scope, handler)
	}
	handle("GET /healthz", httpapi.ScopePublic, func(response http.ResponseWriter, _ *http.Request) {
		httpapi.WriteJSON(response, http.StatusOK, "ok")
	})
	handle("GET /readyz", httpapi.ScopePublic, func(response http.ResponseWriter, _ *http.Request) {
		if status := runtime.GetStatus(); !status.Ready {
			httpapi.WriteError(response, http.StatusServiceUnavailable, fmt.Errorf("not ready: %s", status.Detail))
			return
		}
		httpapi.WriteJSON(response, http.StatusOK, "ready")
	})
	handle("GET /metrics", httpapi.ScopePublic, promhttp.HandlerFor(runtime.Metrics, promhttp.HandlerOpts{}).ServeHTTP)
	handle("GET /v1/status", httpapi.ScopeStatus, func(response http.ResponseWriter, _ *http.Request) {
		httpapi.WriteJSON(response, http.StatusOK, runtime.GetStatus())
	})
	handle("GET /v1/alarms", httpapi.ScopeStatus, func(response http.ResponseWriter, _ *http.Request) {
		httpapi.WriteJSON(response, http.StatusOK, runtime.Alarms.List())
	})
	handle("GET /v1/alarms/{id}/evidence", httpapi.ScopeStatus, func(response http.ResponseWriter, request *http.Request) {
		evidence, err := runtime.Alarms.ReadEvidence(request.PathValue("id"))
		writeAlarmResult(response, json.RawMessage(evidence), err)
	})
	handle("POST /v1/alarms/{id}/acknowledge", httpapi.ScopeAdmin, func(response http.ResponseWriter, request *http.Request) {
		writeAlarmResult(response, "acknowledged", runtime.Alarms.Acknowledge(request.PathValue("id")))
	})
	handle("GET /debug/pprof/", httpapi.ScopeAdmin, pprof.Index)
	handle("GET /debug/pprof/profile", httpapi.ScopeAdmin, pprof.Profile)
	handle("GET /debug/pprof/trace", httpapi.ScopeAdmin, pprof.Trace)
}

func writeAlarmResult(response http.ResponseWriter, value any, err error) {
	switch {
	case errors.Is(err, alarmstore.ErrNotFound):
		httpapi.WriteError(response, http.StatusNotFound, err)
	case err != nil:
		httpapi.WriteError(response, http.StatusInternalServerError, err)
	default:
		httpapi.WriteJSON(response, http.StatusOK, value)
	}
}
