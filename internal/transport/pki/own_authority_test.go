package pki

import (
	"crypto/ecdsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// company returns a root, and below it so many levels of intermediates.
func company(t *testing.T, levels int, life time.Duration) (all []signer) {
	var parent *signer
	for level := range levels + 1 {
		s, err := certify(&x509.Certificate{Subject: pkix.Name{CommonName: strings.Repeat("sub-", level) + "company"}, IsCA: true, KeyUsage: x509.KeyUsageCertSign}, life, parent)
		must(t, err)
		all, parent = append(all, s), &s
	}
	return all
}

// handedOver is what an operator has: the last signer's key in the older format, and then the certificates from the root down.
func handedOver(t *testing.T, all []signer) []byte {
	key, err := x509.MarshalECPrivateKey(all[len(all)-1].key.(*ecdsa.PrivateKey))
	must(t, err)
	text := encodeBlock("EC PRIVATE KEY", key)
	for _, s := range all {
		text = append(text, encodeBlock(certificateBlock, s.cert.Raw)...)
	}
	return text
}

func TestACompanysIntermediateIssuesWhicheverAuthorityIsTrusted(t *testing.T) {
	_, cluster := issued(t)
	all := company(t, 2, 200*24*time.Hour)
	for name, trusted := range map[string]*x509.Certificate{"by default": nil, "the root": all[0].cert} {
		dir := t.TempDir()
		must(t, os.WriteFile(authorityFile(dir), handedOver(t, all), 0o600))
		if trusted != nil {
			must(t, os.WriteFile(TrustFile(dir), encodeBlock(certificateBlock, trusted.Raw), 0o600))
		}
		must(t, Issue(dir, cluster))
		store, encoder := load(t, dir, "ashford-store-1"), load(t, dir, "ashford-encoder-1")
		if got := handshake(encoder.ClientTLS("ashford-store-1"), store); got.Name != "ashford-encoder-1" {
			t.Errorf("%s, the store saw %+v", name, got)
		}
		if !store.Expires().Equal(firstEnd([]*x509.Certificate{all[1].cert, all[2].cert})) {
			t.Errorf("%s, a certificate outlasts its intermediates: %v", name, store.Expires())
		}
		operator, err := os.ReadFile(NodeFile(dir, OperatorName))
		must(t, err)
		if _, err := store.OfUser(operator); err != nil {
			t.Errorf("%s, the console refuses a user: %v", name, err)
		}
		intruder, err := certify(&x509.Certificate{Subject: pkix.Name{CommonName: "other"}}, Life, &all[1])
		must(t, err)
		if isTrusted := store.current().verify([]*x509.Certificate{intruder.cert, all[1].cert}) == nil; isTrusted != (trusted != nil) {
			t.Errorf("%s, trust in the company's other certificates is %v", name, isTrusted)
		}
	}
}

func TestAClusterKeepsItsIDThroughACompanysAuthoritiesAndBack(t *testing.T) {
	dir, cluster := issued(t)
	id, own := load(t, dir, OperatorName).ClusterID(), dir+"/own"
	must(t, os.WriteFile(own, handedOver(t, company(t, 1, Life)), 0o600))
	for _, next := range []string{own, ""} {
		for _, step := range []func() error{
			func() error { return AddAuthority(dir, next) }, func() error { return Renew(dir, cluster) }, func() error { return RetireAuthority(dir, cluster) },
		} {
			must(t, step())
			if now := load(t, dir, OperatorName).ClusterID(); now != id {
				t.Fatalf("cluster %s has become %s", id, now)
			}
		}
	}
}

func TestAnAuthorityThatCannotWorkIsRefusedWithItsCause(t *testing.T) {
	_, cluster := issued(t)
	all := company(t, 2, Life)
	leaf, err := certify(&x509.Certificate{}, Life, &all[2])
	must(t, err)
	root := encodeBlock(certificateBlock, all[0].cert.Raw)
	for cause, text := range map[string][]byte{
		"has no private key":             root,
		"has a passphrase":               slices.Concat(root, encodeBlock("ENCRYPTED PRIVATE KEY", []byte("x"))),
		"CA:TRUE":                        handedOver(t, []signer{leaf}),
		"fits none of its certificates":  handedOver(t, []signer{{cert: all[0].cert, key: leaf.key}}),
		"put a renewed one in its place": handedOver(t, company(t, 1, -time.Hour)),
		"needs every intermediate":       handedOver(t, all[2:]),
	} {
		dir := t.TempDir()
		must(t, os.WriteFile(authorityFile(dir), text, 0o600))
		must(t, os.WriteFile(TrustFile(dir), root, 0o600))
		if err := Issue(dir, cluster); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("wanted %q, and got %v", cause, err)
		}
	}
}
