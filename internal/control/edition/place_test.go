package edition

import (
	"context"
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

// emptyStore is c1 with nothing kept. Its peer a1 serves a file in force, and never changes.
type emptyStore struct {
	t         *testing.T
	dir, file string
	running   *File
}

func newEmptyStore(t *testing.T, removed ...config.Removal) emptyStore {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	e := emptyStore{t: t, dir: t.TempDir(), file: strings.Replace(text(60), "127.0.0.1:1'", listener.Addr().String()+"'", 1)}
	e.running, err = Read([]byte(e.file), e.dir, 4)
	must(t, err)
	e.running.Given, e.running.Removed = time.Now().Add(-time.Hour), removed
	must(t, pki.Issue(e.running.cluster.Credentials, e.running.cluster))
	creds, err := pki.Load(e.running.cluster.Credentials, "a1")
	must(t, err)
	peer := &keeper{state: State{InUse: e.running, Shared: true}, followers: map[string]lately[string]{}}
	go func() {
		_ = mtls.Server{Credentials: creds, Handler: peer.routes(), Log: slog.New(slog.DiscardHandler)}.Serve(t.Context(), listener)
	}()
	return e
}

// start opens the store on its own file, and has it ask its peer once.
func (e emptyStore) start(own string) (*keeper, error) {
	k := &keeper{role: "store", name: "c1", path: filepath.Join(e.dir, "own.yaml"), log: slog.New(slog.DiscardHandler), heard: map[string]lately[Report]{}}
	must(e.t, os.WriteFile(k.path, []byte(own), 0o600))
	ctx, cancel := context.WithCancel(e.t.Context())
	defer cancel()
	err := k.open(ctx, false)
	if err == nil {
		k.ask(ctx, *e.running.cluster.Store("a1"))
	}
	return k, err
}

func TestAnEmptyStoreKeepsTheAddressAndFolderOfItsOwnFile(t *testing.T) {
	for name, edit := range map[string]*strings.Replacer{
		"a spare":          strings.NewReplacer("127.0.0.1:3'", "127.0.0.1:33'"),
		"a host's own one": strings.NewReplacer("data: c}", "data: disk}"),
	} {
		e := newEmptyStore(t)
		own, err := Read([]byte(edit.Replace(e.file)), e.dir, 0)
		must(t, err)
		for start := range 2 {
			k, err := e.start(edit.Replace(e.file))
			if must(t, err); *k.live.Current().Store("c1") != *own.cluster.Store("c1") {
				t.Errorf("%s: after start %d it is %+v", name, start, k.live.Current().Store("c1"))
			}
		}
	}
}

func TestASpareWithAnotherPlanWaitsForItsFileToBeApplied(t *testing.T) {
	e := newEmptyStore(t)
	k, err := e.start(strings.Replace(e.file, "127.0.0.1:3'", "127.0.0.1:33'", 1) + "retention: 1h\n")
	if _, kept := k.load(); err == nil || !strings.Contains(err.Error(), "apply it first") || kept {
		t.Fatalf("its start gives %v, and it has kept a file: %t", err, kept)
	}
}

func TestAnEmptyStoreOnTheNewestFileLearnsTheRemovedChannels(t *testing.T) {
	e := newEmptyStore(t, config.Removal{Name: "match", End: 100})
	k, err := e.start(e.file)
	must(t, err)
	if _, kept := k.load(); !kept || len(k.state.InUse.Removed) != 1 {
		t.Fatalf("it has kept the removals %v", k.state.InUse.Removed)
	}
}

// replace has the peer's file in force come after one with the given text.
func (e emptyStore) replace(earlier string) {
	e.running.Replaced = append(e.running.Replaced, digest([]byte(earlier)))
}

// The stale file has just been copied to the host, so it looks like the later one.
func TestAnEmptyStoreDropsAFileThatTheClusterHasReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		was, is, folder string
		keeps           bool
	}{
		"no folder is there":        {was: "data: old}", is: "data: c}"},
		"the old folder is empty":   {was: "data: old}", is: "data: c}", folder: "old"},
		"it has run in the old one": {was: "data: old}", is: "data: c}", folder: "old/media", keeps: true},
	} {
		e := newEmptyStore(t)
		stale := strings.Replace(e.file, c.is, c.was, 1)
		e.replace(stale)
		must(t, os.MkdirAll(filepath.Join(e.dir, c.folder), 0o700))
		for start := range 2 {
			k, err := e.start(stale)
			if must(t, err); (k.state.InUse.Text != e.running.Text) != c.keeps {
				t.Errorf("%s: after start %d it is %+v", name, start, k.live.Current().Store("c1"))
			}
		}
	}
}

