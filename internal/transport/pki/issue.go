package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/plan/config"
	"lockstep/internal/protect/wrapping"
)

const (
	// Life is how long a node's certificate is valid.
	Life = 2 * 365 * 24 * time.Hour
	// renewWithin is how near its end a certificate must be for Issue to replace it.
	renewWithin = 90 * 24 * time.Hour
)

// holder is someone who needs a certificate.
type holder struct {
	Identity
	hosts []string // named in the certificate for clients that match hosts, such as curl and ffmpeg
	feeds []string // sites whose feed keys it gets
}

func holders(cluster *config.Cluster) []holder {
	all := []holder{{Identity: Identity{Role: Admin, Name: OperatorName}}}
	for _, node := range cluster.Nodes() {
		h := holder{Identity: Identity{Role(node.Role), node.Place, node.Name}, hosts: []string{node.Host()}}
		for _, site := range cluster.Sites {
			if h.Role == Store && h.Place == site.Name && site.Ingest != "" {
				h.hosts = append(h.hosts, config.Node{Address: site.Ingest}.Host())
			}
			if h.Role == Source || h.Role == Encoder && h.Place == site.Name {
				h.feeds = append(h.feeds, site.Name)
			}
		}
		all = append(all, h)
	}
	for _, site := range cluster.Sites {
		all = append(all, holder{Identity: Identity{Encoder, site.Name, config.IngestName(site.Name)}})
	}
	return all
}

// Issue makes dir hold an authority and a working credential for the operator, for every node and
// for each site's external encoders. It leaves alone those that fit and are not about to expire.
func Issue(dir string, cluster *config.Cluster) error {
	a, err := openAuthority(dir)
	if err != nil {
		return err
	}
	for _, h := range holdersIn(dir, cluster) {
		if m, err := readMaterial(dir, h.Name, nil); err == nil && h.fits(m.cert.Leaf) && time.Until(m.until) > renewWithin {
			continue
		}
		if err := a.issue(dir, h); err != nil {
			return err
		}
	}
	return errors.Join(issueSecrets(dir, cluster), wrapping.Create(dir))
}

func (h holder) fits(cert *x509.Certificate) bool {
	return identityOf(cert) == h.Identity &&
		!slices.ContainsFunc(h.hosts, func(host string) bool { return host != "" && cert.VerifyHostname(host) != nil })
}

// Renew gives the named holders, or all if none is named, a new key and certificate from the
// newest authority.
func Renew(dir string, cluster *config.Cluster, names ...string) error {
	a, err := readAuthority(dir)
	if err != nil {
		return err
	}
	all := holdersIn(dir, cluster)
	for _, name := range names {
		if !slices.ContainsFunc(all, func(h holder) bool { return h.Name == name }) {
			return fmt.Errorf("the cluster file has no node named %q, and its credentials folder no such user", name)
		}
	}
	for _, h := range all {
		if len(names) > 0 && !slices.Contains(names, h.Name) {
			continue
		}
		if err := a.issue(dir, h); err != nil {
			return err
		}
	}
	return nil
}

// AddAuthority starts a rotation: ca.pem lists a second authority, which signs from now on.
// Every node must have the new ca.pem before any gets a renewed certificate.
// It is made here, unless own names a file that has it. If that is the same authority, renewed, it takes the old one's place.
func AddAuthority(dir, own string) error {
	a, err := readAuthority(dir)
	if err != nil {
		return err
	}
	if len(a.signers) > 1 {
		return errors.New("a rotation is under way: renew the certificates and retire the old authority first")
	}
	if own == "" {
		err = a.addSigner()
	} else {
		err = a.adoptSigner(own)
	}
	if err != nil {
		return err
	}
	return a.write(dir)
}

// CheckAuthorityLasts returns an error if the folder's credentials end so soon that Issue would replace them, since new ones do too.
func CheckAuthorityLasts(dir string) error {
	a, err := decodeAuthorityFile(authorityFile(dir))
	if err != nil {
		return err
	}
	trusted, err := readTrusted(dir)
	if err != nil {
		return err
	}
	chain := a.issuer().chain()
	last := chain[len(chain)-1]
	if anchor := chainAbove(last, trusted); len(anchor) > 0 {
		chain = append(chain, anchor[0])
	}
	if end := firstEnd(chain); time.Until(end) < renewWithin {
		return fmt.Errorf("the authority ends on %s, and every certificate with it; give its successor to `lockstep certs add-authority`", end.Format(time.DateOnly))
	}
	return nil
}

// RetireAuthority ends a rotation: ca.pem lists only the newest authority. It refuses while that
// would shut out one of the cluster's own certificates.
func RetireAuthority(dir string, cluster *config.Cluster) error {
	a, err := readAuthority(dir)
	if err != nil {
		return err
	}
	for _, h := range holdersIn(dir, cluster) {
		m, err := readMaterial(dir, h.Name, nil)
		if err != nil {
			return err
		}
		if m.cert.Leaf.CheckSignatureFrom(a.issuer().cert) != nil {
			return fmt.Errorf("%s still has a certificate from the old authority: renew it first", h.Name)
		}
	}
	a.signers = []signer{*a.issuer()}
	return a.write(dir)
}

func (a *authority) issue(dir string, h holder) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: h.Name, OrganizationalUnit: []string{h.Role.unit()}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	if h.Place != "" {
		template.Subject.Locality = []string{h.Place}
	}
	for _, host := range h.hosts {
		ip := net.ParseIP(host)
		if ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	leaf, err := certify(template, Life, a.issuer())
	if err != nil {
		return fmt.Errorf("certificate for %s: %w", h.Name, err)
	}
	leaf.above = slices.DeleteFunc(a.issuer().chain(), isRoot)
	text, err := leaf.encode()
	if err != nil {
		return err
	}
	for _, site := range h.feeds {
		text = append(text, encodeFeedKey(a.feedSecret, site)...)
	}
	if _, err := materialOf(dir, h.Name, text, nil); err != nil {
		return fmt.Errorf("no node would accept a certificate from %s: %w", authorityFile(dir), err)
	}
	return disk.WriteFile(NodeFile(dir, h.Name), text, 0o600)
}
