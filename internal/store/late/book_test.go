package late

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
)

var (
	slot  = Key{Channel: 1, Slot: 7}
	names = [outcome.Sites]string{"a", "b", "c"}
)

// contest is three Books with one slot, on a network that loses, repeats and reorders.
type contest struct {
	t       *testing.T
	seed    uint64
	dice    *rand.Rand
	now     time.Duration
	expired bool
	sites   [outcome.Sites]*site
	flying  []envelope
	chosen  outcome.Value
	places  uint32
}

type site struct {
	Book
	index    outcome.Site
	log      [][]byte
	retained map[Copy]bool
	fetching []Fetch
}

type envelope struct {
	from outcome.Site
	Message
}

func newContest(t *testing.T, seed uint64) *contest {
	c := &contest{t: t, seed: seed, dice: rand.New(rand.NewPCG(seed, 0))}
	for i := range c.sites {
		c.sites[i] = &site{index: outcome.Site(i), retained: map[Copy]bool{}}
	}
	return c
}

func (c *contest) scene(s *site) Scene {
	scene := Scene{Now: c.now, Me: s.index, Voters: names, Votes: true, Rank: int(s.index), Trusted: 7, Expired: c.expired, Patience: 20 * time.Second}
	scene.Voters[s.index] = ""
	return scene
}

func (c *contest) named(name string) *site { return c.sites[name[0]-'a'] }

func (s *site) holds(v outcome.Value) bool {
	held, ok := s.Held(slot)
	return ok && held.Value == v
}

// carryOut also judges: one copy at most is ever chosen by a vote, two sites hold it at that moment, and the disk has only what the Book names.
func (c *contest) carryOut(s *site, do Actions) {
	for _, kept := range do.Retain {
		s.retained[kept] = true
	}
	for _, freed := range do.Free {
		delete(s.retained, freed)
	}
	for _, r := range do.Save {
		var coder codec.Coder
		r.Code(&coder)
		s.log = append(s.log, coder.Buf)
	}
	for _, m := range do.Tell {
		c.flying = append(c.flying, envelope{s.index, m})
	}
	if held, ok := s.Held(slot); len(s.retained) > 1 || ok != s.retained[held] || !ok && len(s.retained) > 0 {
		c.t.Fatalf("seed %d: site %d retains %v", c.seed, s.index, s.retained)
	}
	e, counts := s.find(slot), Counts{GivenUp: s.counts.GivenUp}
	if e != nil {
		counts.add(e.state, 1)
	}
	if s.counts != counts {
		c.t.Fatalf("seed %d: site %d counts %+v; want %+v", c.seed, s.index, s.counts, counts)
	}
	if e == nil || e.chosen.IsGap() || e.chosen == c.chosen || e.unvoted && c.mayLackVoters() {
		return
	}
	if !c.chosen.IsGap() {
		c.t.Fatalf("seed %d: two copies are chosen", c.seed)
	}
	c.chosen = e.chosen
	if !c.expired && c.holders() < 2 {
		c.t.Fatalf("seed %d: the chosen copy is at %d sites", c.seed, c.holders())
	}
}

func (c *contest) mayLackVoters() bool {
	closed := 0
	for _, s := range c.sites {
		if s.channel(slot.Channel).closedBelow > slot.Slot {
			closed++
		}
	}
	return c.expired || closed >= 2
}

func (c *contest) holders() (count int) {
	for _, s := range c.sites {
		if s.holds(c.chosen) {
			count++
		}
	}
	return count
}

func (c *contest) take(s *site, v outcome.Value, origin Origin) {
	c.places++
	c.carryOut(s, s.Take(slot, Copy{v, medialog.Location{Offset: c.places}}, origin, c.scene(s)))
}

func (c *contest) upload(s *site, flawed bool) outcome.Value {
	v := outcome.Of(fmt.Append(nil, "upload ", c.places))
	c.take(s, v, Origin{Own: true, Flawed: flawed})
	return v
}

