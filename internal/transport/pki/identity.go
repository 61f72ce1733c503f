// Package pki issues and checks the certificates that nodes show each other.
//
// A credentials folder holds
//
//	ca.pem         the authorities that every node trusts; two during a rotation
//	<name>.pem     one node's or user's certificate, private key and feed keys, so one rename renews them
//	authority.pem  the signing keys; only the operator who issues certificates needs it
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
)

// Role limits what a certificate's holder may do.
type Role string

// The roles.
const (
	Source   Role = "source"
	Encoder  Role = "encoder"
	Store    Role = "store"
	Packager Role = "packager"

	Reader   Role = "reader"   // may see status, metrics and the plan
	Operator Role = "operator" // may also read recordings, and change channels and ladders
	Admin    Role = "admin"    // may also erase, shorten, recover, revoke, and change nodes
)

// OperatorName is the name of the user that every cluster has, and that commands use by default. Its role is Admin.
const OperatorName = "operator"

// Identity is who a certificate says its holder is. The zero Identity is nobody.
type Identity struct {
	Role  Role
	Place string // site or region; empty for the source and for users
	Name  string
}

// TrustFile returns the path of the trusted authorities' certificates.
func TrustFile(dir string) string { return filepath.Join(dir, "ca.pem") }

// NodeFile returns the path of the file that holds both a node's certificate and its key.
func NodeFile(dir, name string) string { return filepath.Join(dir, name+".pem") }

func identityOf(cert *x509.Certificate) Identity {
	first := func(values []string) string {
		if len(values) == 0 {
			return ""
		}
		return values[0]
	}
	subject := cert.Subject
	return Identity{roleOfUnit(first(subject.OrganizationalUnit)), first(subject.Locality), subject.CommonName}
}

// Peer returns who sent a request. The server must listen with Credentials.ServerTLS, which has
// verified the certificate.
func Peer(r *http.Request) Identity { return PeerOf(r.TLS) }

// PeerOf returns who is at the other end of a connection made with ServerTLS or ClientTLS.
func PeerOf(state *tls.ConnectionState) Identity {
	if state == nil || len(state.PeerCertificates) == 0 {
		return Identity{}
	}
	return identityOf(state.PeerCertificates[0])
}

// Allow passes on requests from the given roles, and from those that include one, and answers 403 to all others.
func Allow(handler http.Handler, roles ...Role) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !slices.ContainsFunc(roles, Peer(r).Role.Includes) {
			http.Error(w, fmt.Sprintf("this needs a certificate with one of the roles %v", roles), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(w, r)
	})
}
