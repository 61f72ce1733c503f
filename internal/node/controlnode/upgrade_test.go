package controlnode_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/internal/control/draft"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/transport/pki"
)

func TestAnImportNeedsTwoMembers(t *testing.T) {
	cluster, text, nodes := upgraded(t)
	file, _, err := document.Split([]byte(text), t.TempDir())
	must(t, err)
	admin, err := pki.Load(cluster.Credentials, pki.OperatorName)
	must(t, err)
	// The operator finds a packager, with the wrong certificate, where an absent store should be.
	importWithout := func(absent ...string) error {
		known, err := config.Parse([]byte(text), t.TempDir())
		must(t, err)
		for i, store := range absent {
			known.Sites[strings.Index("abc", store)].Stores[0].Address = cluster.Packagers()[i].Address
		}
		return controlnode.NewObserver(known, admin).Import(t.Context(), draft.Inheritance{File: file}, pki.OperatorName)
	}
	if importWithout("a", "b") == nil {
		t.Error("an import that reached one member succeeded")
	}
	must(t, importWithout("a"))
	await(t, "the log has begun", nodes["n"].Live().Confirmed)
}

func TestTheOldFileOfANodeThatIsUpgradedAfterTheImportIsNoEdit(t *testing.T) {
	c := start(t)
	c.stop("n")
	c.copyTo(keeping(c.first, "48h"), "n")
	c.kept.Store("n", before{})
	c.empty("n")
	await(t, "the node notes its file as no edit", func() bool {
		_, err := os.Stat(filepath.Join(c.dir, "n", "applied-plan"))
		return err == nil
	})
}
