package transport

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// Permissions maps a Connect procedure, such as "/pomona.v1.LedgerService/GetStatus", or any
// http.ServeMux pattern, such as "PUT /v1/uploads/{id}", to the roles that may call it. The most
// specific pattern applies, and a request that matches none is denied.
type Permissions map[string][]identity.Role

type peerConnKey struct{}

// GetPrincipal returns the authenticated sender of the request that ctx belongs to. Outside a
// request it returns the zero Principal, which has no role.
func GetPrincipal(ctx context.Context) identity.Principal {
	if conn, found := ctx.Value(peerConnKey{}).(*peerConn); found {
		return conn.peer.Principal
	}
	return identity.Principal{}
}

// authorizer admits a request to next, before any of its body is read.
type authorizer struct {
	permissions  Permissions
	hospital     string
	patterns     *http.ServeMux
	maxBodyBytes int64
	next         http.Handler
}

func newAuthorizer(permissions Permissions, hospital string, maxBodyBytes int64, next http.Handler) *authorizer {
	patterns := http.NewServeMux()
	for pattern := range permissions {
		patterns.Handle(pattern, next)
	}
	return &authorizer{permissions, hospital, patterns, maxBodyBytes, next}
}

func (authorizer *authorizer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	conn := request.Context().Value(peerConnKey{}).(*peerConn)
	// Errors name the pattern instead of the path, which could contain a patient token.
	_, pattern := authorizer.patterns.Handler(request)
	if err := authorizer.checkRequest(conn.peer, request, pattern); err != nil {
		WriteError(writer, request, err)
		return
	}
	next, bodyBytes := authorizer.next, request.ContentLength
	// checkRequest has bounded a declared length, which each protocol enforces.
	if request.ContentLength < 0 {
		bodyBytes = authorizer.getMaxBodyBytes(pattern)
		next = http.MaxBytesHandler(next, bodyBytes)
	}
	conn.entry.limiter.serveRequest(writer, request, pattern, bodyBytes, next)
}

func (authorizer *authorizer) checkRequest(peer *identity.Certificate, request *http.Request, pattern string) error {
	// The connection's expiry timer follows the monotonic clock, and this check the wall clock.
	if err := peer.CheckValidity(time.Now()); err != nil {
		return connect.NewError(connect.CodeUnauthenticated, err)
	}
	if authorizer.hospital != "" && peer.Principal.Hospital != authorizer.hospital {
		return apierror.New(apierror.PermissionDenied, "%s may not call this server, expected a principal of %s",
			peer.Principal, authorizer.hospital)
	}
	roles, found := authorizer.permissions[pattern]
	if !found {
		return apierror.New(apierror.PermissionDenied, "%s may not call this method and path, which no role may call", peer.Principal)
	}
	if !slices.Contains(roles, peer.Principal.Role) {
		return apierror.New(apierror.PermissionDenied, "%s may not call %s: role is %s, expected one of %v",
			peer.Principal, pattern, peer.Principal.Role, roles)
	}
	if maxBytes := authorizer.getMaxBodyBytes(pattern); request.ContentLength > maxBytes {
		return connect.NewError(connect.CodeResourceExhausted,
			fmt.Errorf("request body has %d bytes, expected at most %d", request.ContentLength, maxBytes))
	}
	return nil
}

func (authorizer *authorizer) getMaxBodyBytes(pattern string) int64 {
	return authorizer.maxBodyBytes + GetMaxRequestBytes(pattern) - MaxMessageBytes
}
