package pki

import (
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"lockstep/internal/plan/config"
)

// userRoles are those of people and their tools. Each may do all that those before it may.
var userRoles = []Role{Reader, Operator, Admin}

// IsUser reports whether the role is a person's or a tool's, and not a node's.
func (r Role) IsUser() bool { return slices.Contains(userRoles, r) }

// Includes reports whether a holder of the role may do what one of another may.
func (r Role) Includes(other Role) bool {
	return r == other || other.IsUser() && slices.Index(userRoles, r) > slices.Index(userRoles, other)
}

// Needs returns why the holder may not do what takes a role, or nil.
func (id Identity) Needs(role Role) error {
	if id.Role.Includes(role) {
		return nil
	}
	return fmt.Errorf("this needs a user with the role %s, and %s has the role %s", role, id.Name, id.Role)
}

// units are the roles that a certificate spells differently. To earlier releases, whoever has the unit "operator" may do
// everything. So that is an admin's, and they give the other users nothing that needs a role.
var units = map[Role]string{Admin: "operator", Operator: "limited-operator"}

func (r Role) unit() string {
	if unit, differs := units[r]; differs {
		return unit
	}
	return string(r)
}

func roleOfUnit(unit string) Role {
	for role, spelling := range units {
		if spelling == unit {
			return role
		}
	}
	return Role(unit)
}

// IssueUser writes a credential for a person or a tool, with a new key.
func IssueUser(dir string, cluster *config.Cluster, name string, role Role) error {
	err := config.CheckName(name)
	if err != nil {
		return err
	}
	isName := func(other string) bool { return strings.EqualFold(other, name) }
	taken := slices.ContainsFunc(holders(cluster), func(h holder) bool { return isName(h.Name) })
	switch {
	case !role.IsUser():
		return fmt.Errorf("a user's role is one of %v", userRoles)
	case taken || isName("ca") || isName("authority") || strings.HasSuffix(strings.ToLower(name), config.IngestName("")):
		return fmt.Errorf("the name %s is a node's, or is kept for another file in the credentials folder", name)
	case config.IsRevoked(cluster.Revoked, name):
		return fmt.Errorf("user %s has been revoked; choose a new name", name)
	}
	for _, user := range usersIn(dir) {
		if isName(user.Name) && (user.Name != name || user.Role != role) {
			return fmt.Errorf("user %s has the role %s, and a new credential would not end that one; revoke it, and choose a new name", user.Name, user.Role)
		}
	}
	a, err := readAuthority(dir)
	if err != nil {
		return fmt.Errorf("users are issued where the cluster's authority is: %w", err)
	}
	return a.issue(dir, holder{Identity: Identity{Role: role, Name: name}})
}

// usersIn returns the named users whose credentials lie in a folder, whether or not those are still valid.
func usersIn(dir string) (users []holder) {
	entries, _ := os.ReadDir(dir) // a folder that cannot be read has no authority either
	for _, entry := range entries {
		name, isPEM := strings.CutSuffix(entry.Name(), ".pem")
		if !isPEM || name == OperatorName {
			continue
		}
		text, _ := os.ReadFile(NodeFile(dir, name))
		for _, der := range decodeBlocks(text, certificateBlock) {
			cert, err := x509.ParseCertificate(der)
			if err == nil && identityOf(cert).Role.IsUser() && identityOf(cert).Name == name {
				users = append(users, holder{Identity: identityOf(cert)})
			}
		}
	}
	return users
}

// holdersIn is holders, with the folder's users. It leaves out those that are revoked.
func holdersIn(dir string, cluster *config.Cluster) []holder {
	all := holders(cluster)
	for _, user := range usersIn(dir) {
		if !slices.ContainsFunc(all, func(h holder) bool { return h.Name == user.Name }) {
			all = append(all, user)
		}
	}
	return slices.DeleteFunc(all, func(h holder) bool { return h.Role.IsUser() && config.IsRevoked(cluster.Revoked, h.Name) })
}

// ErrRevoked ends the error for a revoked user's credential.
var ErrRevoked = errors.New("has been revoked")

// FollowRevocations has the credentials distrust the users that a node's plan revokes, now and later.
func (c *Credentials) FollowRevocations(plan *config.Live) { c.plan.Store(plan) }

// CheckNotRevoked refuses a user whom the plan that the credentials follow has revoked.
func (c *Credentials) CheckNotRevoked(peer Identity) error {
	plan := c.plan.Load()
	if plan == nil || !peer.Role.IsUser() {
		return nil
	}
	if config.IsRevoked(plan.Current().Revoked, peer.Name) {
		return fmt.Errorf("user %s %w", peer.Name, ErrRevoked)
	}
	return nil
}
