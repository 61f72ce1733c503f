package edition

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

var now = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// text returns a cluster file whose one channel ends so many minutes from now.
func text(minutes int) string {
	return fmt.Sprintf(`
sites:
- {name: a, stores: [{name: a1, address: '127.0.0.1:1', data: a}]}
- {name: b, stores: [{name: b1, address: '127.0.0.1:2', data: b}]}
- {name: c, stores: [{name: c1, address: '127.0.0.1:3', data: c}]}
regions:
- {name: north, archive: {dir: n}, packagers: [{name: p, address: '127.0.0.1:4', viewers: '127.0.0.1:5', data: p}]}
ladders: {l: [{name: v, kind: video, rate: 25, bitrate: 1M, width: 64, height: 64}]}
channels:
- {name: match, ladder: l, external: true, start: 2029-01-01T00:00:00Z, end: %s}
`, now.Add(time.Duration(minutes)*time.Minute).Format(time.RFC3339))
}

var names = []string{"a1", "b1", "c1", "p"}

// nodes is three stores and a packager, each of which hears only when the test says.
type nodes struct {
	t  *testing.T
	of map[string]*State
	at *time.Time // when the last file was given
}

func start(t *testing.T) nodes { return startOn(t, text(60)) }

func startOn(t *testing.T, file string) nodes {
	n := nodes{t, map[string]*State{}, new(time.Time)}
	*n.at = now
	for _, name := range names {
		n.of[name] = &State{InUse: n.read(file, 0), IsStore: name != "p"}
	}
	n.settle(names...)
	return n
}

func (n nodes) read(text string, number uint64) *File {
	f, err := Read([]byte(text), "/", number)
	if err != nil {
		n.t.Fatal(err)
	}
	return f
}

func (n nodes) reports(from []string) Reports {
	heard := Reports{}
	for _, name := range from {
		if name != "p" {
			heard[name] = n.of[name].Report()
		}
	}
	return heard
}

func (n nodes) give(text string, to ...string) {
	*n.at = n.at.Add(time.Second)
	for _, name := range to {
		s := n.of[name]
		if err := s.Accept(n.read(text, s.NextNumber(nil)), *n.at); err != nil {
			n.t.Fatal(err)
		}
	}
}

// settle lets some nodes hear each other until nothing more changes.
func (n nodes) settle(in ...string) {
	for range 4 {
		for _, name := range in {
			s := n.of[name]
			s.Hear(n.reports(in))
			if from := s.Source(n.reports(in)); from != "" {
				s.Use(n.of[from].InUse, true)
			}
		}
	}
}

func (n nodes) expect(text string, at ...string) {
	n.t.Helper()
	for _, name := range at {
		if got := textOf(n.of[name].InUse); got != text {
			n.t.Fatalf("%s follows %s, want %s", name, got, text)
		}
	}
}

func TestAFileAtOneSiteAloneChangesNothing(t *testing.T) {
	n := start(t)
	n.give(text(90), "a1", "p")
	n.settle(names...)
	n.expect(text(60), names...)
	if s := n.of["p"].Standing(n.reports(names)); !s.Pending || s.Confirmed {
		t.Fatalf("the packager's standing is %+v", s)
	}
	n.give(text(90), "b1")
	n.settle(names...)
	n.expect(text(90), names...)
}

func TestANodeThatWasAwayIsUnconfirmedAndFetchesFromOneStore(t *testing.T) {
	n := start(t)
	n.give(text(90), "a1", "b1")
	n.settle("a1", "b1")
	if s := n.of["p"].Standing(n.reports([]string{"c1"})); s.Confirmed {
		t.Fatalf("one site confirms: %+v", s)
	}
	if s := n.of["p"].Standing(n.reports([]string{"a1", "c1"})); !s.Behind || s.Confirmed {
		t.Fatalf("it is not behind: %+v", s)
	}
	n.settle("a1", "c1", "p")
	n.expect(text(90), names...)
}

