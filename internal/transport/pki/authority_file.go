package pki

import (
	"bytes"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

func decodeAuthorityFile(path string) (*authority, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	a, err := decodeAuthority(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return a, nil
}

// decodeAuthority takes certificates and keys in any order. Each key makes a signer, and the other certificates are their chains.
func decodeAuthority(text []byte) (*authority, error) {
	certs, err := parseCertificates(decodeBlocks(text, certificateBlock))
	if err != nil {
		return nil, err
	}
	sortByUse(certs)
	a := new(authority)
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == feedSecretBlock {
			a.feedSecret = block.Bytes
		} else if strings.HasSuffix(block.Type, privateKeyBlock) {
			s, err := signerOf(block, certs)
			if err != nil {
				return nil, err
			}
			isSame := func(other signer) bool { return other.cert == s.cert }
			a.signers = append(slices.DeleteFunc(a.signers, isSame), s)
		}
	}
	if len(a.signers) == 0 {
		return nil, errors.New("it has no private key; it needs the authority's certificate, any certificates above that, and its key, all in PEM")
	}
	switch issuer := a.issuer().cert; {
	case time.Now().After(issuer.NotAfter):
		return nil, fmt.Errorf("the certificate of %q ended on %s; put a renewed one in its place", issuer.Subject, issuer.NotAfter.Format(time.DateOnly))
	case time.Now().Before(issuer.NotBefore):
		return nil, fmt.Errorf("the certificate of %q is not valid until %s", issuer.Subject, issuer.NotBefore.Format(time.RFC3339))
	}
	return a, nil
}

// sortByUse puts first, of an authority's certificates, the one that has begun and ends last.
func sortByUse(certs []*x509.Certificate) {
	now := time.Now()
	usableUntil := func(cert *x509.Certificate) time.Time {
		if now.Before(cert.NotBefore) {
			return time.Time{}
		}
		return cert.NotAfter
	}
	slices.SortStableFunc(certs, func(a, b *x509.Certificate) int { return usableUntil(b).Compare(usableUntil(a)) })
}

func haveOneKey(a, b *x509.Certificate) bool {
	return bytes.Equal(a.RawSubjectPublicKeyInfo, b.RawSubjectPublicKeyInfo)
}

// areOneAuthority reports whether two certificates vouch for the same others, as a renewal does.
func areOneAuthority(a, b *x509.Certificate) bool {
	return haveOneKey(a, b) && bytes.Equal(a.RawSubject, b.RawSubject)
}

func signerOf(key *pem.Block, certs []*x509.Certificate) (signer, error) {
	if strings.HasPrefix(key.Type, "ENCRYPTED") || key.Headers["DEK-Info"] != "" {
		return signer{}, errors.New("its private key has a passphrase; `openssl pkey -in KEY` prints it without")
	}
	for _, cert := range certs {
		pair, err := tls.X509KeyPair(encodeBlock(certificateBlock, cert.Raw), pem.EncodeToMemory(key))
		if err != nil {
			continue
		}
		if !cert.IsCA {
			return signer{}, fmt.Errorf("the certificate of %q may not sign others; ask for one with the basic constraint CA:TRUE", cert.Subject)
		}
		signing, _ := pair.PrivateKey.(crypto.Signer) // every key of a pair is one
		return signer{cert, signing, chainAbove(cert, certs)}, nil
	}
	return signer{}, errors.New("it has a private key that fits none of its certificates; add the authority's own certificate")
}

// chainAbove returns the issuer of a certificate, the issuer of that, and so on, as far as they are known.
func chainAbove(cert *x509.Certificate, known []*x509.Certificate) (above []*x509.Certificate) {
	for !isRoot(cert) {
		i := slices.IndexFunc(known, func(other *x509.Certificate) bool {
			return cert.CheckSignatureFrom(other) == nil && !slices.Contains(above, other)
		})
		if i < 0 {
			break
		}
		cert, above = known[i], append(above, known[i])
	}
	return above
}

func isRoot(cert *x509.Certificate) bool { return bytes.Equal(cert.RawIssuer, cert.RawSubject) }

func parseCertificates(blocks [][]byte) ([]*x509.Certificate, error) {
	return x509.ParseCertificates(slices.Concat(blocks...))
}
