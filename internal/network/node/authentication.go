package node

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

// A client must read each responseChunkSize bytes of an authenticated response within responseChunkTimeout.
const (
	responseChunkSize    = 256 << 10
	responseChunkTimeout = 5 * time.Minute
)

// SetTokenAuthenticator installs the lookup for tokens other than the operator's. Its errors are those of Authenticate.
func (runtime *Runtime) SetTokenAuthenticator(authenticate func(token string) (httpapi.Grant, error)) {
	runtime.tokenAuthenticator.Store(&authenticate)
}

// Authenticate returns the grant of a bearer token. Any error but httpapi.ErrInvalidToken means that the node cannot tell yet.
func (runtime *Runtime) Authenticate(token string) (httpapi.Grant, error) {
	tokenHash := sha256.Sum256([]byte(token))
	switch authenticate := runtime.tokenAuthenticator.Load(); {
	case subtle.ConstantTimeCompare(tokenHash[:], runtime.operatorTokenHash[:]) == 1:
		return httpapi.Grant{Name: "operator", Scopes: []httpapi.Scope{httpapi.ScopeAdmin}}, nil
	case token == "" || authenticate == nil && runtime.Self.Role == proof.RoleLog:
		return httpapi.Grant{}, httpapi.ErrInvalidToken
	case authenticate == nil:
		return httpapi.Grant{}, errStarting
	default:
		return (*authenticate)(token)
	}
}

// HandleHTTP registers handler for an http.ServeMux pattern, behind a bearer token with scope. Once the token is no
// longer valid, the handler's writes fail and its response is aborted.
func (runtime *Runtime) HandleHTTP(pattern string, scope httpapi.Scope, handler http.Handler) {
	if scope == httpapi.ScopePublic {
		runtime.mux.Handle(pattern, handler)
		return
	}
	runtime.mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
		token := httpapi.GetBearerToken(request)
		grant, err := runtime.Authenticate(token)
		if err != nil {
			httpapi.WriteAuthenticationError(response, err)
			return
		} else if !grant.HasScope(scope) {
			httpapi.WriteError(response, http.StatusForbidden, fmt.Errorf("token %q lacks scope %q", grant.Name, scope))
			return
		}
		connection := request.Context().Value(httpConnectionKey{}).(httpConnection)
		connection.limiter.setEvictable(connection.socket, false)
		defer connection.limiter.setEvictable(connection.socket, true)
		authenticated := &authenticatedResponse{ResponseWriter: response, runtime: runtime, token: token, socket: connection.socket}
		handler.ServeHTTP(authenticated, request.WithContext(httpapi.WithGrant(request.Context(), grant)))
		if authenticated.tokenErr != nil {
			panic(http.ErrAbortHandler)
		}
	})
}

// authenticatedResponse checks the token again before each write, so nothing that the node applied after a revocation is sent.
type authenticatedResponse struct {
	http.ResponseWriter
	runtime  *Runtime
	token    string
	tokenErr error
	socket   net.Conn
}

// Unwrap serves http.ResponseController.
func (response *authenticatedResponse) Unwrap() http.ResponseWriter { return response.ResponseWriter }

func (response *authenticatedResponse) Write(content []byte) (writtenSize int, _ error) {
	if response.tokenErr == nil {
		_, response.tokenErr = response.runtime.Authenticate(response.token)
	}
	if response.tokenErr != nil {
		return 0, response.tokenErr
	}
	for chunk := range slices.Chunk(content, responseChunkSize) {
		// A deadline would override the shorter ones of some handlers.
		timeout := time.AfterFunc(responseChunkTimeout, func() { closeSocket(response.socket) })
		size, err := response.ResponseWriter.Write(chunk)
		timeout.Stop()
		if writtenSize += size; err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}