func TestGoingBackToAnEarlierFileIsAChangeLikeAnyOther(t *testing.T) {
	n := start(t)
	n.give(text(90), "a1", "b1")
	n.settle("a1", "b1", "p")
	n.give(text(60), "a1")
	n.settle("a1", "c1") // c1 never left the earlier file, which is no vote for going back
	n.expect(text(90), names...)
	n.give(text(60), "b1")
	n.settle(names...)
	n.expect(text(60), names...)
}

// A change is undone at two stores that never learned that it was in force, and one of them is given yet another.
func TestAnUndoThatTwoStoresHaveOutranksWhatItUndid(t *testing.T) {
	n, undo := start(t), "# undone\n"+text(60)
	n.give(text(90), "a1", "b1", "c1")
	n.of["c1"].Hear(n.reports(names))
	n.give(undo, "a1", "b1")
	n.give(text(120), "b1")
	n.settle(names...)
	n.expect(undo, names...)
}

// One store alone learns that a change is in force. The other two are given an undo, and hear of the change
// before they hear each other. One of them missed it altogether, with others before it.
func TestAnUndoOutranksAChangeThatIsHeardOfLater(t *testing.T) {
	for name, undo := range map[string]string{"the same bytes": text(60), "the same plan": "# undone\n" + text(60), "another plan": text(70)} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			for _, minutes := range []int{80, 85, 60} {
				n.give(text(minutes), "b1", "c1")
				n.settle("b1", "c1")
			}
			n.give(text(90), "b1", "c1")
			n.of["b1"].Hear(n.reports(names))
			n.give(undo, "a1", "c1")
			n.settle("a1", "b1")
			n.settle("b1", "c1")
			n.expect(text(90), "a1", "c1")
			if s := n.of["p"].Standing(n.reports(names)); s.Confirmed {
				t.Fatalf("the packager may delete: %+v", s)
			}
			n.settle(names...)
			n.expect(undo, names...)
		})
	}
}

func TestAStoreThatMissedALaterFileLetsItsOwnGo(t *testing.T) {
	n := start(t)
	n.give(text(70), names...)
	n.give(text(90), "b1", "c1")
	n.settle(names...)
	if n.expect(text(90), names...); n.of["a1"].Pending != nil {
		t.Fatal("the earlier file is still pending")
	}
}

func TestAPackagerThatWasGivenFilesAloneStillFetchesTheNext(t *testing.T) {
	n := start(t)
	for minutes := range 3 {
		n.give(text(70+minutes), "p")
	}
	n.give(text(90), names...)
	n.settle(names...)
	n.give(text(120), "a1", "b1")
	n.settle(names...)
	n.expect(text(120), names...)
}

func TestHostsThatWereGivenTheirOwnAddressesKeepThem(t *testing.T) {
	n := start(t)
	own := func(minutes, i int) string {
		return strings.Replace(text(minutes), "127.0.0.1:5", fmt.Sprint("127.0.0.1:5", i), 1)
	}
	for _, minutes := range []int{60, 90} {
		for i, name := range names {
			n.give(own(minutes, i), name)
			n.settle(names...)
		}
		for i, name := range names {
			n.expect(own(minutes, i), name)
		}
	}
}

func TestAFileThatIsTooLateIsRefused(t *testing.T) {
	n := start(t)
	if err := n.of["a1"].Accept(n.read(text(90), 2), now.Add(time.Hour-time.Second)); err == nil || n.of["a1"].Pending != nil {
		t.Fatalf("an end was put off a second before it: %v", err)
	}
}