func (c *contest) tick(s *site) {
	for key, due := s.NextDue(c.now); due; key, due = s.NextDue(c.now) {
		c.carryOut(s, s.Visit(key, c.scene(s)))
	}
	for key, waits := s.FirstInLine(); waits; key, waits = s.FirstInLine() {
		s.LeaveLine()
		if f, some := s.Source(key, c.scene(s)); some {
			s.fetching = append(s.fetching, f)
		} else {
			s.FetchEnded(key, c.now)
		}
	}
}

func (c *contest) endFetches(s *site, works bool) {
	for _, f := range s.fetching {
		s.FetchEnded(slot, c.now)
		if works && c.named(f.From).holds(f.Value) {
			c.take(s, f.Value, Origin{})
		}
	}
	s.fetching = nil
}

func (c *contest) deliver(e envelope) {
	to := c.named(e.To)
	c.carryOut(to, to.Hear(slot, names[e.from], e.from, &e.Late, c.scene(to)))
}

// restart reads the log, or a snapshot in its place.
func (c *contest) restart(s *site) {
	if c.dice.IntN(2) == 0 {
		s.log = nil
		s.Snapshot(func(r Record) { c.carryOut(s, Actions{Save: []Record{r}}) })
	}
	s.Book, s.fetching = Book{}, nil
	for _, b := range s.log {
		var r Record
		r.Code(codec.Reader(b))
		s.Replay(r)
	}
}

func (c *contest) disturb(steps int) {
	for range steps {
		s := c.sites[c.dice.IntN(outcome.Sites)]
		switch roll := c.dice.IntN(100); {
		case roll < 3:
			c.upload(s, roll == 0)
		case roll < 7:
			c.restart(s)
		case roll < 20:
			c.endFetches(s, roll < 16)
		case roll < 50:
			c.now += time.Duration(c.dice.Int64N(int64(4 * policy.LateTurn)))
			c.tick(s)
		case len(c.flying) > 0:
			i := c.dice.IntN(len(c.flying))
			e := c.flying[i]
			if roll < 90 {
				c.flying = append(c.flying[:i], c.flying[i+1:]...)
			}
			if roll >= 60 {
				c.deliver(e)
			}
		}
	}
}

func (c *contest) runCalmly(d time.Duration) {
	for end := c.now + d; c.now < end; c.now += policy.LateTurn / 4 {
		for _, s := range c.sites {
			c.tick(s)
			c.endFetches(s, true)
		}
		for ; len(c.flying) > 0; c.flying = c.flying[1:] {
			c.deliver(c.flying[0])
		}
	}
}

func TestOneCopyIsChosenAndReachesEverySite(t *testing.T) {
	for seed := range uint64(3000) {
		c := newContest(t, seed)
		for _, s := range c.sites[seed%outcome.Sites:] {
			c.upload(s, false)
		}
		c.disturb(c.dice.IntN(400))
		c.runCalmly(15 * time.Second)
		if c.chosen.IsGap() || c.holders() != outcome.Sites {
			t.Fatalf("seed %d: %+v is chosen, and is at %d sites", seed, c.chosen, c.holders())
		}
	}
}

// The slot is past the retention, so sites give up on it and forget it, and more copies keep coming.
func TestNoSecondCopyIsChosenOnceSitesForget(t *testing.T) {
	for seed := range uint64(1000) {
		c := newContest(t, seed)
		c.expired = true
		for range 4 {
			c.disturb(c.dice.IntN(200))
			for _, s := range c.sites {
				if e := s.find(slot); e != nil && !e.chosen.IsGap() {
					c.carryOut(s, s.Finish(slot, c.scene(s)))
					c.flying = nil
				}
			}
		}
		c.runCalmly(15 * time.Second)
	}
}

func TestAFlawedCopyIsChosenOnlyIfNoSiteHasABetter(t *testing.T) {
	c := newContest(t, 0)
	c.upload(c.sites[0], true)
	c.runCalmly(policy.LateTurn)
	better := c.upload(c.sites[2], false)
	c.runCalmly(10 * time.Second)
	if c.chosen != better {
		t.Error("the flawed copy is chosen")
	}
	c = newContest(t, 0)
	only := c.upload(c.sites[0], true)
	c.runCalmly(10 * time.Second)
	if c.chosen != only {
		t.Error("the only copy is not chosen")
	}
}

