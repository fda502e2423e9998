package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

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