// Whoever misses which file, and whoever hears whom meanwhile, all end on one plan that two sites were given.
func TestNodesConverge(t *testing.T) {
	for seed := range uint64(400) {
		r, n := rand.New(rand.NewPCG(seed, 0)), start(t)
		some := func() (picked []string) {
			for _, name := range names {
				if r.IntN(3) > 0 {
					picked = append(picked, name)
				}
			}
			return picked
		}
		backed := map[string]bool{text(60): true}
		for i := range 4 {
			to := some()
			n.give(text(61+i), to...)
			backed[text(61+i)] = len(n.reports(to)) >= 2
			n.settle(some()...)
		}
		n.settle(names...)
		last := textOf(n.of["a1"].InUse)
		if t.Log("seed", seed); !backed[last] {
			t.Fatalf("a file that one site was given is in force")
		}
		n.expect(last, names...)
	}
}

func textOf(f *File) string {
	text, _ := f.Content.Text() // a damaged one is empty, and so equals no file
	return string(text)
}

// Only the packager learns that two stores have had an edit. They are then given a file with the plan of an
// earlier one, which the third store still follows under a number below the edit's.
func TestAFileWithAnEarlierPlanOutranksTheEditsBeforeIt(t *testing.T) {
	n, last := start(t), "# again\n"+text(90)
	n.give(text(90), "a1", "b1")
	n.of["a1"].Hear(n.reports(names))
	for _, edit := range []string{"# one\n", "# two\n"} {
		n.give(edit+text(60), "c1")
	}
	n.give("# three\n"+text(60), "b1")
	n.give("# four\n"+text(60), "b1", "c1", "p")
	n.of["p"].Hear(n.reports([]string{"b1", "c1"}))
	n.give(last, "b1", "c1")
	n.settle("a1", "b1")
	n.settle("a1", "c1")
	n.settle(names...)
	n.expect(last, names...)
}

func TestAStoreThatStartsEmptyOnTheNewestPlanRanksWithItsPeers(t *testing.T) {
	for name, own := range map[string]string{"the same file": text(90), "a file with its own folder": strings.Replace(text(90), "data: c}", "data: d}", 1)} {
		n := start(t)
		n.give(text(90), names...)
		n.settle(names...)
		empty := &State{InUse: n.read(own, 0), IsStore: true}
		empty.Hear(n.reports(names[:2]))
		if got, want := empty.InUse.Cluster().Edition, n.of["a1"].InUse.Cluster().Edition; got != want || want < 2 {
			t.Errorf("on %s its core has edition %d, and its peers' %d", name, got, want)
		}
		stale := &State{InUse: n.read(text(60), 0), IsStore: true}
		if stale.Hear(n.reports(names[:2])); stale.InUse.Cluster().Edition != 0 {
			t.Errorf("an older plan has edition %d", stale.InUse.Cluster().Edition)
		}
	}
}

func TestStoresThatAreAllRebuiltStillRefuseARemovedChannelsName(t *testing.T) {
	const final = "- {name: final, ladder: l, external: true, start: %d-01-01T00:00:00Z, end: %[1]d-01-02T00:00:00Z}\n"
	n := startOn(t, text(60)+fmt.Sprintf(final, 2029))
	n.give(text(60), names...)
	n.settle(names...)
	expectRefusal := func(t testing.TB) {
		s := *n.of["a1"]
		if err := s.Accept(n.read(text(60)+fmt.Sprintf(final, 2031), s.NextNumber(nil)), *n.at); err == nil {
			t.Error("the name is taken for a new channel")
		}
	}
	expectRefusal(t)
	for _, name := range names[:3] {
		n.of[name] = &State{InUse: n.read(text(60), 0), IsStore: true}
	}
	n.settle(names...)
	archived := n.of["p"].InUse.Removed
	for range 2 {
		n.of["a1"].RecallRemovals(archived, now)
	}
	n.settle(names...)
	if expectRefusal(t); len(n.of["a1"].InUse.Removed) != 1 {
		t.Errorf("it lists %+v", n.of["a1"].InUse.Removed)
	}
	n.give(text(60)+fmt.Sprintf(final, 2029), "a1") // it may be put back as it was
}
