package edition

import (
	"encoding/json"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/test/openbug"
)

// recoveredOn returns a store that started empty on a file, as did one at another site, and has been recovered.
func recoveredOn(f *File, at time.Time) State {
	s := State{InUse: f.numbered(1), Shared: true, Fresh: true, IsStore: true, OnDisk: f.Text}
	s.Vouch(at)
	return s
}

// keeping returns a file whose archive has another retention.
func keeping(file, retention string) string {
	return strings.Replace(file, "{dir: n}", "{dir: n, retention: "+retention+"}", 1)
}

// after returns a file that has replaced others.
func (l afterLoss) after(text string, number uint64, replaced ...*File) *File {
	f := l.read(text, number)
	for _, other := range replaced {
		f.Replaced = append(f.Replaced, other.Text)
	}
	return f
}

// hears lets a store that a test has started ask a1, and then the packager.
func (l afterLoss) hears(k *keeper, seen uint64) {
	k.ask(l.t.Context(), *l.first.cluster.Store("a1"))
	k.noteFollowed(seen)
	k.recall(l.t.Context())
}

// missesUndo marks the cases in which a node's file lists the recovered one, and is the older all the same.
func missesUndo(t *testing.T, marked bool) testing.TB {
	if !marked {
		return t
	}
	return openbug.Expect(t, "forgetful-stores-take-wrong-file", "an undo")
}

func TestAThirdStoreThatStartedAloneConfirmsNoOldFile(t *testing.T) {
	for _, copied := range []string{"the first file", "the packager's", "its host's version of that"} {
		for _, since := range []string{"nothing", "an undo", "apply of the same file", "apply of another"} {
			l := newAfterLoss(t)
			old := l.after(keeping(textOf(l.first), "1h"), 5, l.first)
			l.p.put(State{InUse: old, Shared: true})
			l.a1.put(State{InUse: l.first.numbered(0)})
			third := l.start(map[string]string{
				"the first file": textOf(l.first), "the packager's": textOf(old),
				"its host's version of that": strings.Replace(textOf(old), "data: c}", "data: disk}", 1),
			}[copied])
			third.noteFollowed(old.Number)
			third.recall(t.Context())

			newest := l.read(keeping(textOf(l.first), "720h"), 1)
			if since == "an undo" {
				newest = l.first
			}
			recovered := recoveredOn(newest, now)
			if since == "apply of another" {
				newest = l.read(textOf(newest)+"# tuned\n", 2)
			}
			if strings.HasPrefix(since, "apply") {
				must(t, recovered.Accept(newest, now))
				recovered.Hear(Reports{"a1": recovered.Report(), "b1": recovered.Report()})
			}
			heard := Reports{"a1": recovered.Report(), "b1": recovered.Report(), "c1": third.state.Report()}
			if recovered.Hear(heard); recovered.Source(heard) != "" {
				recovered.Use(third.state.InUse, true)
			}
			heard["a1"] = recovered.Report()
			if (State{InUse: old}).Standing(heard, config.VoterSet{"a1", "b1", "c1"}).Confirmed {
				t.Errorf("with %s, after %s: the packager may delete by its old file", copied, since)
			}
			recovered.Seen = old.Number
			l.a1.put(recovered)
			check := missesUndo(t, since == "an undo" && third.state.InUse.Recalled)
			if l.hears(third, old.Number); third.state.InUse.Text != newest.Text {
				check.Errorf("with %s, after %s: the third store reports %+v", copied, since, third.state.Report())
			}
			if third.state.Pending != nil || third.state.Refusal != "" {
				t.Errorf("with %s, after %s: the third store reports %+v", copied, since, third.state.Report())
			}
		}
	}
}

func TestANodeThatMissedARecoveryGivesWayUnlessItsFileMayBeTheLater(t *testing.T) {
	n := start(t)
	long, short := keeping(text(60), "720h"), keeping(text(60), "1h")
	added := "- {name: more, ladder: l, external: true, start: 2029-01-01T00:00:00Z}\n"
	held := strings.Replace(short, "external: true", "external: true, holds: [{from: 2029-01-01T00:00:00Z}]", 1)
	for name, c := range map[string]struct {
		own, recovered   string
		listed, givesWay bool
	}{
		"it missed a longer retention":    {short, long, false, true},
		"it missed a new channel":         {short, short + added, false, true},
		"it missed an undo":               {short, long, true, true},
		"a stale copy keeps less":         {long, short, true, false},
		"an edited copy keeps less":       {long, short, false, false},
		"an edited copy lacks a hold":     {held, short, false, false},
		"an edited copy lacks a channel":  {short + added, short, false, false},
		"an edited copy has a retention":  {text(60), long, false, false},
		"a stale copy has an earlier end": {text(90), text(60), true, false},
	} {
		for _, isStore := range []bool{true, false} {
			s := State{InUse: n.read(c.own, 5), Shared: true, Own: true, IsStore: isStore}
			recovered := recoveredOn(n.read(c.recovered, 1), now)
			if c.listed {
				s.InUse.Replaced = []string{recovered.InUse.Text}
			}
			heard := Reports{"a1": recovered.Report(), "b1": recovered.Report()}
			if s.Hear(heard); s.mustWeigh(heard["a1"], heard) {
				s.weigh(recovered.InUse, heard["a1"].Era, heard)
			}
			if s.Hear(heard); (textOf(s.InUse) == c.recovered) != c.givesWay {
				missesUndo(t, c.listed && c.givesWay).Errorf("%s, store %v: it reports %+v", name, isStore, s.Report())
			}
			if s.Pending != nil || s.mustWeigh(heard["a1"], heard) {
				t.Errorf("%s, store %v: it reports %+v", name, isStore, s.Report())
			}
			switch {
			case c.givesWay:
			case isStore && recovered.Source(Reports{"c1": s.Report()}) == "":
				t.Errorf("%s: the recovered stores do not fetch the file of one that remembers", name)
			case !isStore && (s.Standing(heard).Confirmed || s.era() != firstEra):
				t.Errorf("%s: the packager's file counts", name)
			}
		}
	}
}

