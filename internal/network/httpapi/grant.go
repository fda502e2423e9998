// Package httpapi defines what the servers and clients of a node's HTTP API share: token scopes and message bodies.
package httpapi

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/proof/table"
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
	// ScopeDisclose includes ScopeAudit, and opens the confidential values that the party can read.
	ScopeDisclose Scope = "disclose"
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
	return slices.Contains(grant.Scopes, scope) || slices.Contains(grant.Scopes, ScopeAdmin) || scope == ScopeAudit && slices.Contains(grant.Scopes, ScopeDisclose)
}

// AllowsTable reports whether the grant covers a table. Handlers that return rows must check it;
// handlers that return whole batches or snapshots require an empty Tables.
func (grant Grant) AllowsTable(database, name string) bool {
	return len(grant.Tables) == 0 || slices.ContainsFunc(grant.Tables, func(pattern string) bool {
		allowedDatabase, allowedName := table.SplitQualifiedName(table.FoldName(pattern), "")
		return allowedDatabase == table.FoldName(database) && (allowedName == table.FoldName(name) || allowedName == "*" && strings.HasSuffix(pattern, "*"))
	})
}

type grantContextKey struct{}

// WithGrant returns a context that carries the grant of an authenticated request.
func WithGrant(ctx context.Context, grant Grant) context.Context {
	return context.WithValue(ctx, grantContextKey{}, grant)
}

// GetGrant returns the grant of a request that node.Runtime.HandleHTTP has authenticated.
func GetGrant(ctx context.Context) Grant {
	grant, _ := ctx.Value(grantContextKey{}).(Grant)
	return grant
}

// GetBearerToken returns the token in the request's Authorization header, or "".
func GetBearerToken(request *http.Request) string {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return token
}

// ErrInvalidToken is the final refusal of a bearer token.
var ErrInvalidToken = errors.New("bearer token is missing, unknown, expired or revoked")

// WriteAuthenticationError sends status 401 for ErrInvalidToken, and otherwise 503, which clients retry.
func WriteAuthenticationError(response http.ResponseWriter, err error) {
	if !errors.Is(err, ErrInvalidToken) {
		WriteError(response, http.StatusServiceUnavailable, err)
		return
	}
	response.Header().Set("WWW-Authenticate", "Bearer")
	WriteError(response, http.StatusUnauthorized, err)
}
