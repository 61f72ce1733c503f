package storenode

import (
	"bytes"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/transport/pki"
	"lockstep/test/sample"
)

// startMove runs only the first site's two stores, and returns the slot from which the plan gives the second their channel.
func startMove(t *testing.T, edits ...func(*config.Cluster)) (*cluster, timeline.Slot) {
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
	for _, edit := range edits {
		edit(cfg)
	}
	cfg = must(local.Save(filepath.Join(dir, "cluster.yaml"), cfg))
	must(0, pki.Issue(cfg.Credentials, cfg))

	c := &cluster{t: t, config: config.Fixed(cfg), ch: cfg.Channels[0]}
	for i, s := range cfg.Sites[0].Stores {
		c.sites[i] = &site{Store: s, c: c, encoder: c.client(config.IngestName(first.Name), s), operator: c.client(pki.OperatorName, s)}
		must(0, Format(s.Data))
		c.sites[i].start(Options{})
	}
	return c, moved
}

// afterMove is startMove once the move's first slot, which is 1, has ended. A copy is passed on for only a slot's length, so slots are as long as can be.
func afterMove(t *testing.T) *cluster {
	c, _ := startMove(t, func(cfg *config.Cluster) {
		ch, stores := cfg.Channels[0], cfg.Sites[0].Stores
		ch.Segment = timeline.NewRatio(int64(config.MaxSegment/time.Second), 1)
		ch.Epoch, ch.First = time.Now().Add(-2*config.MaxSegment).Truncate(time.Second), 0
		stores[0].Until, stores[1].From = ch.Start(1), ch.Start(1)
	})
	return c
}

// The old store hears from no other site, so for all it knows the move is late. If it is not, the new one speaks for the site.
func TestAStandInThatIsOutOfTouchGivesTheNewStoreItsCopy(t *testing.T) {
	c := afterMove(t)
	old, segment := c.sites[0], sample.Segment{Track: c.track(), Slot: 1, Size: 100 << 10}
	old.expect(http.StatusOK, "", old.put(sample.Init(c.track())))
	old.deliver(segment)
	kept := old.get(old.copyPath(segment.Slot))
	old.expect(http.StatusOK, "", kept)
	eventually(t, "the new store has the copy", func() bool { return c.sites[1].get(old.copyPath(segment.Slot)) == kept })
}

// The voters have named a store that has since lost the channel. An address at which nothing is served stands for it.
func TestACopyThatItsRecipientDoesNotKnowGoesToThePlansStore(t *testing.T) {
	c := afterMove(t)
	old, heir, segment := c.sites[0], c.sites[1], sample.Segment{Track: c.track(), Slot: 1, Size: 100 << 10}
	for _, s := range []*site{old, heir} {
		s.expect(http.StatusOK, "", s.put(sample.Init(c.track())))
	}
	recipient := config.Store{Name: old.Name, Address: old.Address + "/nowhere"}
	p := &passing{node: old.node.Load(), ref: store.Ref{Channel: c.ch, Slot: segment.Slot}, to: recipient, segment: segment.Bytes()}
	p.Save(ingest.Copy{Init: sample.Init(c.track())}, func(_ store.Location, err error) {
		if err != nil {
			t.Fatal("the encoder is told:", err)
		}
	})
	heir.awaitCopy(segment)
}

// The move is in the channel's own record, which the stream's request has from before.
func TestAStreamFollowsAMoveThatIsMadeAfterItBegan(t *testing.T) {
	c, _ := startMove(t, func(cfg *config.Cluster) {
		cfg.Sites[0].Stores[0].Until, cfg.Sites[0].Stores[1].From = time.Time{}, time.Time{}
	})
	cfg, moved := *c.config.Current(), *c.ch
	old, heir := c.sites[0], c.sites[1]
	if cfg.HomeStore(0, c.ch, c.ch.First) == heir.Name {
		old, heir = heir, old
	}
	time.Sleep(time.Until(c.ch.Start(c.ch.First)))
	stream, _ := old.stream()
	segment := sample.Segment{Track: c.track(), Slot: max(c.ch.First, old.now()), Size: 100 << 10}
	must(stream.Write(append(sample.Init(c.track()), segment.Bytes()...)))
	old.awaitCopy(segment)

	moved.Assigned = cfg.WithStore(c.ch, config.Assignment{From: c.ch.Start(segment.Slot + 1), Store: heir.Name})
	cfg.Channels = []*config.Channel{&moved}
	cfg.Place()
	c.config.Set(&cfg)
	eventually(t, "the new store has a copy", func() bool {
		segment.Slot++
		must(stream.Write(segment.Bytes()))
		time.Sleep(c.ch.Duration())
		return heir.get(old.copyPath(segment.Slot)).status == http.StatusOK
	})
}

// The new store is never sent the run's init segment, and the old one never sees the slot's end.
func TestARunTurnsToItsNewStoreWithinASlot(t *testing.T) {
	c, moved := startMove(t)
	old, heir := c.sites[0], c.sites[1]
	byQuery := func(s *site, query string, body []byte) answer {
		return s.send(s.encoder, http.MethodPut, s.ingestPath()+query, bytes.NewReader(body))
	}
	heir.encoder = &http.Client{Transport: namingRun{heir.encoder.Transport, "first run"}}
	old.expect(http.StatusOK, "", byQuery(old, "?run=first+run", sample.Init(c.track())))
	old.expect(http.StatusBadRequest, "printable ASCII", byQuery(old, "?run=%0A", sample.Init(c.track())))
	heir.expect(http.StatusBadRequest, "expected one", byQuery(heir, "?run=another", sample.Init(c.track())))
	time.Sleep(time.Until(c.ch.Start(moved)))
	// Each try is a later slot, since a busy machine may miss one.
	eventually(t, "the new store has a copy", func() bool {
		segment := sample.Segment{Track: c.track(), Slot: max(moved, old.now()), Size: 100 << 10}
		halves := segment.Chunks(2)
		old.expect(http.StatusOK, "", byQuery(old, "?run=first+run", halves[0]))
		eventually(t, "the new store takes the rest", func() bool { return heir.put(halves[1]).status == http.StatusOK })
		time.Sleep(c.ch.Duration())
		return heir.get(old.copyPath(segment.Slot)).status == http.StatusOK
	})
}

// namingRun adds a run's name to each request.
type namingRun struct {
	http.RoundTripper
	run string
}

func (n namingRun) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Lockstep-Run", n.run)
	return n.RoundTripper.RoundTrip(r)
}
