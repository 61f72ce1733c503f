package pki

import (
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

	authorityLife = 20 * 365 * 24 * time.Hour
	// backdate lets a host whose clock is far behind accept a new certificate.
	backdate = 7 * 24 * time.Hour
)

// signer is a certificate with its private key.
type signer struct {
	cert *x509.Certificate
	key  crypto.Signer
}

// authority is the content of authority.pem. The last signer issues; one before it is being retired.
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
		parent = &signer{template, key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdate), time.Now().Add(life)
	template.BasicConstraintsValid = true
	der, err := x509.CreateCertificate(rand.Reader, template, parent.cert, key.Public(), parent.key)
	if err != nil {
		return signer{}, err
	}
	cert, err := x509.ParseCertificate(der)
	return signer{cert, key}, err
}

func (s signer) encode() ([]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(s.key)
	return append(encodeBlock(certificateBlock, s.cert.Raw), encodeBlock(privateKeyBlock, key)...), err
}

func (a *authority) issuer() *signer { return &a.signers[len(a.signers)-1] }

func (a *authority) addSigner() error {
	subject := pkix.Name{CommonName: "Lockstep authority " + rand.Text()[:8]}
	if len(a.signers) > 0 {
		subject.SerialNumber = clusterIDOf(a.issuer().cert)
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

func readAuthority(dir string) (*authority, error) {
	text, err := os.ReadFile(authorityFile(dir))
	if err != nil {
		return nil, err
	}
	a, err := decodeAuthority(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", authorityFile(dir), err)
	}
	return a, nil
}

func decodeAuthority(text []byte) (*authority, error) {
	certs, keys, secrets := decodeBlocks(text, certificateBlock), decodeBlocks(text, privateKeyBlock), decodeBlocks(text, feedSecretBlock)
	if len(certs) == 0 || len(certs) != len(keys) || len(secrets) != 1 {
		return nil, errors.New("expected certificates, a private key for each, and one feed secret")
	}
	a := &authority{feedSecret: secrets[0]}
	for i := range certs {
		cert, err := x509.ParseCertificate(certs[i])
		if err != nil {
			return nil, err
		}
		key, err := x509.ParsePKCS8PrivateKey(keys[i])
		if err != nil {
			return nil, err
		}
		signing, ok := key.(crypto.Signer)
		if !ok {
			return nil, errors.New("a private key cannot sign")
		}
		a.signers = append(a.signers, signer{cert, signing})
	}
	return a, nil
}

// write saves the keys before ca.pem, so that no node ever trusts an authority whose key is lost.
func (a *authority) write(dir string) error {
	private := encodeBlock(feedSecretBlock, a.feedSecret)
	var public []byte
	for _, s := range a.signers {
		text, err := s.encode()
		if err != nil {
			return err
		}
		private = append(private, text...)
		public = append(public, encodeBlock(certificateBlock, s.cert.Raw)...)
	}
	if err := disk.WriteFile(authorityFile(dir), private, 0o600); err != nil {
		return err
	}
	return disk.WriteFile(TrustFile(dir), public, 0o644)
}
