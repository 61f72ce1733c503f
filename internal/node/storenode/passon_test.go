package storenode

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/test/sample"
)

// The old store hears from no other site, so for all it knows the move is late. If it is not, the new one speaks for the site.
func TestAStandInThatIsOutOfTouchGivesTheNewStoreItsCopy(t *testing.T) {
	t.Parallel()
	port, reservation, err := local.ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = reservation.Close() })
	dir := t.TempDir()
	layout := local.Loopback(local.Size{}.For(1))
	layout.Source = ""
	cfg := must(local.Generate(local.Plan{Layout: layout, Dir: dir, Port: port, Channels: 1, BitrateScale: 0.05, Start: time.Now()}))
	ch, first := cfg.Channels[0], &cfg.Sites[0]
	ch.Tracks, ch.External = ch.Tracks[:1], true
	moved, heir := ch.First+1, first.Stores[0]
	heir.Name, heir.Data, heir.From = "heir", heir.Data+"-heir", ch.Start(moved)
	heir.Address, heir.Listen = first.Encoders[0].Address, "" // no encoder runs
	first.Stores[0].Until, first.Encoders[0].Address = heir.From, "127.0.0.1:1"
	first.Stores = append(first.Stores, heir)
	cfg = must(local.Save(filepath.Join(dir, "cluster.yaml"), cfg))
	must(0, pki.Issue(cfg.Credentials, cfg))

	c := &cluster{t: t, config: config.Fixed(cfg), ch: cfg.Channels[0]}
	for i, s := range cfg.Sites[0].Stores {
		c.sites[i] = &site{Store: s, c: c, encoder: c.client(config.IngestName(first.Name), s), operator: c.client(pki.OperatorName, s)}
		must(0, Format(s.Data))
		c.sites[i].start(Options{})
	}
	old := c.sites[0]
	old.expect(http.StatusOK, "", old.put(sample.Init(c.track())))
	time.Sleep(time.Until(c.ch.Start(moved)))
	// A copy is passed on for only a slot's length, which a busy machine may miss, so the encoder keeps sending.
	eventually(t, "the new store has a copy", func() bool {
		segment := sample.Segment{Track: c.track(), Slot: max(moved, old.now()), Size: 100 << 10}
		old.deliver(segment)
		kept := old.get(old.copyPath(segment.Slot))
		old.expect(http.StatusOK, "", kept)
		time.Sleep(c.ch.Duration())
		return c.sites[1].get(old.copyPath(segment.Slot)) == kept
	})
}
