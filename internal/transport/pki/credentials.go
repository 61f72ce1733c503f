package pki

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/base/socket"
	"lockstep/internal/plan/config"
)

// multiplexedName is the server name by which a client asks for HTTP/2. Others are not offered it:
// an upload wants a connection of its own.
const multiplexedName = "multiplexed.lockstep.invalid"

// rereadEvery is how stale a node's view of its credential files may be.
const rereadEvery = time.Second

// Credentials is one node's certificate and the authorities that it trusts. Renewed files take
// effect at the next handshake. It is safe for concurrent use.
type Credentials struct {
	dir, name string
	handed    []byte                      // stands for the holder's file; see OfUser
	plan      atomic.Pointer[config.Live] // see FollowRevocations
	callers   callerEnds

	mu      sync.Mutex
	loaded  *material
	readAt  time.Time
	refusal string // why the files were last refused, so that it is logged once
	clients map[string]*http.Client
}

// material is one reading of the files. Only verified ever changes.
type material struct {
	trustText, nodeText []byte
	roots               *x509.CertPool
	clusterID           string
	cert                tls.Certificate
	chain               []*x509.Certificate // cert's
	until               time.Time           // see Expires
	feedKeys            map[string][]byte
	verified            sync.Map // a validity by a certificate's bytes; only the authority can add to them
}

// Load reads the named node's credentials from dir.
func Load(dir, name string) (*Credentials, error) {
	loaded, err := readMaterial(dir, name, nil)
	if err != nil {
		return nil, fmt.Errorf("credentials of %s (`lockstep certs issue` makes them): %w", name, err)
	}
	return &Credentials{dir: dir, name: name, loaded: loaded, readAt: time.Now(), clients: map[string]*http.Client{}}, nil
}

// readMaterial returns previous if the files have not changed since.
func readMaterial(dir, name string, previous *material) (*material, error) {
	nodeText, err := os.ReadFile(NodeFile(dir, name))
	if err != nil {
		return nil, err
	}
	return materialOf(dir, name, nodeText, previous)
}

// materialOf is readMaterial, given the text of the holder's file.
func materialOf(dir, name string, nodeText []byte, previous *material) (*material, error) {
	trustText, err := os.ReadFile(TrustFile(dir))
	if err != nil {
		return nil, err
	}
	if previous != nil && bytes.Equal(trustText, previous.trustText) && bytes.Equal(nodeText, previous.nodeText) {
		return previous, nil
	}
	m := &material{trustText: trustText, nodeText: nodeText, feedKeys: decodeFeedKeys(nodeText)}
	if m.roots, m.clusterID, err = decodeTrust(trustText); err != nil {
		return nil, fmt.Errorf("%s: %w", TrustFile(dir), err)
	}
	if m.cert, err = tls.X509KeyPair(nodeText, nodeText); err != nil {
		return nil, fmt.Errorf("%s: %w", NodeFile(dir, name), err)
	}
	if holder := identityOf(m.cert.Leaf).Name; holder != name {
		return nil, fmt.Errorf("%s was issued to %q", NodeFile(dir, name), holder)
	}
	if m.chain, err = parseCertificates(m.cert.Certificate); err != nil {
		return nil, fmt.Errorf("%s: %w", NodeFile(dir, name), err)
	}
	m.until, err = m.validUntil(m.chain)
	if _, isUnknown := errors.AsType[x509.UnknownAuthorityError](err); isUnknown {
		err = fmt.Errorf("%w; the first file needs every intermediate up to an authority in the second, and its last was issued by %q", err, m.chain[len(m.chain)-1].Issuer)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not valid under %s: %w", NodeFile(dir, name), TrustFile(dir), err)
	}
	return m, nil
}

// validity is when all the certificates of a chain are valid.
type validity struct{ from, until time.Time }

func (m *material) verify(chain []*x509.Certificate) error {
	_, err := m.validUntil(chain)
	return err
}

