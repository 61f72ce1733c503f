package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
)

// ClusterID returns the identity of the cluster that these credentials belong to: 32 hex digits that
// no rotation changes. Stores and archives carry it, so that no cluster takes another's for its own.
func (c *Credentials) ClusterID() string { return c.current().clusterID }

// clusterIDOf returns the id that an authority stands for. A cluster is named after its first
// authority's key, and each later authority carries that name in its subject.
func clusterIDOf(authority *x509.Certificate) string {
	if inherited := authority.Subject.SerialNumber; inherited != "" {
		return inherited
	}
	sum := sha256.Sum256(authority.RawSubjectPublicKeyInfo)
	return hex.EncodeToString(sum[:16])
}
