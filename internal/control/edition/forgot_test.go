package edition

import (
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

// afterLoss is a cluster that has gone on from its first file to a later one. The store a1 has lost its disk and
// follows the first, b1 is down, and the packager follows the later one. The nodes that serve never change by themselves.
type afterLoss struct {
	t            *testing.T
	dir          string
	first, later *File
	a1, p        *keeper
}

func newAfterLoss(t *testing.T) afterLoss {
	l, file := afterLoss{t: t, dir: t.TempDir()}, text(60)
	listeners := map[string]net.Listener{}
	for name, address := range map[string]string{"a1": "127.0.0.1:1'", "p": "127.0.0.1:4'"} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		listeners[name], file = listener, strings.Replace(file, address, listener.Addr().String()+"'", 1)
	}
	l.first, l.later = l.read(file, 1), l.read(file+"retention: 1h\n", 3)
	l.later.Replaced = []string{l.first.Text}
	must(t, pki.Issue(l.first.cluster.Credentials, l.first.cluster))
	serve := func(name string, f *File) *keeper {
		k := &keeper{state: State{InUse: f, Shared: true}, followers: map[string]lately[string]{}}
		server := mtls.Server{Credentials: l.creds(name), Handler: k.routes(), Log: slog.New(slog.DiscardHandler)}
		go func() { _ = server.Serve(t.Context(), listeners[name]) }()
		return k
	}
	l.a1, l.p = serve("a1", l.first), serve("p", l.later)
	return l
}

func (l afterLoss) read(text string, number uint64) *File {
	f, err := Read([]byte(text), l.dir, number)
	must(l.t, err)
	return f
}

func (l afterLoss) creds(name string) *pki.Credentials {
	creds, err := pki.Load(l.first.cluster.Credentials, name)
	must(l.t, err)
	return creds
}

func (k *keeper) put(s State) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.state = s
}

// start opens c1 on an empty folder.
func (l afterLoss) start(own string) *keeper { return l.startAs("c1", own) }

func (l afterLoss) startAs(name, own string) *keeper {
	k := &keeper{
		role: "store", name: name, path: filepath.Join(l.dir, name+".yaml"), log: slog.New(slog.DiscardHandler), heard: map[string]lately[Report]{},
		asking: map[string]bool{}, askedAt: map[string]time.Time{}, answered: make(chan struct{}),
	}
	must(l.t, os.WriteFile(k.path, []byte(own), 0o600))
	must(l.t, k.open(l.t.Context(), false))
	k.keptAt = "" // so that nothing is written once the test is over
	return k
}

func TestAnEmptyStoreStartsOnThePackagersFileIfThatReplacedItsOwn(t *testing.T) {
	l := newAfterLoss(t)
	if k := l.start(textOf(l.first)); k.state.InUse.Edition != l.later.Edition {
		t.Fatalf("it starts on %+v", k.state.InUse.Edition)
	}
}

func TestStoresThatConfirmAnOldFileFetchTheLaterFromAPackagerThatReturns(t *testing.T) {
	l := newAfterLoss(t)
	l.p.put(State{InUse: l.first})
	k := l.start(textOf(l.first))
	k.ask(t.Context(), *l.first.cluster.Store("a1"))
	if !k.live.Confirmed() {
		t.Fatal("the two do not confirm each other")
	}
	l.p.put(State{InUse: l.later, Shared: true})
	k.noteFollowed(l.later.Number)
	go k.follow(t.Context())
	(&host{t: t, name: "c1", live: k.live}).await("on the later file", func() bool { return k.live.Standing().Digest == l.later.Text })
}

func TestARebuiltStoreKeepsAFileThatThePackagerMissed(t *testing.T) {
	l := newAfterLoss(t)
	l.a1.put(State{InUse: l.first.numbered(0)})
	missed := textOf(l.first) + "retention: 2h\n"
	k := l.start(missed)
	k.noteFollowed(l.later.Number)
	if k.recall(t.Context()); textOf(k.state.InUse) != missed {
		t.Fatalf("it follows %s", textOf(k.state.InUse))
	}
}

