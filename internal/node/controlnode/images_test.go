package controlnode_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/control/api"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/operator/recovery"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
)

// keepImage has north's packager copy the plan to its archive.
func (c *cluster) keepImage() {
	archive := blob.NewFolder(c.known.Regions[0].Archive.Dir)
	must(c.t, os.MkdirAll(c.known.Regions[0].Archive.Dir, 0o700))
	must(c.t, ownership.New(ownership.Owner{Cluster: c.credentials("n").ClusterID(), Region: "north"}).Stake(c.t.Context(), archive))
	packager, _ := c.nodes.Load("n")
	await(c.t, "the archive has an image", func() bool {
		kept, err := packager.(*controlnode.Node).KeepImage(c.t.Context(), archive, chain.Position{})
		return err == nil && kept.Revision > 0
	})
}

func TestAnArchivesClusterFileIsAnExportOfThePlan(t *testing.T) {
	c := start(t)
	must(t, c.apply(c.first+sport))
	c.keepImage()
	text, err := os.ReadFile(filepath.Join(c.known.Regions[0].Archive.Dir, ownership.ClusterFileKey))
	must(t, err)
	if !api.IsExport(text, c.split(string(text))) || c.summaryOf(string(text)) != c.summaryOf(c.first+sport) {
		t.Errorf("the archive has:\n%s", text)
	}
}

func TestARecoveryOnAnotherHostGetsTheImageThroughAPackagerWithNoPlan(t *testing.T) {
	c := start(t)
	c.keepImage()
	later := config.Takedown{Channel: "news", From: 5, To: 9}
	must(t, ownership.MarkTakedown(t.Context(), blob.NewFolder(c.known.Regions[0].Archive.Dir), later))
	c.empty(everyone...)

	elsewhere, err := config.Parse([]byte(strings.ReplaceAll(c.first, "{dir: ", "{dir: not-here/")), c.dir)
	must(t, err)
	var control recovery.Control
	var order controlnode.Recovery
	var unread []string
	await(t, "north gives its image, and south's empty folder counts as unread", func() bool {
		control = recovery.AskControl(t.Context(), elsewhere, c.credentials(pki.OperatorName))
		order.Images, unread, _ = control.Images(t.Context())
		return len(control.InReach) == len(stores) && len(order.Images) == 1 && slices.Equal(unread, []string{"south"})
	})

	byAStore := blob.Remote{Client: c.credentials("a").Client("n"), URL: "https://" + c.known.Packager("n").Address}
	_, err = byAStore.List(t.Context(), controlnode.ImagesDir, "", 1)
	if err == nil || !strings.Contains(err.Error(), "403") {
		t.Errorf("a store that asked for the images got %v", err)
	}

	order.Takedowns, _, err = control.Marks(t.Context(), unread)
	must(t, err)
	_, err = control.Rebuild(t.Context(), order)
	must(t, err)
	await(t, "south obeys the takedown that only north had marked", func() bool { return c.live("s").Takedowns().Has(later) })
}

func TestAnArchivesImageNamesItsChannelsUnlessItIsCutShort(t *testing.T) {
	c := start(t)
	c.keepImage()
	dir, id := c.known.Regions[0].Archive.Dir, c.credentials("n").ClusterID()
	channels, err := controlnode.ChannelsInImage(t.Context(), id, blob.NewFolder(dir))
	if err != nil || len(channels) != len(c.known.Channels) {
		t.Errorf("it has %d channels, with %v", len(channels), err)
	}
	images, err := filepath.Glob(filepath.Join(dir, controlnode.ImagesDir, "*.image"))
	must(t, err)
	must(t, os.Truncate(images[0], 100))
	if _, err = controlnode.ChannelsInImage(t.Context(), id, blob.NewFolder(dir)); err == nil {
		t.Error("an image that is cut short passes")
	}
}
