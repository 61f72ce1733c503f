package console

import (
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// safetyHeaders go with every answer. The page runs only its own files, talks only to the console, cannot turn text into
// markup, and cannot be framed, scripted or read by another site's page.
var safetyHeaders = map[string]string{
	"Content-Security-Policy": "default-src 'self'; img-src 'self' blob:; media-src blob:; object-src 'none'; base-uri 'none'; form-action 'none'; " +
		"frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'",
	"Cross-Origin-Opener-Policy":   "same-origin",
	"Cross-Origin-Resource-Policy": "same-origin",
	"X-Frame-Options":              "DENY",
	"X-Content-Type-Options":       "nosniff",
	"Referrer-Policy":              "no-referrer",
	"Cache-Control":                "no-store",
}

// ServeHTTP turns away what other sites' pages send, and on loopback whatever lacks the secret.
func (c *Console) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	for name, value := range safetyHeaders {
		w.Header().Set(name, value)
	}
	routes := http.MaxBytesHandler(c.routes, maxRequest)
	secret, _, inside := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	switch {
	case !c.isOwnName((&url.URL{Host: r.Host}).Hostname()):
		http.Error(w, "The console does not answer to this name. Use one in its certificate or, without TLS, localhost.", http.StatusMisdirectedRequest)
	case isFromAnotherSite(r):
		http.Error(w, "The console takes no requests from other sites' pages.", http.StatusForbidden)
	case c.TLS != nil:
		routes.ServeHTTP(w, r)
	case subtle.ConstantTimeCompare([]byte(secret), []byte(c.secret)) != 1:
		http.Error(w, "Open the whole address that `lockstep up` or `lockstep console` printed. It changes at each start.", http.StatusForbidden)
	case !inside:
		http.Redirect(w, r, "/"+c.secret+"/", http.StatusFound)
	default:
		http.StripPrefix("/"+c.secret, routes).ServeHTTP(w, r)
	}
}

var crossOrigin http.CrossOriginProtection

// isFromAnotherSite goes by what browsers say of a request. Only a link to the console may be followed from elsewhere.
func isFromAnotherSite(r *http.Request) bool {
	isForeign := !slices.Contains([]string{"", "none", "same-origin"}, r.Header.Get("Sec-Fetch-Site"))
	return crossOrigin.Check(r) != nil || isForeign && r.Header.Get("Sec-Fetch-Dest") != "document"
}

// isOwnName defeats DNS rebinding, by which another site points its own name at the console's address.
func (c *Console) isOwnName(host string) bool {
	if c.TLS == nil {
		return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
	}
	return c.certificate().VerifyHostname(host) == nil
}

// certifiedName returns a name under which browsers can reach a console that listens on host.
func (c *Console) certifiedName(host string) string {
	cert := c.certificate()
	switch {
	case c.isOwnName(host):
	case len(cert.DNSNames) > 0:
		return cert.DNSNames[0]
	case len(cert.IPAddresses) > 0:
		return cert.IPAddresses[0].String()
	}
	return host
}

// certificate returns the one that is being served, or one with no names.
func (c *Console) certificate() *x509.Certificate {
	pair, err := c.TLS.GetCertificate(new(tls.ClientHelloInfo))
	if err != nil {
		return new(x509.Certificate)
	}
	return pair.Leaf
}