// The first file may have been applied again since.
func TestAStoreTakesNoFileFromAPackagerThatIsItselfBehind(t *testing.T) {
	l := newAfterLoss(t)
	l.p.put(State{InUse: l.first})
	k := l.start(textOf(l.first))
	l.p.put(State{InUse: l.later, Shared: true})
	k.noteFollowed(l.later.Number + 1)
	if k.recall(t.Context()); k.state.InUse.Text != l.first.Text {
		t.Fatalf("it follows %+v", k.state.InUse.Edition)
	}
}

func TestARebuiltStoreTakesItsFilesNumberFromAPackager(t *testing.T) {
	l := newAfterLoss(t)
	k := l.start(textOf(l.later))
	k.noteFollowed(l.later.Number)
	if k.recall(t.Context()); k.state.InUse.Edition != l.later.Edition || !k.state.InUse.Replaces(l.first) {
		t.Fatalf("it follows %+v, which replaced %v", k.state.InUse.Edition, k.state.InUse.Replaced)
	}
}

func TestCommandsGoByAPackagerThatRemembersMoreThanTheStores(t *testing.T) {
	l := newAfterLoss(t)
	l.a1.put(State{InUse: l.first, Shared: true, Seen: l.later.Number})
	for name, own := range map[string]*File{"first": l.first, "later": l.later} {
		if got := inForce(t.Context(), l.creds(pki.OperatorName), own.cluster, []byte(textOf(own)), time.Time{}, l.dir, time.Minute); got.Retention != time.Hour {
			t.Errorf("with the %s file, a command goes by the retention %v", name, got.Retention)
		}
	}
}

