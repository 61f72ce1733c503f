package sim

import (
	"fmt"
	"slices"
	"time"

	"lockstep/internal/archive/ownership"
	"lockstep/internal/control/edition"
)

// daysOfFiles names a story in which cluster files and retentions change over many days. Every other story
// hands its files straight to the nodes. This one has no media, and runs the production code that decides
// which file is in force and how much may be deleted.
const daysOfFiles = "days of cluster files"

const (
	filesEvery     = 50 // seeds
	day            = 24 * time.Hour
	firstRetention = 30 * day
	fileStores     = 3 // the first hosts; the rest are the packagers of one region
)

// files is that story's world.
type files struct {
	*world
	hosts    []*fileHost
	cut      map[[2]*fileHost]int // faults that keep the first from hearing the second
	skipped  time.Duration        // time in which nothing ran
	recorded ownership.Retention  // by the region's archive
	fileJudge
}

// fileHost does for a node's edition.State what the keeper does.
type fileHost struct {
	*files
	name     string
	state    edition.State
	heard    edition.Reports
	heardAt  map[string]time.Duration
	reported edition.Report // as last traced
	followed *writtenFile   // as last judged
	down     int
	clock    time.Duration       // its error
	known    ownership.Retention // as a packager last read it; zero keeps everything

	dueAsRead map[time.Duration]time.Time // the judge's dueFrom at that time
}

func (w *world) playDaysOfFiles() {
	w.mark(daysOfFiles)
	w.began = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	f := &files{world: w, cut: map[[2]*fileHost]int{}, recorded: ownership.Retention{InForce: firstRetention}}
	f.dueFrom = map[time.Duration]time.Time{firstRetention: w.began}
	first := f.write(firstRetention)
	for i, name := range []string{"a1", "b1", "c1", "p", "q"} {
		h := &fileHost{files: f, name: name, followed: first, state: edition.State{InUse: first.read(0), IsStore: i < fileStores}}
		f.hosts, first.takers = append(f.hosts, h), append(first.takers, h)
		h.forget()
		h.often(edition.AskEvery, h.ask)
		if !h.isStore() {
			h.often(3*time.Second, h.keepRetention)
			h.often(time.Second, h.expire)
		}
	}
	f.runFor(5 * time.Second)
	for range 40 {
		pick(f.dice, f.change, f.change, f.trouble, f.trouble, f.trouble, f.skip, f.confirm)()
		f.runFor(f.dice.skewed(0, 20*time.Second))
	}
	f.runFor(longestTrouble + 2*edition.ReportLasts)
	f.checkLastWordStands()
	f.checkSettled()
}

func (f *files) time() time.Time { return f.began.Add(f.now + f.skipped) }

// change gives a new file to some hosts, by hand or as `lockstep apply` does.
func (f *files) change() {
	next, byHand := f.write(pick(f.dice, time.Minute, day, firstRetention, firstRetention, 0)), f.dice.chance(0.5)
	reached := slices.DeleteFunc(slices.Clone(f.hosts), func(h *fileHost) bool { return h.down > 0 || f.dice.chance(0.25) })
	var number uint64
	for _, h := range storesAmong(reached) {
		number = max(number, h.state.Report().Accepted.Number)
	}
	if !byHand && len(storesAmong(reached)) < 2 {
		return
	}
	for _, h := range reached {
		file := next.read(number + 1)
		if byHand {
			file = next.read(h.state.NextNumber(h.recent()))
		}
		err := h.state.Accept(file, f.time())
		if f.tracef("%s is given %v as number %d: %v", h.name, next, file.Number, err); err == nil {
			next.takers = append(next.takers, h)
		}
		h.reconsider()
	}
}

const longestTrouble = time.Minute

// trouble stops a host, cuts it off from some others, or sets its clock wrong.
func (f *files) trouble() {
	var undo func()
	h := pick(f.dice, f.hosts...)
	switch kind := f.dice.IntN(5); {
	case kind == 0:
		h.forget()
		undo = add(&h.down, 1)
	case kind == 1 && !h.isStore():
		undo = add(&h.clock, pick(f.dice, -3*day, 3*day))
	case kind == 2: // it alone can learn that a file is in force, and nobody hears that
		undo = each(f.hosts, func(other *fileHost) func() {
			if !other.isStore() || other == h {
				return f.deafen(other, h)
			}
			return each(f.hosts, func(third *fileHost) func() { return f.deafen(other, third) })
		})
	default:
		others := slices.DeleteFunc(slices.Clone(f.hosts), func(*fileHost) bool { return f.dice.chance(0.3) })
		undo = each(others, func(other *fileHost) func() { return together(f.deafen(h, other), f.deafen(other, h)) })
	}
	f.after(f.dice.between(0, longestTrouble), undo)
}

func (f *files) deafen(h, to *fileHost) (undo func()) {
	f.cut[[2]*fileHost{h, to}]++
	return func() { f.cut[[2]*fileHost{h, to}]-- }
}

func (f *files) skip() { f.skipBy(pick(f.dice, time.Hour, 13*time.Hour, day-time.Minute, 2*day)) }

func (f *files) skipBy(d time.Duration) {
	f.tracef("%v pass", d)
	f.skipped += d
}

