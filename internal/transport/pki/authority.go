package pki

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"lockstep/internal/base/disk"
)

const (
	certificateBlock = "CERTIFICATE"
	privateKeyBlock  = "PRIVATE KEY"
	feedSecretBlock  = "LOCKSTEP FEED SECRET V1"

	// madeName begins the name of each authority that Lockstep makes.
	madeName = "Lockstep authority "

	authorityLife = 20 * 365 * 24 * time.Hour
	// backdate lets a host whose clock is far behind accept a new certificate.
	backdate = 7 * 24 * time.Hour
)

// signer is a certificate with its private key.
type signer struct {
	cert  *x509.Certificate
	key   crypto.Signer
	above []*x509.Certificate // the rest of its chain, if it is an intermediate
}

// authority is the content of authority.pem. The last signer issues; one before it is being retired.
// An operator may write that file, with an intermediate of their own.
type authority struct {
	signers    []signer
	feedSecret []byte
}

func authorityFile(dir string) string { return filepath.Join(dir, "authority.pem") }

// certify makes a key and a certificate for it. A nil parent makes it sign itself.
func certify(template *x509.Certificate, life time.Duration, parent *signer) (signer, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return signer{}, err
	}
	if parent == nil {
		parent = &signer{cert: template, key: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdate), time.Now().Add(life)
	template.BasicConstraintsValid = true
	der, err := x509.CreateCertificate(rand.Reader, template, parent.cert, key.Public(), parent.key)
	if err != nil {
		return signer{}, err
	}
	cert, err := x509.ParseCertificate(der)
	return signer{cert: cert, key: key}, err
}

func (s signer) chain() []*x509.Certificate { return append([]*x509.Certificate{s.cert}, s.above...) }

func (s signer) encode() ([]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(s.key)
	return append(encodeCertificates(s.chain()), encodeBlock(privateKeyBlock, key)...), err
}

func encodeCertificates(certs []*x509.Certificate) (text []byte) {
	for _, cert := range certs {
		text = append(text, encodeBlock(certificateBlock, cert.Raw)...)
	}
	return text
}

func (a *authority) issuer() *signer { return &a.signers[len(a.signers)-1] }

func (a *authority) addSigner() error {
	subject := pkix.Name{CommonName: madeName + rand.Text()[:8]}
	if len(a.signers) > 0 {
		subject.SerialNumber = ownIDOf(a.issuer().cert)
	}
	s, err := certify(&x509.Certificate{
		Subject:        subject,
		IsCA:           true,
		MaxPathLenZero: true,
		KeyUsage:       x509.KeyUsageCertSign,
	}, authorityLife, nil)
	a.signers = append(a.signers, s)
	return err
}

func (a *authority) adoptSigner(path string) error {
	own, err := decodeAuthorityFile(path)
	if err != nil {
		return err
	}
	switch next, old := own.issuer(), a.issuer(); {
	case !haveOneKey(next.cert, old.cert):
		a.signers = append(a.signers, *next)
	case !areOneAuthority(next.cert, old.cert):
		return fmt.Errorf("%s has the present authority's key under another name; ask for the name %q, or for a new key", path, old.cert.Subject)
	case next.cert.NotAfter.Before(old.cert.NotAfter):
		return fmt.Errorf("%s has an older certificate of the present authority, which ends on %s", path, next.cert.NotAfter.Format(time.DateOnly))
	default:
		*old = *next
	}
	return nil
}

// openAuthority reads the folder's authority, or makes one if the folder has never had any.
func openAuthority(dir string) (*authority, error) {
	a, err := readAuthority(dir)
	if !errors.Is(err, fs.ErrNotExist) {
		return a, err
	}
	if _, statErr := os.Stat(TrustFile(dir)); statErr == nil {
		return nil, fmt.Errorf("%s has no authority.pem; issue certificates on the machine that does", dir)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	a = &authority{feedSecret: []byte(rand.Text())}
	if err := a.addSigner(); err != nil {
		return nil, err
	}
	return a, a.write(dir)
}

// readAuthority also gives an operator's own authority what it lacks: a feed secret, and a ca.pem that has its renewals.
func readAuthority(dir string) (*authority, error) {
	a, err := decodeAuthorityFile(authorityFile(dir))
	if err != nil {
		return nil, err
	}
	if a.feedSecret == nil {
		a.feedSecret = []byte(rand.Text())
		err = a.writeKeys(dir)
	}
	if _, statErr := os.Stat(TrustFile(dir)); err == nil && errors.Is(statErr, fs.ErrNotExist) {
		err = a.write(dir)
	}
	if err != nil {
		return nil, err
	}
	return a, a.renewTrust(dir)
}

// renewTrust replaces each certificate in ca.pem of which authority.pem has a renewal. All else there stays as the operator wrote it.
func (a *authority) renewTrust(dir string) error {
	text, err := os.ReadFile(TrustFile(dir))
	if err != nil {
		return err
	}
	trusted, err := readTrusted(dir)
	if err != nil {
		return err
	}
	renewed := false
	for _, s := range a.signers {
		for _, cert := range s.chain() {
			for i, old := range trusted {
				if areOneAuthority(cert, old) && cert.NotAfter.After(old.NotAfter) {
					trusted[i], renewed = cert, true
				}
			}
		}
	}
	if !renewed {
		return nil
	}
	return writeTrust(dir, clusterIDIn(text), trusted)
}

// write saves the keys before ca.pem, so that no node ever trusts an authority whose key is lost.
// Nodes trust only the signers, and not the roots above them, which may also sign for others.
func (a *authority) write(dir string) error {
	var trusted []*x509.Certificate
	for _, s := range a.signers {
		trusted = append(trusted, s.cert)
	}
	if err := a.writeKeys(dir); err != nil {
		return err
	}
	before, _ := os.ReadFile(TrustFile(dir)) // a new cluster has none
	return writeTrust(dir, cmp.Or(clusterIDIn(before), ownIDOf(a.issuer().cert)), trusted)
}

func (a *authority) writeKeys(dir string) error {
	private := encodeBlock(feedSecretBlock, a.feedSecret)
	for _, s := range a.signers {
		text, err := s.encode()
		if err != nil {
			return err
		}
		private = append(private, text...)
	}
	return disk.WriteFile(authorityFile(dir), private, 0o600)
}
