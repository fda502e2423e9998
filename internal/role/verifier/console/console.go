// Package console is the read-only web console that a verifier serves: static files, and the JSON API
// that they call. It keeps no session. The browser sends the bearer token with every request, so
// expiry and revocation apply at once and no cookie exists for another site to use.
package console

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"io"
	"net/http"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/party/contention"
	"github.com/vinterhall/vinterdb/internal/party/partynode"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Path is the console's URL path on a verifier.
const Path = "/console/"

// contentSecurityPolicy allows only the console's own files. Without a Trusted Types policy, the browser
// also refuses every assignment of a string to innerHTML and its equivalents.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

const jsonContentType = "application/json"

//go:embed assets
var assets embed.FS

// Console serves one verifier's console. It is safe for concurrent use.
type Console struct {
	runtime   *node.Runtime
	source    *partynode.Node
	prover    *audit.Prover
	conflicts *contention.Tracker
	monitor   *monitor
}

// Mount registers the console's endpoints. They read source only within prover.ServeDocument or ServeStatus, so closing
// prover ends all reads. The caller must call Run.
func Mount(runtime *node.Runtime, source *partynode.Node, prover *audit.Prover, conflicts *contention.Tracker) *Console {
	console := &Console{runtime, source, prover, conflicts, newMonitor(runtime)}
	runtime.HandleHTTP("GET /{$}", httpapi.ScopePublic, http.RedirectHandler(Path, http.StatusFound))
	console.handleHTTP("{file...}", httpapi.ScopePublic, func(response http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(response, request, assets, "assets/"+cmp.Or(request.PathValue("file"), "index.html"))
	})
	console.handleHTTP("api/session", httpapi.ScopePublic, console.serveSession)
	console.handleAPI("network", httpapi.ScopeStatus, jsonContentType, encodeJSON(console.describeNetwork))
	console.handleAPI("tables", httpapi.ScopeAudit, jsonContentType, encodeJSON(console.listTables))
	console.handleAPI("rows", httpapi.ScopeAudit, jsonContentType, encodeJSON(console.listRows))
	console.handleAPI("row", httpapi.ScopeAudit, jsonContentType, encodeJSON(console.readWholeRow))
	console.handleAPI("timeline", httpapi.ScopeAudit, jsonContentType, encodeJSON(console.readTimeline))
	console.handleAPI("activity", httpapi.ScopeAudit, jsonContentType, encodeJSON(console.describeActivity))
	console.handleAPI("transaction", httpapi.ScopeAudit, jsonContentType, encodeJSON(console.describeTransaction))
	console.handleAPI("receipt", httpapi.ScopeAudit, jsonContentType, console.buildReceipt)
	console.handleAPI("bundle", httpapi.ScopeAudit, "application/octet-stream", console.buildBundle)
	return console
}

// Run polls the other nodes while the network page is in use. It returns when ctx ends.
func (console *Console) Run(ctx context.Context) error { return console.monitor.run(ctx) }

func (console *Console) handleHTTP(pattern string, scope httpapi.Scope, handler http.HandlerFunc) {
	console.runtime.HandleHTTP("GET "+Path+pattern, scope, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store")
		handler(response, request)
	}))
}

// apiFunc returns the body of a response.
type apiFunc func(context.Context, apiRequest) ([]byte, error)

func (console *Console) handleAPI(name string, scope httpapi.Scope, contentType string, buildBody apiFunc) {
	serve := console.prover.ServeDocument
	if scope == httpapi.ScopeStatus {
		serve = console.prover.ServeStatus
	}
	console.handleHTTP("api/"+name, scope, func(response http.ResponseWriter, request *http.Request) {
		serve(response, request, contentType, func(ctx context.Context, output io.Writer) error {
			grant := httpapi.GetGrant(request.Context())
			body, err := buildBody(ctx, apiRequest{request.URL.Query(), grant, response.Header(), func(schema *table.Schema, values []table.Value) error {
				return console.prover.OpenRow(ctx, grant, schema, values)
			}})
			if err == nil {
				_, err = output.Write(body)
			}
			return err
		})
	})
}

func encodeJSON[T any](buildValue func(context.Context, apiRequest) (T, error)) apiFunc {
	return func(ctx context.Context, request apiRequest) ([]byte, error) {
		value, err := buildValue(ctx, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(value)
	}
}

type session struct {
	httpapi.Grant
	Node      string     `json:"node"`
	Network   string     `json:"network"`
	NetworkID proof.Hash `json:"network_id"`
	// IsStale and IsArchiveFailing are this verifier's. Every page shows them.
	IsStale          bool `json:"stale"`
	IsArchiveFailing bool `json:"archive_failing"`
}

// serveSession authenticates the request itself, because it accepts a token with any scope.
func (console *Console) serveSession(response http.ResponseWriter, request *http.Request) {
	runtime := console.runtime
	grant, err := runtime.Authenticate(httpapi.GetBearerToken(request))
	if err != nil {
		httpapi.WriteAuthenticationError(response, err)
		return
	}
	status := runtime.GetStatus()
	httpapi.WriteJSON(response, http.StatusOK, session{grant, runtime.Self.Name, runtime.Genesis.Name, status.NetworkID, status.Stale, status.IsArchiveFailing})
}
