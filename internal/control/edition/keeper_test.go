package edition

import (
	"context"
	"fmt"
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

// host is a store's keeper and server, with a cluster file of its own.
type host struct {
	t          *testing.T
	name, path string
	listener   net.Listener
	live       *config.Live
	stop       func()
	restored   bool
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startHosts returns three running hosts, and their file.
func startHosts(t *testing.T) (hosts []*host, file string) {
	dir := t.TempDir()
	file = strings.Replace(text(60), "2029-", "2020-", 1)
	for i, name := range names[:3] {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		file = strings.Replace(file, fmt.Sprintf("'127.0.0.1:%d'", i+1), "'"+listener.Addr().String()+"'", 1)
		hosts = append(hosts, &host{t: t, name: name, path: filepath.Join(dir, name+".yaml"), listener: listener})
	}
	cluster, err := config.Parse([]byte(file), dir)
	must(t, err)
	must(t, pki.Issue(cluster.Credentials, cluster))
	for _, h := range hosts {
		h.write(file)
		h.start()
	}
	for _, h := range hosts {
		h.await("confirmed", func() bool { return h.live.Confirmed() && h.live.Standing().Number == 1 })
	}
	return hosts, file
}

func (h *host) write(file string) { must(h.t, os.WriteFile(h.path, []byte(file), 0o600)) }

func (h *host) start() {
	ctx, cancel := context.WithCancel(h.t.Context())
	log := slog.New(slog.DiscardHandler)
	k, err := keep(ctx, Node{h.path, "store", h.name, h.restored}, nil, log)
	must(h.t, err)
	live := k.live
	creds, err := pki.Load(live.Current().Credentials, h.name)
	must(h.t, err)
	done := make(chan struct{})
	go func() {
		_ = mtls.Server{Credentials: creds, Handler: live.Service, Log: log}.Serve(ctx, lent{h.listener.(*net.TCPListener)})
		close(done)
	}()
	h.live, h.stop = live, func() {
		cancel()
		<-done
		k.changing.Lock() // a process that has ended writes nothing more
		k.keptAt = ""
		k.changing.Unlock()
		_ = h.listener.(*net.TCPListener).SetDeadline(time.Time{})
	}
	h.t.Cleanup(func() { h.stop(); _ = h.listener.Close() })
}

// lent is a listener whose port stays the test's while its server is stopped.
type lent struct{ *net.TCPListener }

func (l lent) Close() error { return l.SetDeadline(time.Unix(1, 0)) }

func (h *host) await(what string, is func() bool) {
	h.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !is(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			h.t.Fatalf("%s is not %s: %+v, %v", h.name, what, h.live.Standing(), h.live.Refusal())
		}
	}
}

func (h *host) refuses(cause string) bool {
	err := h.live.Refusal()
	return err != nil && strings.Contains(err.Error(), cause)
}

func TestAWrongFileChangesNothingEvenAfterARestart(t *testing.T) {
	t.Parallel()
	hosts, file := startHosts(t)
	h := hosts[0]
	h.write(file + "colour: red\n")
	h.await("refusing", func() bool { return h.refuses("colour: unknown key") })
	must(t, os.Remove(h.path))
	h.await("refusing", func() bool { return h.refuses("no such file") })
	h.write(strings.Replace(file, "rate: 25,", "rate: 50, ", 1))
	h.await("refusing", func() bool { return h.refuses("timeline") })

	h.stop()
	h.start()
	if rate := h.live.Current().Channels[0].Tracks[0].Grid.Rate; rate.Num != 25 || !h.refuses("timeline") {
		t.Fatalf("after a restart the rate is %v, and the refusal %v", rate, h.live.Refusal())
	}
	h.write(file)
	h.await("content", func() bool { return h.live.Refusal() == nil })
}

func TestAMissedFileIsFetchedAndKept(t *testing.T) {
	t.Parallel()
	hosts, file := startHosts(t)
	late := hosts[2]
	late.stop()
	for _, h := range hosts[:2] {
		h.write(file + "retention: 1h\n")
	}
	hosts[0].await("changed", func() bool { return hosts[0].live.Current().Retention == time.Hour })
	late.start()
	late.await("changed", func() bool { return late.live.Current().Retention == time.Hour && late.live.Confirmed() })

	for _, h := range hosts {
		h.stop()
	}
	if late.start(); late.live.Current().Retention != time.Hour || late.live.Confirmed() {
		t.Fatalf("alone after a restart, it has the retention %s and %+v", late.live.Current().Retention, late.live.Standing())
	}
}

func TestCommandsDropACopyThatWasReplacedAndKeepAHostsOwn(t *testing.T) {
	t.Parallel()
	hosts, file := startHosts(t)
	archiveIn := func(dir string) string { return strings.Replace(file, "{dir: n}", "{dir: "+dir+"}", 1) }
	for _, h := range hosts {
		h.write(archiveIn("moved"))
	}
	for _, h := range hosts {
		h.await("changed", func() bool {
			r := h.report()
			return r.Shared && r.Replaced > 0
		})
	}
	dir := filepath.Dir(hosts[0].path)
	creds, err := pki.Load(hosts[0].live.Current().Credentials, pki.OperatorName)
	must(t, err)
	for text, want := range map[string]string{file: "moved", archiveIn("mounted-here"): "mounted-here"} {
		known, err := config.Parse([]byte(text), dir)
		must(t, err)
		got := inForce(t.Context(), creds, known, []byte(text), time.Time{}, dir, time.Minute).Regions[0].Archive.Dir
		if filepath.Base(got) != want {
			t.Errorf("it takes the archive to be in %s, and not in %s", got, want)
		}
	}
}

func TestAStoreWhoseFolderWasMovedFindsItByTheFileInForce(t *testing.T) {
	t.Parallel()
	hosts, file := startHosts(t)
	moved := hosts[2]
	for _, h := range hosts[:2] {
		h.write(strings.Replace(file, "data: c}", "data: big}", 1))
	}
	data := func() string { return moved.live.Current().Store(moved.name).Data }
	from := data()
	to := filepath.Join(filepath.Dir(from), "big")
	moved.await("changed", func() bool { return data() == to })
	for _, h := range hosts[:2] {
		h.await("sharing it", func() bool { return h.report().Shared && h.report().InUse.Number > 1 })
	}
	moved.stop()
	must(t, os.Rename(from, to))
	if moved.start(); data() != to {
		t.Fatalf("it starts in %s", data())
	}
	for _, h := range hosts {
		h.stop()
	}
	if moved.start(); data() != to {
		t.Fatalf("with no store in reach, it starts in %s", data())
	}
}

func (h *host) client(as string) Client {
	creds, err := pki.Load(h.live.Current().Credentials, as)
	must(h.t, err)
	return NewClient(creds, h.name, h.listener.Addr().String())
}

func (h *host) report() Report {
	report, err := h.client(pki.OperatorName).Report(h.t.Context())
	must(h.t, err)
	return report
}

func TestAStoreHearsUnderWhichNumberItsFollowersHaveTheirFile(t *testing.T) {
	t.Parallel()
	hosts, _ := startHosts(t)
	_, err := hosts[0].client("p").report(t.Context(), "", 7, 0)
	if must(t, err); hosts[0].report().Seen != 7 {
		t.Fatalf("its report is %+v", hosts[0].report())
	}
}

func TestAnOldFileThatComesBackUnchangedUndoesNothing(t *testing.T) {
	f, err := Read([]byte(text(90)), "/", 2)
	must(t, err)
	old := []byte(text(60))
	k := &keeper{live: config.Fixed(f.cluster), log: slog.New(slog.DiscardHandler), state: State{InUse: f, OnDisk: digest(old)}}
	if k.judgeOwnFile(config.Edit{Err: os.ErrPermission, Since: now}); k.live.Refusal() == nil {
		t.Fatal("it does not say that its file cannot be read")
	}
	if k.judgeOwnFile(config.Edit{Content: old, Since: now}); k.live.Refusal() != nil || k.state.Pending != nil {
		t.Fatalf("the refusal is %v, and pending is %v", k.live.Refusal(), k.state.Pending)
	}
}

func TestAStoreRefusesAFileThatDropsWhatOnlyStoresHold(t *testing.T) {
	whole := text(60) + "- {name: over, ladder: l, external: true, start: 2029-01-01T00:00:00Z, end: 2029-01-02T00:00:00Z}\n"
	f, err := Read([]byte(whole), "/", 2)
	must(t, err)
	k := &keeper{live: config.Fixed(f.cluster), log: slog.New(slog.DiscardHandler), state: State{InUse: f}}
	over := f.cluster.Channel("over")
	k.live.SetHolder(func() []config.Holding {
		return []config.Holding{{Channel: "over", Archived: over.End - 1, Decided: over.End}}
	})
	if k.judgeOwnFile(config.Edit{Content: []byte(text(60)), Since: now}); k.live.Refusal() == nil || k.state.Pending != nil {
		t.Fatalf("the refusal is %v, and pending is %v", k.live.Refusal(), k.state.Pending)
	}
}

func TestRestoredStoresTakeAFileFromAfterTheirBackup(t *testing.T) {
	t.Parallel()
	hosts, file := startHosts(t)
	for _, h := range hosts {
		h.stop()
	}
	for _, h := range hosts {
		h.write(file + "- {name: added, ladder: l, external: true, start: 2021-01-01T00:00:00Z}\n")
		h.restored = true
		if h.start(); h.live.Current().Channel("added") == nil || h.live.Refusal() != nil {
			t.Fatalf("%s lacks the channel; its refusal is %v", h.name, h.live.Refusal())
		}
	}
}

// The own file of p names stores that have all been replaced.
func TestANodeWhoseStoresAreAllGoneFetchesTheFileFromAPackager(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	dir := t.TempDir()
	stale := strings.NewReplacer("packagers: [", fmt.Sprintf("packagers: [{name: q, address: '%s', viewers: '127.0.0.1:6', data: q}, ", listener.Addr())).Replace(text(60))
	old, err := Read([]byte(stale), dir, 0)
	must(t, err)
	newest, err := Read([]byte(strings.ReplaceAll(stale, "1, address", "2, address")), dir, 5)
	must(t, err)
	must(t, pki.Issue(old.cluster.Credentials, old.cluster))
	packager := func(name string, s State) *keeper {
		creds, err := pki.Load(old.cluster.Credentials, name)
		must(t, err)
		return &keeper{role: "packager", name: name, path: filepath.Join(dir, "cluster.yaml"), creds: creds, live: config.Fixed(s.InUse.cluster), log: slog.New(slog.DiscardHandler), state: s, asking: map[string]bool{},
			askedAt: map[string]time.Time{}, answered: make(chan struct{})}
	}
	p, q := packager("p", State{InUse: old}), packager("q", State{InUse: newest, Shared: true})
	go func() {
		_ = mtls.Server{Credentials: q.creds, Handler: q.routes(), Log: q.log}.Serve(t.Context(), listener)
	}()
	go p.follow(t.Context())
	(&host{t: t, name: "p", live: p.live}).await("on the newest file", func() bool { return p.live.Current().Store("a2") != nil })
}

func TestAHostWithItsOwnFoldersTakesALateFileOnceItsPlanIsInForce(t *testing.T) {
	own := func(minutes int, host string) []byte {
		return []byte(strings.Replace(text(minutes), "data: p}", "data: p-at-"+host+"}", 1))
	}
	read := func(minutes int, host string, number uint64) *File {
		f, err := Read(own(minutes, host), "/", number)
		must(t, err)
		return f
	}
	before := read(60, "a", 1)
	k := &keeper{
		role: "store", name: "a1", path: "/cluster.yaml", live: config.Fixed(before.cluster), log: slog.New(slog.DiscardHandler),
		state: State{InUse: before, IsStore: true}, heard: map[string]lately[Report]{},
	}
	hear := func(b State) {
		k.heard["b1"] = lately[Report]{b.Report(), time.Now().Add(time.Hour)}
		k.reconsider(nil)
	}
	k.judgeOwnFile(config.Edit{Content: own(90, "a"), Since: now.Add(time.Hour)})
	if hear(State{InUse: read(60, "b", 1), Pending: read(90, "b", 2)}); k.live.Refusal() == nil || k.state.InUse != before {
		t.Fatal("it takes a late file that is not in force")
	}
	if hear(State{InUse: read(90, "b", 2)}); k.live.Refusal() != nil || textOf(k.state.InUse) != string(own(90, "a")) {
		t.Fatalf("its refusal is %v, and it follows %s", k.live.Refusal(), textOf(k.state.InUse))
	}
}

func TestAFileIsReconfirmedOnlyByStoresThatAreAskedAgain(t *testing.T) {
	t.Parallel()
	hosts, _ := startHosts(t)
	h := hosts[0]
	reconfirmed := func() bool { return h.live.Reconfirm(t.Context(), h.live.Current()) }
	hosts[2].stop()
	h.await("reconfirmed by two", reconfirmed)
	if other := *h.live.Current(); h.live.Reconfirm(t.Context(), &other) {
		t.Error("a file that the node does not follow is reconfirmed")
	}
	if hosts[1].stop(); reconfirmed() {
		t.Error("the last word of stores that are out of reach reconfirms the file")
	}
}
