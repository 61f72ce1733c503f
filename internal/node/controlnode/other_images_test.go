package controlnode_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/control/client"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/recovery"
	"lockstep/internal/transport/pki"
)

// imagesInNorth returns the paths of those in north's archive.
func (c *cluster) imagesInNorth() []string {
	paths, err := filepath.Glob(filepath.Join(c.known.Regions[0].Archive.Dir, controlnode.ImagesDir, "*.image"))
	must(c.t, err)
	return paths
}

func (c *cluster) read(path string) []byte {
	content, err := os.ReadFile(path)
	must(c.t, err)
	return content
}

// restoreUnmarked leaves every node stopped, and a change in no place but north's archive.
func (c *cluster) restoreUnmarked() {
	t, backup := c.t, c.t.TempDir()
	c.stop(stores...)
	for _, store := range stores {
		must(t, os.CopyFS(filepath.Join(backup, store), os.DirFS(filepath.Join(c.dir, store))))
	}
	c.start(stores...)
	must(t, c.apply("revoked: [maria]\n"+c.first+sport))
	c.keepImage()
	c.stop(everyone...)
	for _, node := range everyone {
		must(t, os.RemoveAll(filepath.Join(c.dir, node)))
	}
	must(t, os.CopyFS(c.dir, os.DirFS(backup)))
}

func TestStoresThatAreRestoredUnmarkedWaitForARecoveryFromTheArchive(t *testing.T) {
	c := start(t)
	c.restoreUnmarked()
	c.start("a", "b", "c", "n")
	for _, store := range stores {
		await(t, store+" says why it waits", func() bool {
			c.live(store)
			return c.hasLogged(store, "the archive of n has revision")
		})
	}
	c.start("s")
	c.recoverWith(map[string][]byte{"north": c.read(c.imagesInNorth()[0])})
	c.expect(c.first+sport, everyone...)
}

func TestAnArchivesNewerImageOutlivesALogThatHasGoneBack(t *testing.T) {
	c := start(t)
	c.restoreUnmarked()
	newer := c.read(c.imagesInNorth()[0])
	mount := c.known.Regions[0].Archive.Dir
	must(t, os.Rename(mount, mount+"-unmounted"))
	c.start(everyone...)
	c.expect(c.first, everyone...)
	must(t, os.Rename(mount+"-unmounted", mount))
	c.keepImage()

	if !bytes.Equal(c.read(c.imagesInNorth()[0]), newer) {
		t.Fatal("the newer image is gone")
	}
	await(t, "the user is revoked again", func() bool { return slices.Contains(c.live("s").Current().Revoked, "maria") })
	await(t, "deleting has stopped", func() bool {
		rules, _ := client.Of(c.known, c.credentials(pki.OperatorName)).Catalog(t.Context(), "")
		return rules.Suspended
	})
}

func TestARecoveryPassesOverAFormerClustersImage(t *testing.T) {
	c := start(t)
	c.keepImage()
	own := c.imagesInNorth()[0]
	t.Run("meanwhile", func(t *testing.T) {
		t.Run("the former cluster", func(t *testing.T) {
			former := start(t)
			former.keepImage()
			must(t, os.WriteFile(filepath.Join(filepath.Dir(own), "000002-later.image"), former.read(former.imagesInNorth()[0]), 0o600))
		})
	})
	images, _, _ := recovery.AskControl(t.Context(), c.known, c.credentials(pki.OperatorName)).Images(t.Context())
	if !bytes.Equal(images["the archive of north"], c.read(own)) {
		t.Error("it does not take the cluster's own image")
	}
}

func TestAChangeThatWouldLeaveMostMembersOutOfReachIsRefused(t *testing.T) {
	c := start(t)
	// Each address is another store's, which has the wrong certificate.
	a, b := c.known.Store("a").Address, c.known.Store("b").Address
	err := c.apply(strings.NewReplacer(a, b, b, a).Replace(c.first))
	refusal, _ := err.(*client.Error) //nolint:errorlint // the client does not wrap it
	if refusal == nil || refusal.Status != http.StatusUnprocessableEntity || !strings.Contains(refusal.Cause, "lose its quorum") {
		t.Errorf("got %v", err)
	}
}
