package storenode

import (
	"errors"
	"net"
	"net/http"
	"strings"

	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

// guest is the role of one who shows no certificate, and whom serveAnonymous has let in.
const anonymous pki.Role = ""

var errSecretGone = errors.New("its secret has been withdrawn")

// serveAnonymous takes uploads, and nothing else, from an encoder that shows the site's secret in place of
// a certificate: as the password of Basic authentication, with any user name, or as a Bearer token.
func (n *node) serveAnonymous(w http.ResponseWriter, r *http.Request) {
	if !strings.HasPrefix(r.URL.Path, ingestPrefix) {
		panic(http.ErrAbortHandler) // as if the handshake had failed
	}
	_, secret, shown := r.BasicAuth()
	if !shown {
		secret, shown = strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	}
	if shown && n.secrets.Admits(secret) {
		mtls.TrustWhile(r, func() error {
			if !n.secrets.Admits(secret) {
				return errSecretGone
			}
			return nil
		})
		n.serveIngest(w, r)
		return
	}
	w.Header().Set("WWW-Authenticate", `Basic realm="ingest"`)
	w.Header().Set("Connection", "close")
	err := refuse(http.StatusUnauthorized, "expected a client certificate, or this site's secret as the password")
	if awaitsChallenge := !shown && r.Header.Get("Expect") != ""; awaitsChallenge {
		fail(w, r, err)
		return
	}
	to, _ := n.lineup.Load().addressOf(r.URL.Path)
	n.answerUpload(w, r, to, "", err)
}

// refusedConnection notes a failure of TLS, which may be an encoder's.
func (n *node) refusedConnection(from net.Addr, err error) {
	if errors.Is(err, pki.ErrRevoked) { // a user uploads nothing, so no site is the worse for it
		n.complaints.Add("refused a revoked user", "from", from, "error", err)
		return
	}
	n.refused("", "", refuse(http.StatusForbidden, "%v: %w", from, err))
}