// The third store has the newest file on a packager's word, and the others were recovered on a stale copy.
func TestAPackagersFileStandsAgainstARecoveryOnACopyThatKeepsLess(t *testing.T) {
	l := newAfterLoss(t)
	stale := l.read(keeping(textOf(l.first), "1h"), 1)
	newest := l.after(keeping(textOf(l.first), "720h"), 5, stale)
	l.p.put(State{InUse: newest, Shared: true})
	l.a1.put(State{InUse: l.first.numbered(0)})
	third := l.start(textOf(newest))
	third.noteFollowed(newest.Number)
	third.recall(t.Context())
	recovered := recoveredOn(stale, now)
	recovered.Seen = newest.Number
	l.a1.put(recovered)
	if l.hears(third, newest.Number); recovered.Source(Reports{"c1": third.state.Report()}) == "" {
		t.Errorf("the stores stay on the stale copy; the third reports %+v", third.state.Report())
	}
}

func TestRecoveredStoresKeepTheirFileAgainstAStoreThatMissedALaterEnd(t *testing.T) {
	n := start(t)
	returned, recovered := State{InUse: n.read(text(60), 5), Shared: true, IsStore: true}, recoveredOn(n.read(text(90), 1), now)
	returned.weigh(recovered.InUse, recovered.Era, Reports{"a1": recovered.Report(), "b1": recovered.Report()})
	if recovered.Source(Reports{"c1": returned.Report()}) != "" {
		openbug.Expect(t, "forgetful-stores-take-wrong-file", "the store's old file").Errorf("they fetch the store's old file")
	}
}

func TestARecoveryDoesNotOutrankStoresThatStillAgree(t *testing.T) {
	n := start(t)
	n.give(text(90), "b1", "c1")
	n.settle(names...)
	*n.of["a1"] = recoveredOn(n.read(text(60)+"# edited\n", 1), now)
	n.settle(names...)
	n.expect(text(90), names...)
}

func TestAStoreThatWasRecoveredAloneFetchesFromOneThatRemembers(t *testing.T) {
	n := start(t)
	*n.of["a1"] = State{InUse: n.read(text(30), 0), Fresh: true, IsStore: true}
	n.of["a1"].Vouch(now)
	n.settle("a1", "b1")
	n.expect(text(60), "a1", "b1")
}

func TestEachRecoveryOutranksTheLastWhateverTheClock(t *testing.T) {
	n := start(t)
	first := recoveredOn(n.read(text(60), 1), now)
	first.InUse = first.InUse.numbered(9)
	if second := recoveredOn(n.read(text(90), 1), now.Add(time.Minute)); second.Source(Reports{"c1": first.Report()}) != "" {
		t.Error("a second recovery goes back to the file of the first")
	}
	if late := recoveredOn(n.read(text(90), 1), time.Time{}); late.Source(Reports{"c1": State{InUse: first.InUse, Shared: true}.Report()}) != "" {
		t.Error("a clock that is behind begins no era")
	}
}

func TestAnOlderBuildsFileIsFetchedByItsNumber(t *testing.T) {
	n := start(t)
	recovered, older := recoveredOn(n.read(text(60), 1), now), State{InUse: n.read(text(90), 2), Shared: true}.Report()
	older.Era = 0
	if recovered.Source(Reports{"c1": older}) == "" {
		t.Error("a change that only older builds have is never fetched")
	}
}

func TestAnEraOutlastsARestart(t *testing.T) {
	recovered := recoveredOn(start(t).read(text(60), 1), now)
	kept, err := json.Marshal(recovered)
	must(t, err)
	var s State
	if must(t, json.Unmarshal(kept, &s)); s.era() == firstEra {
		t.Error("the store is back in the first era")
	}
}

// Stores that come back from backups, or whose clocks are behind at a second recovery, lack an era that a packager has.
func TestAPackagerOfAnEraThatTheStoresHaveLostStillFollowsThem(t *testing.T) {
	n := start(t)
	n.of["p"].Era = Era(now.Unix())
	n.give(text(90), "a1", "b1")
	for _, store := range []string{"a1", "b1"} {
		n.of[store].SeenEra = n.of["p"].Era
	}
	n.settle(names...)
	n.expect(text(90), names...)
}

func TestAStoreHearsOfTheEraOfANodeThatAsksIt(t *testing.T) {
	l := newAfterLoss(t)
	asked, asker := l.startAs("b1", textOf(l.first)), l.start(textOf(l.first))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	asked.followers = map[string]lately[string]{}
	server := mtls.Server{Credentials: l.creds("b1"), Handler: asked.routes(), Log: slog.New(slog.DiscardHandler)}
	go func() { _ = server.Serve(t.Context(), listener) }()
	asker.state.Era = 7
	asker.ask(t.Context(), config.Store{Name: "b1", Address: listener.Addr().String()})
	if s, _ := asked.current(); s.SeenEra != 7 || s.era() != firstEra {
		t.Errorf("it has seen era %d, and by itself is in %d", s.SeenEra, s.era())
	}
}