func TestAHostsOwnFolderStandsThoughItsFileIsTheOlder(t *testing.T) {
	e := newEmptyStore(t)
	e.running.Given = time.Now().Add(time.Hour)
	e.replace(text(30))
	k, err := e.start(strings.Replace(e.file, "data: c}", "data: disk}", 1))
	if must(t, err); filepath.Base(k.live.Current().Store("c1").Data) != "disk" {
		t.Fatalf("it is %+v", k.live.Current().Store("c1"))
	}
}

func TestAStoreRemembersTheFilesThatWereReplaced(t *testing.T) {
	e := newEmptyStore(t)
	e.replace(text(30))
	k, err := e.start(e.file)
	must(t, err)
	k.judgeOwnFile(config.Edit{Content: []byte(strings.Replace(e.file, "data: p}", "data: q}", 1)), Since: time.Now()})
	k.load()
	for _, earlier := range []string{text(30), e.file} {
		if f, err := Read([]byte(earlier), e.dir, 0); err != nil || !k.state.InUse.Replaces(f) {
			t.Errorf("it has kept %v, which lacks %s", k.state.InUse.Replaced, digest([]byte(earlier)))
		}
	}
}

func TestAHostThatIsPutBackOnItsOwnEarlierFileKeepsItsFolder(t *testing.T) {
	e := newEmptyStore(t)
	own := strings.Replace(e.file, "data: c}", "data: disk}", 1)
	k, err := e.start(own)
	must(t, err)
	for _, file := range []string{strings.Replace(own, "data: p}", "data: q}", 1), own} {
		k.judgeOwnFile(config.Edit{Content: []byte(file), Since: time.Now()})
	}
	e.running.Replaced = k.state.InUse.Replaced // as its peers fetch them
	must(t, os.RemoveAll(filepath.Join(e.dir, "disk")))
	k, err = e.start(own)
	if must(t, err); filepath.Base(k.live.Current().Store("c1").Data) != "disk" {
		t.Fatalf("on a new disk it is %+v", k.live.Current().Store("c1"))
	}
}

func TestAnEmptyStoreKeepsItsOwnAddressForAPeerUnlessItMayBeOutOfDate(t *testing.T) {
	for name, c := range map[string]struct {
		samePlan bool
		previous time.Duration // when the file before the one in force was given
		keeps    bool
	}{
		"the last change was of plan":             {previous: -time.Hour, keeps: true},
		"the last change was of addresses":        {previous: -time.Hour, samePlan: true},
		"its file is from an earlier run of plan": {previous: time.Hour},
	} {
		e := newEmptyStore(t)
		before := e.file + "retention: 1h\n"
		if c.samePlan {
			before = strings.Replace(e.file, "127.0.0.1:2'", "127.0.0.1:12'", 1)
		}
		previous, err := Read([]byte(before), e.dir, 3)
		must(t, err)
		s := State{InUse: previous.givenAt(time.Now().Add(c.previous)), Shared: true}
		must(t, s.Accept(e.running, now))
		*e.running = *s.newest()
		own := strings.Replace(e.file, "127.0.0.1:2'", "127.0.0.1:22'", 1)
		for start := range 2 {
			k, err := e.start(own)
			if must(t, err); (textOf(k.state.InUse) == own) != c.keeps {
				t.Errorf("%s: after start %d it dials %s", name, start, k.live.Current().Store("b1").Address)
			}
		}
	}
}
