package pki

import (
	"bytes"
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/plan/config"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func issued(t testing.TB) (string, *config.Cluster) {
	t.Helper()
	cluster, err := config.Load("../../../deploy/cluster.example.yaml")
	must(t, err)
	dir := t.TempDir()
	must(t, Issue(dir, cluster))
	return dir, cluster
}

func load(t *testing.T, dir, name string) *Credentials {
	t.Helper()
	c, err := Load(dir, name)
	must(t, err)
	return c
}

// handshake returns who the server takes the client for, or the zero Identity if either refuses.
func handshake(client *tls.Config, server *Credentials) Identity {
	near, far := net.Pipe()
	go func() {
		defer near.Close()
		_, _ = tls.Client(near, client).Read(make([]byte, 1))
	}()
	defer far.Close()
	_ = far.SetDeadline(time.Now().Add(time.Second)) // a pipe has no buffer, so an alert can block
	conn := tls.Server(far, server.ServerTLS())
	if conn.Handshake() != nil {
		return Identity{}
	}
	return PeerOf(new(conn.ConnectionState()))
}

func TestHandshakeNamesBothEnds(t *testing.T) {
	dir, _ := issued(t)
	foreign, _ := issued(t)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(expiry(t, dir).Add(-Life)))
		store, encoder := load(t, dir, "ashford-store-1"), load(t, dir, "coralline-encoder-1")
		if got := handshake(encoder.ClientTLS("ashford-store-1"), store); got != (Identity{Encoder, "coralline", "coralline-encoder-1"}) {
			t.Errorf("the store saw %+v", got)
		}
		outsider := load(t, foreign, OperatorName).ClientTLS("")
		outsider.VerifyConnection = nil
		for name, client := range map[string]*tls.Config{
			"another node at the address": encoder.ClientTLS("coralline-store-1"),
			"no certificate":              {InsecureSkipVerify: true},
			"another cluster's operator":  outsider,
		} {
			if got := handshake(client, store); got != (Identity{}) {
				t.Errorf("%s got through as %+v", name, got)
			}
		}
		time.Sleep(Life + time.Hour)
		if got := handshake(encoder.ClientTLS("ashford-store-1"), store); got != (Identity{}) {
			t.Error("an expired certificate got through")
		}
	})
}

func expiry(t *testing.T, dir string) time.Time {
	t.Helper()
	pair, err := tls.LoadX509KeyPair(NodeFile(dir, OperatorName), NodeFile(dir, OperatorName))
	must(t, err)
	return pair.Leaf.NotAfter
}

func TestEveryStepOfARotationKeepsNodesTalking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, cluster := issued(t)
		stale := t.TempDir()
		must(t, os.CopyFS(stale, os.DirFS(dir)))
		store, packager := load(t, dir, "ashford-store-1"), load(t, dir, "north-packager-1")
		old := load(t, stale, OperatorName).ClientTLS("")
		old.VerifyConnection = nil
		after := func(err error, oldWorks bool) {
			t.Helper()
			must(t, err)
			time.Sleep(2 * rereadEvery)
			if handshake(packager.ClientTLS("ashford-store-1"), store).Name == "" {
				t.Fatal("the nodes stopped talking")
			}
			if works := handshake(old, store).Name != ""; works != oldWorks {
				t.Fatalf("the old certificate works: %v", works)
			}
		}
		after(AddAuthority(dir, ""), true)
		if AddAuthority(dir, "") == nil || RetireAuthority(dir, cluster) == nil {
			t.Fatal("a step was taken out of turn")
		}
		after(Renew(dir, cluster, "ashford-store-1"), true)
		after(Renew(dir, cluster), true)
		after(RetireAuthority(dir, cluster), false)
		after(os.WriteFile(NodeFile(dir, "ashford-store-1"), []byte("half a file"), 0o600), false)
	})
}

func TestIssueReplacesOnlyWhatIsWrongOrEnding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, cluster := issued(t)
		replaced := func(name string) bool {
			before, err := os.ReadFile(NodeFile(dir, name))
			must(t, err)
			must(t, Issue(dir, cluster))
			after, err := os.ReadFile(NodeFile(dir, name))
			must(t, err)
			return !bytes.Equal(before, after)
		}
		if replaced("ashford-store-1") {
			t.Error("a good certificate was replaced")
		}
		cluster.Sites[0].Stores[0].Address = "moved.example.net:7101"
		if !replaced("ashford-store-1") {
			t.Error("a moved node kept its certificate")
		}
		time.Sleep(Life - renewWithin + time.Hour)
		if !replaced("source") {
			t.Error("a certificate near its end was kept")
		}
		must(t, os.Remove(authorityFile(dir)))
		if err := Issue(dir, cluster); err == nil || !strings.Contains(err.Error(), "no authority.pem") {
			t.Errorf("a node's folder became a second authority: %v", err)
		}
	})
}

func TestEncoderHoldsOnlyItsOwnSitesFeedKey(t *testing.T) {
	dir, _ := issued(t)
	source, encoder := load(t, dir, "source"), load(t, dir, "ashford-encoder-1")
	if key := encoder.FeedKey("ashford"); key == nil || !bytes.Equal(key, source.FeedKey("ashford")) || bytes.Equal(key, source.FeedKey("coralline")) {
		t.Error("the source and an encoder must share that site's key and no other")
	}
	if encoder.FeedKey("coralline") != nil || load(t, dir, "ashford-store-1").FeedKey("ashford") != nil {
		t.Error("a key went to a node that does not need it")
	}
}

func TestKeysArePrivate(t *testing.T) {
	dir, _ := issued(t)
	files, err := filepath.Glob(filepath.Join(dir, "*"))
	must(t, err)
	for _, file := range files {
		info, err := os.Stat(file)
		must(t, err)
		if file != TrustFile(dir) && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", file, info.Mode())
		}
	}
}

func FuzzCredentialFiles(f *testing.F) {
	dir, _ := issued(f)
	for _, file := range []string{authorityFile(dir), NodeFile(dir, "source")} {
		text, err := os.ReadFile(file)
		must(f, err)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		for site, key := range decodeFeedKeys(text) {
			if site == "" || len(key) != 32 {
				t.Errorf("a feed key of %d bytes for %q", len(key), site)
			}
		}
		if a, err := decodeAuthority(text); err == nil && (a.issuer().cert == nil || a.issuer().key == nil) {
			t.Error("an authority with nothing to sign with")
		}
	})
}
