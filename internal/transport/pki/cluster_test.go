package pki

import (
	"testing"

	"lockstep/internal/plan/config"
)

func TestAClusterKeepsItsIDThroughRotations(t *testing.T) {
	dir, other, cluster := t.TempDir(), t.TempDir(), &config.Cluster{}
	idAfter := func(dir string, err error) string {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		creds, err := Load(dir, OperatorName)
		if err != nil {
			t.Fatal(err)
		}
		return creds.ClusterID()
	}
	id := idAfter(dir, Issue(dir, cluster))
	if len(id) != 32 || id == idAfter(other, Issue(other, cluster)) {
		t.Fatalf("%q does not tell two clusters apart", id)
	}
	for range 2 {
		steps := [...]string{idAfter(dir, AddAuthority(dir, "")), idAfter(dir, Renew(dir, cluster)), idAfter(dir, RetireAuthority(dir, cluster))}
		if steps != [...]string{id, id, id} {
			t.Fatalf("a rotation turned %s into %v", id, steps)
		}
	}
}
