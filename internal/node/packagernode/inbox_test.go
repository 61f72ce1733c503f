package packagernode

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/protocol/witness"
)

// edgeLog is a packager.Env that notes each View's edge.
type edgeLog struct{ edges []timeline.Slot }

func (*edgeLog) Link(map[string]string)    {}
func (*edgeLog) Send(string, []byte)       {}
func (l *edgeLog) Publish(v packager.View) { l.edges = append(l.edges, v.Edge) }

// followOne returns a follower of one channel, and makes the envelopes in which a store announces its slots.
func followOne(env packager.Env) (f *follower, announce func(timeline.Slot) []byte) {
	ch := &config.Channel{
		Name: "news", Epoch: time.Unix(0, 0), Segment: timeline.NewRatio(2, 1), End: config.Forever, Tracks: []config.Track{{Name: "v"}},
	}
	cluster := &config.Cluster{Channels: []*config.Channel{ch}, Window: 6}
	for i, name := range []string{"a", "b", "c"} {
		cluster.Sites[i].Stores = []config.Store{{Name: name, Site: outcome.Site(i)}}
	}
	cluster.Regions = []config.Region{{Name: "east", Packagers: []config.Packager{{Name: "p", Region: "east"}}}}
	log := slog.New(slog.DiscardHandler)
	f = newFollower(log)
	f.open(packager.Options{Cluster: cluster, Name: "p", Env: env, Log: log})
	return f, func(n timeline.Slot) []byte {
		row := &wire.Row{Row: outcome.Row{From: n, To: n + 1, Tracks: make([]outcome.Choice, 1)}}
		body := wire.Append(nil, wire.Topic{ID: ch.ID(), Fingerprint: ch.Fingerprint()}, row)
		return wire.Seal(wire.Header{Mine: witness.Stamp{Boot: 1, Position: 9}}, body)
	}
}

func TestOneTurnAtTheCoreTakesAllThatALinkBroughtMeanwhile(t *testing.T) {
	const slots = 500
	var views edgeLog
	f, announce := followOne(&views)
	f.do(func(*packager.Packager, timeline.Instant) {
		read := make(chan struct{})
		go func() {
			defer close(read)
			f.receive("a", []byte("no envelope"))
			for n := range timeline.Slot(slots) {
				f.receive("a", announce(n))
			}
		}()
		select {
		case <-read:
		case <-time.After(time.Minute):
			t.Fatal("the link waits for the core")
		}
	})
	f.deliverFrom(<-f.inbox)
	if len(views.edges) <= slots || f.refused.Load() != 1 {
		t.Fatalf("%d Views were published, and %d envelopes refused", len(views.edges), f.refused.Load())
	}
	for n, edge := range views.edges[len(views.edges)-slots:] {
		if edge != timeline.Slot(n) {
			t.Fatalf("envelope %d left the edge at %d", n, edge)
		}
	}
}

func TestAFullInboxHoldsALinkOnlyUntilThePackagerStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, announce := followOne(new(edgeLog))
		go func() {
			for range 3 * inboxSize {
				f.receive("a", announce(0))
			}
		}()
		if synctest.Wait(); len(f.inbox) != inboxSize {
			t.Fatalf("the inbox holds %d envelopes", len(f.inbox))
		}
		ctx, stop := context.WithCancel(t.Context())
		stop()
		f.listen(ctx) // synctest fails the test if the link is left waiting
	})
}

func TestALinkDeliversForItselfOnlyIfNothingIsWaiting(t *testing.T) {
	var views edgeLog
	f, announce := followOne(&views)
	f.listening.Store(true)
	f.do(func(*packager.Packager, timeline.Instant) { f.receive("a", announce(0)) })
	taken := <-f.inbox // as listen does, before it has the lock
	f.receive("a", announce(1))
	if len(views.edges) > 0 {
		t.Fatal("an envelope passed the one before it")
	}
	f.deliverFrom(taken)
	f.receive("a", announce(2))
	f.receive("a", []byte("no envelope"))
	if !slices.Equal(views.edges, []timeline.Slot{0, 1, 2}) || f.refused.Load() != 1 {
		t.Fatalf("the edges were %v, and %d envelopes refused", views.edges, f.refused.Load())
	}
}