func TestNoStoreIsRecoveredOnAFileThatMayBeOld(t *testing.T) {
	l := newAfterLoss(t)
	first, later := l.first.cluster, l.later.cluster
	for name, c := range map[string]struct {
		known, inForce *config.Cluster
		allowed        bool
	}{
		"all agree":                         {first, first, true},
		"a later file is in force":          {later, later, false},
		"only the operator has another one": {later, first, false},
	} {
		if err := checkRecovery(t.Context(), l.creds(pki.OperatorName), c.known, c.inForce, []string{"a1"}); (err == nil) != c.allowed {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAStoreThatRemembersOutweighsTheOperatorsFileInARecovery(t *testing.T) {
	t.Parallel()
	hosts, file := startHosts(t)
	running := hosts[0].live.Current()
	known, err := config.Parse([]byte(file+"retention: 1h\n"), filepath.Dir(hosts[0].path))
	must(t, err)
	creds, err := pki.Load(running.Credentials, pki.OperatorName)
	must(t, err)
	must(t, checkRecovery(t.Context(), creds, known, running, []string{"a1", "c1"}))
}

// missed has a1 remember a file between the first and the later one.
func (l afterLoss) missed(seen uint64) *File {
	middle := l.read(textOf(l.first)+"retention: 2h\n", 2)
	middle.Replaced = []string{l.first.Text}
	l.later.Replaced = []string{l.first.Text, middle.Text}
	l.a1.put(State{InUse: middle, Shared: true, Seen: seen})
	return middle
}

func TestAnEmptyStoreStartsAheadOfAStoreThatMissedTheLastFile(t *testing.T) {
	for _, newest := range []bool{false, true} {
		l := newAfterLoss(t)
		l.missed(l.later.Number)
		own := l.first
		if newest {
			own = l.later
		}
		if k := l.start(textOf(own)); k.state.InUse.Edition != l.later.Edition {
			t.Errorf("with file %d of its own, it starts on %+v", own.Number, k.state.InUse.Edition)
		}
	}
}

func TestAnEmptyStoreGoesOnFromTheFileOfAStoreThatMissedTheLast(t *testing.T) {
	l := newAfterLoss(t)
	middle := l.missed(0)
	k := l.start(textOf(l.first))
	if k.state.InUse.Edition != middle.Edition {
		t.Fatalf("it starts on %+v", k.state.InUse.Edition)
	}
	k.noteFollowed(l.later.Number)
	if k.recall(t.Context()); k.state.InUse.Edition != l.later.Edition {
		t.Fatalf("it follows %+v", k.state.InUse.Edition)
	}
}

func TestARefusedRecoveryNamesAStoreThatRemembersAnOldFile(t *testing.T) {
	l := newAfterLoss(t)
	middle := l.missed(l.later.Number)
	err := checkRecovery(t.Context(), l.creds(pki.OperatorName), l.later.cluster, middle.cluster, []string{"c1"})
	if err == nil || !strings.Contains(err.Error(), "a1 follows") {
		t.Fatalf("it says %v", err)
	}
}

func TestARebuiltStoreKeepsItsHostsVersionWhenAPeerRecallsTheFile(t *testing.T) {
	for name, edit := range map[string]*strings.Replacer{
		"its folder":       strings.NewReplacer("data: c}", "data: disk}"),
		"a peer's address": strings.NewReplacer("127.0.0.1:2'", "127.0.0.1:22'"),
	} {
		l := newAfterLoss(t)
		l.a1.put(State{InUse: l.later.numbered(0)})
		own := edit.Replace(textOf(l.later))
		k, peer := l.start(own), l.startAs("b1", textOf(l.later))
		peer.noteFollowed(l.later.Number)
		peer.recall(t.Context())
		l.a1.put(peer.state)
		k.ask(t.Context(), *l.first.cluster.Store("a1"))
		if textOf(k.state.InUse) != own || k.state.InUse.Number != l.later.Number {
			t.Errorf("%s: it follows %d, %s", name, k.state.InUse.Number, textOf(k.state.InUse))
		}
	}
}

func TestARebuildOnAnEarlierFileOutranksAPackagerThatMissedTheUndo(t *testing.T) {
	l := newAfterLoss(t)
	l.later.Given = time.Now().Add(-time.Hour)
	l.a1.put(State{InUse: l.first, Shared: true, Seen: l.later.Number})
	k := l.start(textOf(l.first))
	k.noteFollowed(l.later.Number)
	if k.recall(t.Context()); k.state.InUse.Text != l.first.Text {
		t.Errorf("the store follows %+v", k.state.InUse.Edition)
	}
	if inForce(t.Context(), l.creds(pki.OperatorName), l.first.cluster, []byte(textOf(l.first)), time.Now(), l.dir, time.Minute) != l.first.cluster {
		t.Error("a command goes by the packager's file")
	}
}

func TestARecoveredStoreStaysOnItsFile(t *testing.T) {
	l := newAfterLoss(t)
	l.p.put(State{InUse: l.first})
	k := l.start(textOf(l.first))
	k.state.Vouch(now)
	l.p.put(State{InUse: l.later, Shared: true})
	k.noteFollowed(l.later.Number)
	if k.recall(t.Context()); k.state.InUse.Text != l.first.Text {
		t.Fatalf("it follows %+v", k.state.InUse.Edition)
	}
	l.a1.put(k.state)
	if inForce(t.Context(), l.creds(pki.OperatorName), l.first.cluster, []byte(textOf(l.first)), time.Time{}, l.dir, time.Minute) != l.first.cluster {
		t.Error("a command goes by the packager's file")
	}
}

func TestAFileThatStoresHaveOnlyFromAPackagerConfirmsNothing(t *testing.T) {
	l := newAfterLoss(t)
	b, c := l.startAs("b1", textOf(l.first)).state, l.start(textOf(l.first)).state
	confirmed := func() bool {
		heard := Reports{"b1": b.Report(), "c1": c.Report()}
		b.Hear(heard)
		c.Hear(heard)
		return State{InUse: l.later}.Standing(Reports{"b1": b.Report(), "c1": c.Report()}, config.VoterSet{"a1", "b1", "c1"}).Confirmed
	}
	if confirmed() {
		t.Fatal("the packager hears its own word")
	}
	if b.Vouch(now); !confirmed() {
		t.Fatal("an operator's word does not count")
	}
}

func TestAThirdEmptyStoreJoinsTheOthersPastAPackagerThatMissedTheirFile(t *testing.T) {
	for name, c := range map[string]struct {
		added   string
		vouched bool
	}{
		"recovered on a later file": {"retention: 2h\n", true},
		"recovered on an undo":      {"", true},
		"rebuilt on a later file":   {"retention: 2h\n", false},
	} {
		l := newAfterLoss(t)
		theirs := l.read(textOf(l.first)+c.added, 1)
		l.a1.put(State{InUse: theirs, Shared: true, Fresh: true, Vouched: c.vouched, IsStore: true, OnDisk: theirs.Text, Seen: l.later.Number})
		k := l.start(textOf(l.first))
		if k.state.InUse.Text != theirs.Text {
			t.Errorf("%s: it starts on %+v", name, k.state.InUse.Edition)
			continue
		}
		k.noteFollowed(l.later.Number)
		if k.recall(t.Context()); k.state.InUse.Text != theirs.Text {
			t.Errorf("%s: it goes on to %+v", name, k.state.InUse.Edition)
		}
	}
}

func TestASurvivorThatRepeatsAPackagerDoesNotOutweighTheOperatorsFile(t *testing.T) {
	l := newAfterLoss(t)
	l.a1.put(State{InUse: l.later.recalled(l.first, Report{}), Shared: true})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	l.later.cluster.Store("c1").Address = listener.Addr().String()
	server := mtls.Server{Credentials: l.creds("c1"), Handler: l.a1.routes(), Log: slog.New(slog.DiscardHandler)}
	go func() { _ = server.Serve(t.Context(), listener) }()
	if checkRecovery(t.Context(), l.creds(pki.OperatorName), l.first.cluster, l.later.cluster, []string{"c1"}) == nil {
		t.Error("c1 is recovered on the packager's word alone")
	}
	must(t, checkRecovery(t.Context(), l.creds(pki.OperatorName), l.later.cluster, l.later.cluster, []string{"c1"}))
}

func TestRecoveredStoresKeepTheirFileAgainstAThirdThatStartedAlone(t *testing.T) {
	l := newAfterLoss(t)
	l.a1.put(State{InUse: l.first.numbered(0)}) // which tells a starting store no more than silence does
	third := l.start(textOf(l.first)).state
	theirs := l.read(textOf(l.first)+"retention: 2h\n", 1)
	recovered := recoveredOn(theirs, now)
	if from := recovered.Source(Reports{"a1": recovered.Report(), "b1": recovered.Report(), "c1": third.Report()}); from != "" {
		t.Errorf("they fetch the packager's old file from %s", from)
	}
}

func TestAStaleCopyIsNoWitnessForAPackagersPlanAtAStoreThatIsAlone(t *testing.T) {
	for _, atStart := range []bool{true, false} {
		l := newAfterLoss(t)
		l.a1.put(State{InUse: l.first.numbered(0)})
		tuned := l.read(textOf(l.first)+"# tuned\n", 2)
		tuned.Replaced = []string{l.first.Text}
		l.p.put(State{InUse: tuned, Shared: atStart})
		k := l.start(textOf(l.first))
		l.p.put(State{InUse: tuned, Shared: true})
		k.noteFollowed(tuned.Number)
		if k.recall(t.Context()); k.state.InUse.Text != tuned.Text || !k.state.InUse.Hearsay {
			t.Errorf("at its start %v: it reports %+v", atStart, k.state.Report())
		}
	}
}
