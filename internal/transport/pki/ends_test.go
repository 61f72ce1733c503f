package pki

import (
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"os"
	"strings"
	"testing"
	"time"
)

const week = 7 * 24 * time.Hour

// signedAgain returns the same signers, of which the last has another certificate for its key.
func signedAgain(t *testing.T, all []signer, change func(*x509.Certificate)) []signer {
	last, parent := all[len(all)-1], all[max(len(all)-2, 0)]
	template := &x509.Certificate{Subject: last.cert.Subject, NotBefore: last.cert.NotBefore, NotAfter: last.cert.NotAfter, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign}
	change(template)
	der, err := x509.CreateCertificate(rand.Reader, template, parent.cert, last.key.Public(), parent.key)
	must(t, err)
	last.cert, err = x509.ParseCertificate(der)
	must(t, err)
	return append(all[:len(all)-1:len(all)-1], last)
}

func lasting(life time.Duration) func(*x509.Certificate) {
	return func(cert *x509.Certificate) { cert.NotAfter = time.Now().Add(life) }
}

func withAuthority(t *testing.T, all []signer) string {
	dir := t.TempDir()
	must(t, os.WriteFile(authorityFile(dir), handedOver(t, all), 0o600))
	return dir
}

func TestCredentialsEndWithTheAuthorityThatTheyTrust(t *testing.T) {
	_, cluster := issued(t)
	root := company(t, 0, week)
	dir := withAuthority(t, root)
	must(t, Issue(dir, cluster))
	if got := load(t, dir, OperatorName).Expires(); !got.Equal(root[0].cert.NotAfter) {
		t.Errorf("under an authority that has a week left, they end on %v", got)
	}
	if CheckAuthorityLasts(dir) == nil {
		t.Error("the command does not say so")
	}
}

func TestARenewalWithTheSameKeyReachesEveryFile(t *testing.T) {
	_, cluster := issued(t)
	for levels := range 2 {
		old := signedAgain(t, company(t, levels, 2*Life), lasting(week))
		renewed := handedOver(t, signedAgain(t, old, lasting(50*week)))
		for name, renew := range map[string]func(dir string){
			"a rotation": func(dir string) {
				must(t, os.WriteFile(dir+"/own", renewed, 0o600))
				must(t, AddAuthority(dir, dir+"/own"))
				must(t, Renew(dir, cluster))
				must(t, RetireAuthority(dir, cluster))
			},
			"in the old one's place": func(dir string) {
				must(t, os.WriteFile(authorityFile(dir), renewed, 0o600))
				must(t, Issue(dir, cluster))
			},
			"after the old one": func(dir string) {
				must(t, os.WriteFile(authorityFile(dir), append(handedOver(t, old), renewed...), 0o600))
				must(t, Issue(dir, cluster))
			},
		} {
			dir := withAuthority(t, old)
			must(t, Issue(dir, cluster))
			before := load(t, dir, OperatorName)
			id, chain := before.ClusterID(), before.current().chain
			oldTrust, err := os.ReadFile(TrustFile(dir))
			must(t, err)

			renew(dir)
			must(t, CheckAuthorityLasts(dir))
			after := load(t, dir, OperatorName)
			if time.Until(after.Expires()) < 49*week || after.ClusterID() != id || after.current().verify(chain) != nil {
				t.Errorf("%s: cluster %s is now %s, ends on %v, and of an old certificate says %v", name, id, after.ClusterID(), after.Expires(), after.current().verify(chain))
			}
			must(t, os.WriteFile(TrustFile(dir), oldTrust, 0o600))
			if left := time.Until(load(t, dir, OperatorName).Expires()); left > week {
				t.Errorf("%s: a node that has the old ca.pem says that it has %v left", name, left)
			}
		}
	}
}

func TestTheSameKeyIsRefusedIfItIsNoRenewal(t *testing.T) {
	all := company(t, 1, Life)
	for cause, change := range map[string]func(*x509.Certificate){
		"under another name":   func(cert *x509.Certificate) { cert.Subject = pkix.Name{CommonName: "other"} },
		"an older certificate": lasting(week),
		"not valid until":      func(cert *x509.Certificate) { cert.NotBefore = time.Now().Add(week) },
	} {
		dir := withAuthority(t, all)
		must(t, os.WriteFile(dir+"/own", handedOver(t, signedAgain(t, all, change)), 0o600))
		if err := AddAuthority(dir, dir+"/own"); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("wanted %q, and got %v", cause, err)
		}
	}
}

func TestAStoreKnowsWhenItsEncodersCertificateEnds(t *testing.T) {
	dir, _ := issued(t)
	store, encoder := load(t, dir, "ashford-store-1"), load(t, dir, "ashford-encoder-1")
	handshake(encoder.ClientTLS("ashford-store-1"), store)
	if got := store.FirstCallerEnd(); got.Holder != "ashford-encoder-1" || !got.At.Equal(encoder.Expires()) {
		t.Errorf("it says %+v", got)
	}
}

func TestACallersOldCertificateCountsForAsLongAsItIsShown(t *testing.T) {
	var ends callerEnds
	now := time.Now()
	soon, late := now.Add(week), now.Add(Life)
	ends.note("site-ingest", soon, now)
	ends.note("site-ingest", late, now.Add(time.Second))
	if got := ends.first(now.Add(time.Second)); !got.At.Equal(soon) {
		t.Errorf("another encoder of that name hides it: %+v", got)
	}
	now = now.Add(2 * callerKeptFor)
	ends.note("site-ingest", late, now)
	if got := ends.first(now); !got.At.Equal(late) {
		t.Errorf("after its renewal: %+v", got)
	}
}

func TestACompanysNumberDoesNotNameANewCluster(t *testing.T) {
	_, cluster := issued(t)
	ids := map[string]bool{}
	for range 2 {
		all := signedAgain(t, company(t, 1, Life), func(cert *x509.Certificate) { cert.Subject.SerialNumber = "HRB 12345" })
		dir := withAuthority(t, all)
		must(t, Issue(dir, cluster))
		must(t, CheckNewClusterID(dir))
		ids[load(t, dir, OperatorName).ClusterID()] = true

		must(t, os.WriteFile(TrustFile(dir), encodeBlock(certificateBlock, all[1].cert.Raw), 0o600))
		if CheckNewClusterID(dir) == nil {
			t.Error("a ca.pem that states no id may begin a cluster")
		}
		must(t, AddAuthority(dir, ""))
		if id := load(t, dir, OperatorName).ClusterID(); id != "HRB 12345" {
			t.Errorf("a cluster that already has that id is now %s", id)
		}
	}
	if len(ids) != 2 {
		t.Errorf("two clusters have the ids %v", ids)
	}
}

func TestTheCertificateForViewersSaysWhenItEnds(t *testing.T) {
	dir, _ := issued(t)
	file := NodeFile(dir, OperatorName)
	settings, err := PublicTLS(t.Context(), file, file, time.Hour, nil)
	must(t, err)
	if got := PublicEnd(settings); !got.Equal(load(t, dir, OperatorName).Expires()) {
		t.Errorf("it ends on %v", got)
	}
}