func TestAStoreThatAbstainsOnlyLendsItsCopy(t *testing.T) {
	for abstainers, want := range map[int]bool{1: true, 2: false} {
		c := newContest(t, 0)
		for _, s := range c.sites[:abstainers] {
			c.carryOut(s, s.Abstain(slot.Channel, slot.Slot+1))
			c.restart(s)
			c.upload(s, false)
		}
		c.runCalmly(10 * time.Second)
		if c.chosen.IsGap() == want {
			t.Errorf("with %d that abstain, %+v is chosen", abstainers, c.chosen)
		}
		for _, s := range c.sites {
			e := s.find(slot)
			if e.unvoted == want || !s.holds(c.sites[0].find(slot).chosen) {
				t.Errorf("with %d that abstain, site %d has %+v", abstainers, s.index, e.state)
			}
		}
	}
}

func TestABookIsBounded(t *testing.T) {
	var b Book
	for n := range int64(MaxSlots + 10) {
		do := b.Take(Key{Channel: uint64(n % 64), Slot: n}, Copy{Value: outcome.Value{Size: 1}}, Origin{Own: true}, Scene{})
		if taken := len(do.Retain) == 1; taken != (n < MaxSlots) {
			t.Fatalf("copy %d is taken: %t", n, taken)
		}
	}
}

func FuzzRecord(f *testing.F) {
	var seed codec.Coder
	(&Record{known, slot, state{held: true, copy: Copy{Value: outcome.Of([]byte("late"))}}}).Code(&seed)
	f.Add(seed.Buf)
	f.Fuzz(func(t *testing.T, b []byte) {
		var r, again Record
		reader := codec.Reader(b)
		r.Code(reader)
		if reader.Err() != nil {
			return
		}
		var book Book
		book.Replay(r)
		var writer codec.Coder
		r.Code(&writer)
		again.Code(codec.Reader(writer.Buf))
		if again != r {
			t.Errorf("%+v is read back as %+v", r, again)
		}
	})
}

func TestACopyThatWasOnlyInMemoryIsCountedOnceIfARestartLosesIt(t *testing.T) {
	value := outcome.Value{Digest: outcome.DigestOf([]byte("late")), Size: 4}
	for isSentAgain, want := range map[bool]int64{false: 1, true: 0} {
		scene := Scene{Lent: value, Patience: 20 * time.Second}
		book := new(Book)
		log := book.Lend(slot, scene).Save
		scene.Lent = outcome.Value{}
		var lost int64
		for range 2 {
			book = new(Book)
			for _, r := range log {
				var written codec.Coder
				var read Record
				r.Code(&written)
				read.Code(codec.Reader(written.Buf))
				book.Replay(read)
			}
			if isSentAgain {
				log = append(log, book.Take(slot, Copy{Value: value}, Origin{Own: true}, scene).Save...)
			}
			for scene.Now = 0; scene.Now < 2*scene.Patience; scene.Now += time.Second {
				log = append(log, book.Visit(slot, scene).Save...)
			}
			lost += book.Counts(scene.Now).GivenUp
		}
		if lost != want {
			t.Errorf("sent again: %v; %d are counted as lost", isSentAgain, lost)
		}
	}
}

func TestArchivedSlotsMakeWayForMoreWhileEncodersStillKeepThose(t *testing.T) {
	book, c := new(Book), Copy{Value: outcome.Of([]byte("late"))}
	awaited, behindIt := Key{Channel: 0, Slot: 0}, Key{Channel: 0, Slot: 1}
	for i := range MaxSlots {
		key := Key{Channel: uint64(i % 400), Slot: timeline.Slot(i / 400)}
		book.Take(key, c, Origin{Own: true}, Scene{})
		if key != awaited {
			book.Finish(key, Scene{})
		}
	}
	later := Scene{Now: policy.LateLinger}
	for key, due := book.NextDue(later.Now); due; key, due = book.NextDue(later.Now) {
		book.Visit(key, later)
	}
	if !book.HasRoom(Key{Slot: 999}) || !book.Knows(awaited) || !book.Knows(behindIt) {
		t.Errorf("it has %d slots; of the channel that waits: %t, %t", book.count, book.Knows(awaited), book.Knows(behindIt))
	}
}
