package storenode

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/transport/pki"
	"lockstep/test/sample"
)

func TestOneSenderTakesARunsNewestHandover(t *testing.T) {
	var s sharedRuns
	a, b := sharedRun{"heir", "A"}, sharedRun{"heir", "B"}
	if !s.offer(a, []byte("1")) || s.offer(a, []byte("2")) || !s.offer(b, []byte("other")) {
		t.Fatal("a run has not exactly one sender")
	}
	if !s.goesOn(a) || string(s.take(a)) != "2" || string(s.take(a)) != "2" {
		t.Fatal("the newest is not tried, and tried again")
	}
	if s.offer(a, []byte("3")) || !s.goesOn(a) || string(s.take(a)) != "3" {
		t.Fatal("one that came during a try is missed")
	}
	if s.goesOn(a) || !s.offer(a, []byte("4")) {
		t.Fatal("the sender does not end, or has no successor")
	}
}

// twoStores returns a cluster file whose first site has a second store. If movesAt is not 0, that replaces the first so many slots in.
func twoStores(t *testing.T, movesAt int64) *config.Cluster {
	dir := t.TempDir()
	cfg := must(local.Generate(local.Plan{Layout: local.Loopback(local.Size{}.For(1)), Dir: dir, Port: 3600, Channels: 1, BitrateScale: 1, Start: time.Now()}))
	site, ch := &cfg.Sites[0], cfg.Channels[0]
	second := site.Stores[0]
	second.Name, second.Data, second.Address, second.Listen = "second", second.Data+"-second", "127.0.0.1:1", ""
	if movesAt != 0 {
		second.From = ch.Start(ch.First + movesAt)
		site.Stores[0].Until = second.From
	}
	site.Stores = append(site.Stores, second)
	return must(local.Save(filepath.Join(dir, "cluster.yaml"), cfg))
}

func expectToTellEachOther(t testing.TB, cfg *config.Cluster) {
	stores := cfg.Sites[0].Stores
	for i, self := range stores {
		h := ingestHost{&node{name: self.Name}}
		h.lineup.Store(newLineup(cfg, self.Name, &lineup{}))
		if got := h.OtherStores(cfg.Channels[0]); !slices.Equal(got, []string{stores[1-i].Name}) {
			t.Errorf("%s tells %v", self.Name, got)
		}
	}
}

func TestBothStoresOfADistantMoveTellEachOther(t *testing.T) {
	expectToTellEachOther(t, twoStores(t, 1000))
}

func TestOnlyAStoreWithNoneOfAChannelsSlotsAsksForItsRuns(t *testing.T) {
	for _, movesAt := range []int64{0, 1000} {
		cfg := twoStores(t, movesAt)
		owner := cfg.Tenures(0, cfg.Channels[0])[0].Store
		for _, self := range cfg.Sites[0].Stores {
			asked, asks := newLineup(cfg, self.Name, &lineup{}).storeToAsk(cfg.Channels[0], time.Now())
			if asks != (movesAt == 0 && self.Name != owner) || asks && asked.Name != owner {
				t.Errorf("with a move at %d, %s asks %q", movesAt, self.Name, asked.Name)
			}
		}
	}
}

func TestAnInitSegmentIsToldAfterALongCutAndARestart(t *testing.T) {
	cfg, nobody := twoStores(t, 1000), httptest.NewServer(nil) // it speaks no TLS
	defer nobody.Close()
	self, ch := cfg.Sites[0].Stores[0], cfg.Channels[0]
	cfg.Sites[0].Stores[1].Address = nobody.Listener.Addr().String()
	must(0, pki.Issue(cfg.Credentials, cfg))
	h := ingestHost{&node{name: self.Name, creds: must(pki.Load(cfg.Credentials, self.Name))}}
	h.lineup.Store(newLineup(cfg, self.Name, &lineup{}))
	h.lineup.Load().intakeOf(store.Ref{Channel: ch}).handovers.Store(maxHandovers) // so that nothing tries in the background
	must(0, os.MkdirAll(self.Data, 0o700))
	h.outbox.open(self.Data)
	must(0, h.ShareRunNow("second", store.Ref{Channel: ch}, "A", []byte("init")))
	var restarted outbox
	restarted.open(self.Data)
	if got := round(&restarted, 0, nil); got != "init" {
		t.Errorf("it sends %q", got)
	}
}

