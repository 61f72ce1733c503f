package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// OfUser returns the credentials of a user who has handed over the text of their NAME.pem, as at the console's sign-in.
// They trust what c trusts, and are kept only in memory. No error quotes the text.
func (c *Credentials) OfUser(text []byte) (*Credentials, error) {
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return nil, errors.New("this is not a user's credential, which has a certificate and its key; `lockstep certs user` makes one")
	}
	chain, err := parseCertificates(pair.Certificate)
	if err == nil {
		err = c.admit(chain)
	}
	if err != nil {
		return nil, err
	}
	name := identityOf(pair.Leaf).Name
	loaded, err := materialOf(c.dir, name, text, nil)
	if err != nil {
		return nil, err
	}
	return &Credentials{dir: c.dir, name: name, handed: text, loaded: loaded, readAt: time.Now(), clients: map[string]*http.Client{}}, nil
}

// CheckUser returns why credentials from OfUser no longer count, or nil. They may have expired or been revoked, or their authority retired.
func (c *Credentials) CheckUser(user *Credentials) error { return c.admit(user.current().chain) }

func (c *Credentials) admit(chain []*x509.Certificate) error {
	err := c.current().verify(chain)
	if err != nil {
		return fmt.Errorf("the credential is not valid in this cluster: %w", err)
	}
	holder := identityOf(chain[0])
	if !holder.Role.IsUser() {
		return fmt.Errorf("the credential is that of the node %s, and not a user's", holder.Name)
	}
	if own := c.Identity(); holder.Name != own.Name && c.CheckNotRevoked(own) != nil {
		return fmt.Errorf("the cluster refuses this program's own user, %s, so it cannot tell who else has been revoked; run it as another user", own.Name)
	}
	return c.CheckNotRevoked(holder)
}
