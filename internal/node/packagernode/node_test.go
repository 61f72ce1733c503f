package packagernode_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"lockstep/internal/node/packagernode"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

const patience = 20 * time.Second

// lone is a packager whose stores never start.
type lone struct {
	*testing.T
	cfg  *config.Live
	self config.Packager
}

func layOut(t *testing.T, edit func(*config.Cluster, *config.Packager)) *lone {
	t.Parallel()
	dir := t.TempDir()
	c, err := local.Generate(local.Plan{
		Layout: local.Loopback(local.Size{}.For(2)), Dir: dir, Port: rig.Ports(t), Channels: 2, BitrateScale: 0.01, Start: time.Now().Add(-time.Hour),
	})
	rig.Must(t, err)
	if edit != nil {
		edit(c, &c.Regions[0].Packagers[0])
	}
	c, err = local.Save(local.FileIn(dir), c)
	rig.Must(t, err)
	rig.Must(t, pki.Issue(c.Credentials, c))
	return &lone{t, config.Fixed(c), c.Packagers()[0]}
}

func (l *lone) run(ctx context.Context) error {
	return packagernode.Options{}.Run(ctx, l.cfg, l.self.Name, slog.New(slog.DiscardHandler))
}

func (l *lone) start() *lone {
	ended := make(chan error, 1)
	go func() { ended <- l.run(l.Context()) }()
	l.Cleanup(func() { rig.Must(l, <-ended) })
	operator := l.as(pki.OperatorName)
	rig.Eventually(l, patience, func() error {
		_, _, err := rig.Get(l, operator, l.private("/healthz"))
		return err
	})
	return l
}

func (l *lone) private(path string) string { return "https://" + l.self.Address + path }

func (l *lone) as(name string) *http.Client {
	creds, err := pki.Load(l.cfg.Current().Credentials, name)
	rig.Must(l, err)
	return creds.Client(l.self.Name)
}

func (l *lone) expect(client *http.Client, url string, want int) []byte {
	l.Helper()
	status, body, err := rig.Get(l, client, url)
	if err != nil || status != want {
		l.Fatalf("%s: got %d %.200q, %v; want %d", url, status, body, err, want)
	}
	return body
}

func (l *lone) status() (status packagernode.Status) {
	rig.Must(l, json.Unmarshal(l.expect(l.as(pki.OperatorName), l.private("/status"), http.StatusOK), &status))
	return status
}

func TestEachRoleMayReadOnlyItsOwnPaths(t *testing.T) {
	l := layOut(t, nil).start()
	c := l.cfg.Current()
	paths := []string{"/status", "/metrics", "/archive/v1/keys/ch001?limit=1", "/healthz"}
	rig.Eventually(t, patience, func() error { // the packager answers before it has claimed its archive
		status, body, err := rig.Get(t, l.as(pki.OperatorName), l.private(paths[2]))
		if status == http.StatusServiceUnavailable {
			return fmt.Errorf("the archive says %q", body)
		}
		return err
	})
	for name, statuses := range map[string][]int{
		pki.OperatorName:            {200, 200, 200, 503},
		c.Packagers()[1].Name:       {403, 403, 200, 503},
		c.Sites[0].Encoders[0].Name: {403, 403, 403, 503},
	} {
		for i, path := range paths {
			l.expect(l.as(name), l.private(path), statuses[i])
		}
	}
	stranger := l.as(pki.OperatorName).Transport.(*http.Transport).Clone()
	stranger.TLSClientConfig.GetClientCertificate = nil
	if status, _, err := rig.Get(t, &http.Client{Transport: stranger}, l.private("/healthz")); err == nil {
		t.Errorf("with no certificate: %d", status)
	}
	for i, status := range []int{404, 200, 404, 503} {
		l.expect(http.DefaultClient, l.self.ViewerURL()+paths[i], status)
	}
}

func TestMetricsArePublicOnlyOnLoopback(t *testing.T) {
	l := layOut(t, func(_ *config.Cluster, p *config.Packager) { p.Viewers = strings.TrimPrefix(p.Viewers, "127.0.0.1") }).start()
	l.expect(http.DefaultClient, l.self.ViewerURL()+"/metrics", http.StatusForbidden)
	l.expect(http.DefaultClient, l.self.ViewerURL()+"/healthz", http.StatusServiceUnavailable)

	page := l.expect(l.as(pki.OperatorName), l.private("/metrics"), http.StatusOK)
	if problems, err := promlint.New(bytes.NewReader(page)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("the metrics have problems: %v, %v", problems, err)
	}
	before, after, named := bytes.Cut(page, []byte(`lockstep_troubled_channel{channel="ch001",trouble="stalled"} 1`))
	if !named || !bytes.Contains(page, []byte("\nlockstep_packager_stalled_channels 2\n")) {
		t.Errorf("the metrics miss the stall:\n%s", page)
	}
	if bytes.Contains(before, []byte("ch001")) || bytes.Contains(after, []byte("ch001")) {
		t.Errorf("another series names a channel:\n%s", page)
	}
}

func TestChannelsComeAndGoWithoutARestart(t *testing.T) {
	l := layOut(t, nil).start()
	next := *l.cfg.Current()
	next.Channels = []*config.Channel{next.Channels[1], local.ReferenceChannel(2, 0.01, time.Now().Add(-time.Minute))}
	l.cfg.Set(&next)
	if status := l.status(); len(status.Channels) != 2 || !slices.Equal(status.Stalled, []string{"ch002", "ch003"}) {
		t.Errorf("the status is %+v", status)
	}
	l.expect(http.DefaultClient, l.self.ViewerURL()+"/live/ch001/master.m3u8", http.StatusNotFound)
	l.expect(http.DefaultClient, l.self.ViewerURL()+"/live/ch003/master.m3u8", http.StatusServiceUnavailable)
}

func TestASecondProcessIsRefusedAndADamagedDiskIsNot(t *testing.T) {
	l := layOut(t, nil)
	rig.Must(t, os.MkdirAll(l.self.Data, 0o750))
	rig.Must(t, os.WriteFile(filepath.Join(l.self.Data, "witnesses"), []byte("\xff\xffnonsense"), 0o600))
	if err := l.start().run(t.Context()); err == nil || !strings.Contains(err.Error(), l.self.Listen) {
		t.Errorf("the second process says %v", err)
	}
}

func TestTheCertificateForViewersIsRenewedWithoutARestart(t *testing.T) {
	l := layOut(t, func(c *config.Cluster, p *config.Packager) {
		p.ViewerCert = pki.NodeFile(c.Credentials, p.Name) // any certificate for this host will do
		p.ViewerKey = p.ViewerCert
	}).start()
	c := l.cfg.Current()
	trusted, err := os.ReadFile(pki.TrustFile(c.Credentials))
	rig.Must(t, err)
	secure := &tls.Config{RootCAs: x509.NewCertPool()}
	secure.RootCAs.AppendCertsFromPEM(trusted)
	l.expect(&http.Client{Transport: &http.Transport{TLSClientConfig: secure}}, l.self.ViewerURL()+"/time", http.StatusOK)
	serial := func() string {
		conn, err := tls.Dial("tcp", l.self.Viewers, secure)
		rig.Must(t, err)
		defer conn.Close()
		return conn.ConnectionState().PeerCertificates[0].SerialNumber.String()
	}
	first := serial()
	rig.Must(t, pki.Renew(c.Credentials, c, l.self.Name))
	rig.Eventually(t, patience, func() error {
		if serial() == first {
			return fmt.Errorf("the certificate is still %s", first)
		}
		return nil
	})
}
