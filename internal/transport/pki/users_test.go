package pki

import (
	"strings"
	"testing"

	"lockstep/internal/plan/config"
)

func TestAUserHasItsRoleUntilItIsRevoked(t *testing.T) {
	dir, cluster := issued(t)
	store, plan := load(t, dir, "ashford-store-1"), config.Fixed(cluster)
	store.FollowRevocations(plan)
	admitted := func(name string) Identity { return handshake(load(t, dir, name).ClientTLS("ashford-store-1"), store) }
	for _, role := range userRoles {
		name := "some-" + string(role)
		must(t, IssueUser(dir, cluster, name, role))
		if got := admitted(name); got != (Identity{Role: role, Name: name}) {
			t.Errorf("%s is taken for %+v", name, got)
		}
		// Earlier releases let the unit "operator" do everything.
		if unit := load(t, dir, name).current().cert.Leaf.Subject.OrganizationalUnit[0]; (unit == "operator") != (role == Admin) {
			t.Errorf("%s has the unit %s", name, unit)
		}
	}
	revoking := *cluster
	revoking.Revoked = []string{"coralline-store-1", "some-admin"}
	plan.Set(&revoking)
	for name, want := range map[string]Role{"some-admin": "", "some-reader": Reader, OperatorName: Admin, "coralline-store-1": Store} {
		if got := admitted(name).Role; got != want {
			t.Errorf("after the revocation %s has the role %q, want %q", name, got, want)
		}
	}
}

func TestAUserCannotTakeAnothersName(t *testing.T) {
	dir, cluster := issued(t)
	cluster.Revoked = []string{"gone"}
	must(t, IssueUser(dir, cluster, "maria", Admin))
	must(t, IssueUser(dir, cluster, "maria", Admin))
	for name, cause := range map[string]string{
		"Operator": "is kept", "ca": "is kept", "authority": "is kept", "ashford-store-1": "a node's", "new-ingest": "is kept",
		"../up": "expected a name", "Gone": "has been revoked", "maria": "has the role admin", "Maria": "has the role admin",
	} {
		err := IssueUser(dir, cluster, name, Reader)
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v, want %q", name, err, cause)
		}
	}
}

func TestARotationTakesUsersAlong(t *testing.T) {
	dir, cluster := issued(t)
	must(t, IssueUser(dir, cluster, "prometheus", Reader))
	must(t, IssueUser(dir, cluster, "gone", Admin))
	cluster.Revoked = []string{"gone"}
	must(t, AddAuthority(dir, ""))
	must(t, Renew(dir, cluster))
	must(t, RetireAuthority(dir, cluster))
	if role := load(t, dir, "prometheus").Identity().Role; role != Reader {
		t.Errorf("the reader has become %s", role)
	}
	if _, err := Load(dir, "gone"); err == nil {
		t.Error("a revoked user was renewed")
	}
}
