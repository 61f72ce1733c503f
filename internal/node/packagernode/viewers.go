package packagernode

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/packager/secrets"
	"lockstep/internal/transport/pki"
)

// rereadCertificateEvery is how soon a renewed certificate for viewers is in use.
const rereadCertificateEvery = 5 * time.Second

func (n *node) serveViewers(ctx context.Context, listener *net.TCPListener) (err error) {
	if n.self.ViewerCert != "" {
		if n.viewers.TLS, err = n.viewerTLS(ctx); err != nil {
			return err
		}
	}
	if n.options.Serve != nil {
		return n.options.Serve(ctx, n.viewers, listener)
	}
	return n.viewers.Serve(ctx, listener)
}

// viewerTLS follows the certificate's files until ctx ends. A pair that does not load, as in the
// middle of a renewal, leaves the last one in use.
func (n *node) viewerTLS(ctx context.Context) (*tls.Config, error) {
	warn := func(err error) { n.log.Warn("keeping the previous certificate for viewers", "error", err) }
	settings, err := pki.PublicTLS(ctx, n.self.ViewerCert, n.self.ViewerKey, rereadCertificateEvery, warn)
	if err != nil {
		return nil, fmt.Errorf("viewer_cert and viewer_key: %w", err)
	}
	n.shown.Store(settings)
	return settings, nil
}

// viewerCertificateEnd returns when viewers will refuse the certificate that is in use.
func (n *node) viewerCertificateEnd() time.Time {
	if settings := n.shown.Load(); settings != nil {
		return pki.PublicEnd(settings)
	}
	return pki.Never
}

// isLoopback reports whether only this machine can reach a listener.
func isLoopback(address net.Addr) bool { return address.(*net.TCPAddr).IP.IsLoopback() }

func (n *node) secretsFiles() (paths []string) {
	for _, output := range n.config.Current().Outputs {
		if output.SecretsFile != "" {
			paths = append(paths, output.SecretsFile)
		}
	}
	return paths
}

// keepSecrets follows the outputs' files of secrets until ctx ends.
func (n *node) keepSecrets(ctx context.Context) {
	timeline.Every(ctx, secrets.RereadEvery, func() {
		n.secrets.Read(n.secretsFiles())
		for _, trouble := range n.secrets.Troubles() {
			n.follower.complaints.Add("cannot read an output's secrets_file", "error", trouble)
		}
	})
}