func TestOnlyAReleasedStoreOrOneWhoseSlotsAreFarAheadNeedNotAnswer(t *testing.T) {
	for _, test := range []struct {
		name           string
		movesAt        int64 // from now
		asks           int
		isFormer, want bool
	}{
		{"released", -5, 1, false, true},
		{"former", -5, 1, true, false},
		{"present", -5, 0, false, false},
		{"outgoing", 5, 1, true, false},
		{"next", 5, 0, false, false},
		{"far ahead", 1000, 0, false, true},
	} {
		cfg := twoStores(t, 1000)
		ch, stores := *cfg.Channels[0], cfg.Sites[0].Stores
		at := ch.First + test.movesAt
		ch.First, stores[0].Until, stores[1].From = ch.First-100, ch.Start(at), ch.Start(at)
		if cfg.Channels[0] = &ch; test.isFormer {
			ch.Assigned.Former = []config.Former{{Node: stores[0].Name, From: at, To: config.Forever}}
		}
		cfg.Place()
		h := ingestHost{&node{name: stores[test.asks].Name}}
		h.lineup.Store(newLineup(cfg, h.name, &lineup{}))
		if got := h.StandsBy(&ch, stores[1-test.asks].Name); got != test.want {
			t.Errorf("%s: it stands by: %t", test.name, got)
		}
	}
}

func TestAStoreIsNotReleasedWhileThePresentOneHasYetToTakeAHandover(t *testing.T) {
	cfg := twoStores(t, -5)
	self, ch := cfg.Sites[0].Stores[0], cfg.Channels[0]
	n := &node{name: self.Name}
	n.lineup.Store(newLineup(cfg, self.Name, &lineup{}))
	must(0, os.MkdirAll(self.Data, 0o700))
	n.outbox.open(self.Data)
	word := handoverFor("second", store.Ref{Channel: ch}, "A", []byte("init"))
	number := must(n.outbox.add(word))
	for try, want := range []int{0, 0, 1} {
		if said := n.withoutOwed([]config.Release{{Channel: ch.Name}}); len(said) != want {
			t.Errorf("after %d tries it says %v", try, said)
		}
		n.outbox.settle(number, word.label, try > 0)
	}
}

// The plan lists no former holder, so the old store has been released.
func TestARunThatNeverResendsItsInitSegmentGoesOnWhenItsReleasedStoreStops(t *testing.T) {
	c := afterMove(t)
	old, heir := c.sites[0], c.sites[1]
	for _, s := range []*site{old, heir} {
		s.encoder = &http.Client{Transport: namingRun{s.encoder.Transport, "A"}}
	}
	old.expect(http.StatusOK, "", old.put(sample.Init(c.track())))
	old.stop()
	heir.deliver(sample.Segment{Track: c.track(), Slot: 1, Size: 100 << 10})
}

func TestAStoreThatStandsByConfirmsAnInitSegmentOnlyOnceThePresentOneIsTold(t *testing.T) {
	c, _ := startMove(t, func(cfg *config.Cluster) {
		ch, stores := cfg.Channels[0], cfg.Sites[0].Stores
		stores[0].Until, stores[1].From = ch.Start(ch.First+1000), ch.Start(ch.First+1000)
	})
	present, next := c.sites[0], c.sites[1]
	present.stop()
	next.expect(http.StatusServiceUnavailable, "cannot be told", next.put(sample.Init(c.track())))
	present.start(Options{})
	eventually(t, "it is confirmed", func() bool { return next.put(sample.Init(c.track())).status == http.StatusOK })
	next.stop()
	present.expect(http.StatusOK, "", present.put(sample.Init(c.track())))
}