// validUntil checks a certificate's signature once, though it comes with each of a peer's connections. Any intermediates follow it in
// the chain. It returns when the first of those ends, or the last of the trusted authorities that vouch for it.
func (m *material) validUntil(chain []*x509.Certificate) (time.Time, error) {
	cert := chain[0]
	if known, ok := m.verified.Load(string(cert.Raw)); ok {
		if v, now := known.(validity), time.Now(); now.After(v.from) && now.Before(v.until) {
			return v.until, nil
		}
	}
	intermediates := x509.NewCertPool()
	for _, above := range chain[1:] {
		intermediates.AddCert(above)
	}
	paths, err := cert.Verify(x509.VerifyOptions{Roots: m.roots, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	if err != nil {
		return time.Time{}, err
	}
	longest := slices.MaxFunc(paths, func(a, b []*x509.Certificate) int { return firstEnd(a).Compare(firstEnd(b)) })
	v := validity{
		slices.MaxFunc(longest, func(a, b *x509.Certificate) int { return a.NotBefore.Compare(b.NotBefore) }).NotBefore,
		firstEnd(slices.Concat(longest, chain)),
	}
	m.verified.Store(string(cert.Raw), v)
	return v.until, nil
}

// current returns the newest good reading: a half-copied or wrong file never replaces a working one.
func (c *Credentials) current() *material {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.readAt) < rereadEvery {
		return c.loaded
	}
	c.readAt = time.Now()
	switch m, err := c.reread(); {
	case err == nil:
		c.loaded, c.refusal = m, ""
	case err.Error() != c.refusal:
		c.refusal = err.Error()
		slog.Warn("keeping the previous credentials", "cause", err)
	}
	return c.loaded
}

func (c *Credentials) reread() (*material, error) {
	if c.handed != nil {
		return materialOf(c.dir, c.name, c.handed, c.loaded)
	}
	return readMaterial(c.dir, c.name, c.loaded)
}

// Identity returns who this node is.
func (c *Credentials) Identity() Identity { return identityOf(c.current().cert.Leaf) }

// FeedKey returns the key that authenticates the source's frames to one site, or nil if this node
// has none. The source holds every site's key, and an encoder only that of its own site.
func (c *Credentials) FeedKey(site string) []byte { return c.current().feedKeys[site] }

// Verify reports whether the other end of a connection is trusted now. A long-lived connection
// calls it from time to time, so that it does not outlive a retired authority, or its user's revocation.
func (c *Credentials) Verify(state tls.ConnectionState) error {
	if len(state.PeerCertificates) == 0 {
		return errors.New("the peer sent no certificate")
	}
	until, err := c.current().validUntil(state.PeerCertificates)
	peer := PeerOf(&state)
	if err = cmp.Or(err, c.CheckNotRevoked(peer)); err == nil {
		c.NoteEnd(peer, until)
	}
	return err
}

// ServerTLS returns a configuration that admits only holders of this cluster's certificates.
func (c *Credentials) ServerTLS() *tls.Config {
	plain := &tls.Config{
		MinVersion:       tls.VersionTLS12, // some broadcast encoders have nothing newer
		GetCertificate:   func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &c.current().cert, nil },
		ClientAuth:       tls.RequireAnyClientCert,
		VerifyConnection: c.Verify,
	}
	multiplexed := plain.Clone()
	multiplexed.NextProtos = []string{"h2"}
	plain.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.ServerName == multiplexedName {
			return multiplexed, nil
		}
		return plain, nil
	}
	return plain
}

// ClientTLS returns a configuration that talks only to the node with that name, at whatever address.
func (c *Credentials) ClientTLS(peerName string) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.current().cert, nil },
		// The standard check has fixed roots and matches the host. VerifyConnection replaces it.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := c.Verify(state); err != nil {
				return err
			}
			if got := PeerOf(&state).Name; got != peerName {
				return fmt.Errorf("wanted %s at this address and found %s", peerName, got)
			}
			return nil
		},
	}
}

// Client returns the HTTP/1.1 client for one peer; every call for that peer shares its connections.
// It has no overall time limit, so give each request a context.
func (c *Credentials) Client(peerName string) *http.Client {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.clients[peerName] == nil {
		c.clients[peerName] = &http.Client{Transport: c.transport(peerName)}
	}
	return c.clients[peerName]
}

// Multiplexed returns a new client whose requests to the peer all share one HTTP/2 connection.
func (c *Credentials) Multiplexed(peerName string) *http.Client {
	t := c.transport(peerName)
	t.TLSClientConfig.ServerName, t.ForceAttemptHTTP2 = multiplexedName, true
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: 2 * time.Second, PingTimeout: 3 * time.Second}
	return &http.Client{Transport: t}
}

func (c *Credentials) transport(peerName string) *http.Transport {
	return &http.Transport{
		DialContext:         dial,
		TLSClientConfig:     c.ClientTLS(peerName),
		TLSHandshakeTimeout: 5 * time.Second,
		MaxIdleConnsPerHost: 4096, // every track of every channel turns idle at the same instant
		IdleConnTimeout:     30 * time.Second,
		DisableCompression:  true,
	}
}

func dial(ctx context.Context, _, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	c, err := socket.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return c, nil
}