// confirm is `lockstep archive confirm --retention`.
func (f *files) confirm() {
	if f.dice.chance(0.3) {
		f.recorded = ownership.Retention{InForce: f.inForce().retention}
		f.noteConfirmed(f.recorded.InForce)
	}
}

func storesAmong(hosts []*fileHost) []*fileHost {
	return slices.DeleteFunc(slices.Clone(hosts), func(h *fileHost) bool { return !h.isStore() })
}

func (h *fileHost) isStore() bool { return h.state.IsStore }

func (h *fileHost) often(period time.Duration, work func()) {
	h.after(h.dice.between(period/2, period), func() {
		if h.often(period, work); h.down == 0 {
			work()
		}
	})
}

// forget loses what a restart loses.
func (h *fileHost) forget() {
	h.heard, h.heardAt, h.known = edition.Reports{}, map[string]time.Duration{}, ownership.Retention{}
}

func (h *fileHost) recent() edition.Reports {
	recent := edition.Reports{}
	for name, report := range h.heard {
		if h.now+h.skipped-h.heardAt[name] <= edition.ReportLasts {
			recent[name] = report
		}
	}
	if h.isStore() {
		recent[h.name] = h.state.Report()
	}
	return recent
}

func (h *fileHost) reaches(store *fileHost) bool {
	return store.down+h.cut[[2]*fileHost{h, store}] == 0
}

func (h *fileHost) ask() {
	for _, store := range h.hosts[:fileStores] {
		if store == h || !h.reaches(store) {
			continue
		}
		h.heard[store.name], h.heardAt[store.name] = store.state.Report(), h.now+h.skipped
		h.reconsider()
		if h.state.Source(h.recent()) == store.name && h.dice.chance(0.7) { // a fetch may fail
			h.mark("a missed file is fetched")
			h.state.Use(store.state.InUse, true)
			h.reconsider()
		}
	}
}

func (h *fileHost) reconsider() {
	h.state.Hear(h.recent())
	if report := h.state.Report(); report.InUse != h.reported.InUse || report.Accepted != h.reported.Accepted {
		h.tracef("%s follows %v as number %d, and has accepted number %d", h.name, h.follows(), report.InUse.Number, report.Accepted.Number)
		h.reported, h.digest = report, h.digest*31+uint64(h.now)
	}
	h.checkFollowed()
}

func (h *fileHost) outlook() ownership.Outlook {
	c := h.state.InUse.Cluster()
	return ownership.Outlook{
		Wanted: c.Regions[0].Archive.Retention, Confirmed: h.confirms(h.recent()),
		Host: h.time().Add(h.clock), Newest: h.time(),
	}
}

func (h *fileHost) keepRetention() {
	o := h.outlook()
	h.recorded = h.recorded.Next(o)
	h.known = h.recorded
	h.noteRecorded(o)
}

// reconfirmed asks the stores again, as a packager does before each span that it deletes.
func (h *fileHost) reconfirmed() bool {
	fresh := edition.Reports{}
	for _, store := range h.hosts[:fileStores] {
		if h.reaches(store) {
			fresh[store.name] = store.state.Report()
		}
	}
	return h.confirms(fresh)
}

func (h *fileHost) confirms(heard edition.Reports) bool {
	c := h.state.InUse.Cluster()
	return h.state.Standing(heard, c.VoterSets(c.Channels, h.time())...).Confirmed
}

func (h *fileHost) expire() {
	o := h.outlook()
	o.Confirmed = o.Confirmed && h.reconfirmed()
	if keeps := h.known.Keeps(o); keeps != 0 {
		h.checkDeletion(h.time().Sub(o.Present()) + keeps)
	}
}

// writtenFile is one that the operator has written. No two have the same text.
type writtenFile struct {
	serial    int
	retention time.Duration
	text      []byte
	takers    []*fileHost // those that were given it, and did not refuse
}

func (f *files) write(retention time.Duration) *writtenFile {
	kept := ""
	if retention != 0 {
		kept = ", retention: " + retention.String()
	}
	file := &writtenFile{serial: len(f.written), retention: retention, text: fmt.Appendf(nil, `# %d
retention: 40s
archive_span: 5
sites:
- {name: a, stores: [{name: a1, address: 'a:1', data: a}]}
- {name: b, stores: [{name: b1, address: 'b:1', data: b}]}
- {name: c, stores: [{name: c1, address: 'c:1', data: c}]}
regions:
- name: north
  archive: {dir: n%s}
  packagers: [{name: p, address: 'p:1', viewers: 'p:2', data: p}, {name: q, address: 'q:1', viewers: 'q:2', data: q}]
ladders: {l: [{name: v, kind: video, rate: 25, bitrate: 1M, width: 64, height: 64}]}
channels: [{name: news, ladder: l, external: true, start: 2029-01-01T00:00:00Z}]
`, len(f.written), kept)}
	f.written = append(f.written, file)
	return file
}

func (file *writtenFile) read(number uint64) *edition.File {
	return must(edition.Read(file.text, "/", number))
}

func (file *writtenFile) String() string {
	return fmt.Sprintf("file %d, which keeps %v", file.serial, file.retention)
}
