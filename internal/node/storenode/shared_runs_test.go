package storenode

import (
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
	h.ShareRunNow("second", store.Ref{Channel: ch}, "A", []byte("init"))
	var restarted outbox
	restarted.open(self.Data)
	if got := round(&restarted, 0, nil); got != "init" {
		t.Errorf("it sends %q", got)
	}
}
