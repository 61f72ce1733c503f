package edition

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// MayOffer returns why a user may not take the cluster from one file to another, or nil.
func MayOffer(user pki.Identity, old, next *config.Cluster, now time.Time) error {
	if slices.Contains(next.Revoked, user.Name) {
		return fmt.Errorf("user %s cannot revoke itself, since that could leave no admin; use another admin's credential", user.Name)
	}
	if user.Role.Includes(pki.Admin) {
		return nil
	}
	if !user.Role.Includes(pki.Operator) {
		return user.Needs(pki.Operator)
	}
	if step := config.AdminOnly(old, next, now); step != "" {
		return fmt.Errorf("only an admin may %s, and %s has the role %s", step, user.Name, user.Role)
	}
	return nil
}

// shownTo returns the file as a peer may see it. A reader gets what it describes, without the feeds' passphrases.
func (f *File) shownTo(peer pki.Identity) *File {
	if peer.Role != pki.Reader {
		return f
	}
	shown := *f
	shown.Content, shown.Redacted = pack(config.Marshal(f.cluster.WithoutSecrets())), true
	return &shown
}
