package takedown

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

// Four stores, of which the last two share a site, seal, gossip and lose their disks in any order.
func TestOnlyTwoSitesDecideAndThenAllLearn(t *testing.T) {
	site := [...]int{0, 1, 2, 2}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var books [len(site)]Book
		sealedAt := map[config.Takedown]map[int]bool{}
		gossip := func(to, from int) { books[to] = books[to].Hear(books[from], site[to] != site[from]) }
		for range 30 {
			store := random.IntN(len(site))
			switch before := books[store]; random.IntN(10) {
			case 0:
				books[store] = Book{}
			case 1, 2, 3:
				takedown := config.Takedown{Channel: "news", From: random.Int64N(4), To: 9}
				if sealedAt[takedown] == nil {
					sealedAt[takedown] = map[int]bool{}
				}
				books[store], _ = before.Seal(takedown)
				sealedAt[takedown][site[store]] = true
			default:
				if gossip(store, random.IntN(len(site))); len(books[store].Decided.With(before.Decided...)) != len(books[store].Decided) {
					t.Fatalf("seed %d: a store forgot a takedown", seed)
				}
			}
			for _, decided := range books[store].Decided {
				if len(sealedAt[decided]) < 2 {
					t.Fatalf("seed %d: %v is decided on the seals of %v", seed, decided, sealedAt[decided])
				}
			}
		}
		var due config.Takedowns
		for i, book := range books {
			due = due.With(book.Decided...)
			for j, other := range books {
				for _, sealed := range book.Sealed {
					if site[i] != site[j] && other.Sealed.Has(sealed) {
						due = due.With(sealed)
					}
				}
			}
		}
		for step := range 2 * len(site) * len(site) {
			gossip(step%len(site), step/len(site)%len(site))
		}
		for i, book := range books {
			if len(book.Decided) != len(due) {
				t.Fatalf("seed %d: store %d knows %v of %v", seed, i, book.Decided, due)
			}
		}
	}
}

func TestATakedownIsWholeSegmentsOlderThanTheWindowAndOutsideHolds(t *testing.T) {
	epoch := time.Unix(0, 0).UTC()
	at := func(seconds float64) time.Time { return epoch.Add(time.Duration(seconds * float64(time.Second))) }
	ch := &config.Channel{
		Name: "news", Epoch: epoch, Segment: timeline.NewRatio(1, 2), Parts: 4, First: 40, End: config.Forever,
		Holds: []config.Hold{{From: at(50), Until: at(60)}},
	}
	for _, c := range []struct {
		start, end float64
		from, to   int64
		refusal    string
	}{
		{start: 0, end: 24.1, from: 10, to: 13},
		{start: 31.9, end: 50, from: 15, to: 25},
		{start: 60, end: 100, from: 30, to: 50},
		{start: 60, end: 100.1, refusal: "must end by 1970-01-01T00:01:40Z"},
		{start: 40, end: 50.1, refusal: "hold"},
		{start: 0, end: 20, refusal: "no slot"},
		{start: 30, end: 30, refusal: "after the start"},
	} {
		takedown, err := Over(ch, at(c.start), at(c.end))
		if err == nil {
			err = Check(ch, takedown, 202)
		}
		if c.refusal == "" && (err != nil || takedown.From != c.from || takedown.To != c.to) {
			t.Errorf("%+v gave %+v, %v", c, takedown, err)
		} else if c.refusal != "" && (err == nil || !strings.Contains(err.Error(), c.refusal)) {
			t.Errorf("%+v gave %v", c, err)
		}
	}
	for _, odd := range []config.Takedown{{From: -1, To: 12}, {From: 12, To: 12}, {From: 12, To: 1 << 62}} {
		if Check(ch, odd, 202) == nil {
			t.Errorf("%+v passed", odd)
		}
	}
}

func TestASealOutlastsARestartButNotInAnotherCluster(t *testing.T) {
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	live := config.Fixed(&config.Cluster{})
	first := Open(dir, "ours", live, log)
	if err := first.Seal(config.Takedown{Channel: "news", From: 1, To: 2}); err != nil {
		t.Fatal(err)
	}
	if again := Open(dir, "ours", live, log); again.Digest() == "" || again.Digest() != first.Digest() || len(live.Takedowns()) > 0 {
		t.Errorf("it came back as %+v, with %v in force", again.book, live.Takedowns())
	}
	if other := Open(dir, "theirs", live, log); other.Digest() != "" {
		t.Errorf("another cluster took %+v", other.book)
	}
}
