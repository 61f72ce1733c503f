package pki

import (
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"strings"
)

// ClusterID returns the identity of the cluster that these credentials belong to: 32 hex digits that
// no rotation changes. Stores and archives carry it, so that no cluster takes another's for its own.
func (c *Credentials) ClusterID() string { return c.current().clusterID }

// clusterIDLabel begins a line of ca.pem that gives the id. An outside authority's certificate cannot carry it.
const clusterIDLabel = "Lockstep cluster: "

// decodeTrust reads a ca.pem. Unless that states the cluster's id, its last authority gives it, since the newest outlasts a rotation.
func decodeTrust(text []byte) (roots *x509.CertPool, clusterID string, err error) {
	authorities, err := parseCertificates(decodeBlocks(text, certificateBlock))
	if err != nil || len(authorities) == 0 {
		return nil, "", cmp.Or(err, errors.New("it holds no certificate"))
	}
	roots = x509.NewCertPool()
	for _, authority := range authorities {
		roots.AddCert(authority)
		clusterID = clusterIDOf(authority)
	}
	for line := range strings.Lines(string(text)) {
		if stated, ok := strings.CutPrefix(strings.TrimSpace(line), clusterIDLabel); ok {
			clusterID = stated
		}
	}
	return roots, clusterID, nil
}

// clusterIDOf returns the id that an authority stands for. A cluster is named after its first
// authority's key, and each later authority carries that name in its subject.
func clusterIDOf(authority *x509.Certificate) string {
	if inherited := authority.Subject.SerialNumber; inherited != "" {
		return inherited
	}
	sum := sha256.Sum256(authority.RawSubjectPublicKeyInfo)
	return hex.EncodeToString(sum[:16])
}
