package pki

import (
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"strings"

	"lockstep/internal/base/disk"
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

// clusterIDIn returns the id that a ca.pem gives, or "" if it is none.
func clusterIDIn(text []byte) string {
	_, id, _ := decodeTrust(text)
	return id
}

// readTrusted returns the authorities in a folder's ca.pem.
func readTrusted(dir string) ([]*x509.Certificate, error) {
	text, err := os.ReadFile(TrustFile(dir))
	if err != nil {
		return nil, err
	}
	return parseCertificates(decodeBlocks(text, certificateBlock))
}

// writeTrust states the cluster's id unless the last authority gives it.
func writeTrust(dir, id string, authorities []*x509.Certificate) error {
	var text []byte
	if id != clusterIDOf(authorities[len(authorities)-1]) {
		text = []byte(clusterIDLabel + id + "\n")
	}
	return disk.WriteFile(TrustFile(dir), append(text, encodeCertificates(authorities)...), 0o644)
}

// clusterIDOf returns the id that an authority stands for. A cluster is named after its first
// authority's key, and each later authority carries that name in its subject.
func clusterIDOf(authority *x509.Certificate) string {
	return cmp.Or(authority.Subject.SerialNumber, digestOfKey(authority))
}

// ownIDOf is clusterIDOf for a new cluster. A company may put one serialNumber in all its subjects, so that counts only in an
// authority that Lockstep made. Clusters that already go by such a number keep it, since their stores and archives carry it.
func ownIDOf(authority *x509.Certificate) string {
	if isRoot(authority) && strings.HasPrefix(authority.Subject.CommonName, madeName) {
		return clusterIDOf(authority)
	}
	return digestOfKey(authority)
}

func digestOfKey(authority *x509.Certificate) string {
	sum := sha256.Sum256(authority.RawSubjectPublicKeyInfo)
	return hex.EncodeToString(sum[:16])
}

// CheckNewClusterID refuses a ca.pem that would give a new cluster an id which others may have too.
func CheckNewClusterID(dir string) error {
	text, _ := os.ReadFile(TrustFile(dir)) // no node starts without it
	authorities, _ := parseCertificates(decodeBlocks(text, certificateBlock))
	if len(authorities) == 0 || strings.Contains(string(text), clusterIDLabel) {
		return nil
	}
	if last := authorities[len(authorities)-1]; clusterIDOf(last) != ownIDOf(last) {
		return fmt.Errorf("%s would name the cluster %q, after a serialNumber that other authorities may share. Add a line to every copy of that file: "+
			"`%s%s` for a new cluster, or `%s%s` for one that runs", TrustFile(dir), clusterIDOf(last), clusterIDLabel, ownIDOf(last), clusterIDLabel, clusterIDOf(last))
	}
	return nil
}
