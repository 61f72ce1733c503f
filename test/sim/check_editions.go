package sim

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"lockstep/internal/archive/ownership"
)

// fileJudge is the truth about which file is in force, and about how long a retention has been asked for.
type fileJudge struct {
	written  []*writtenFile
	reigning *writtenFile // the latest that two stores were given and one follows
	// dueFrom is when each retention may first delete: a day after it came into force, or at an operator's
	// word. It is dropped when the archive is told to keep more.
	dueFrom map[time.Duration]time.Time
}

func (j *fileJudge) inForce() *writtenFile { return cmp.Or(j.reigning, j.written[0]) }

func (h *fileHost) follows() *writtenFile {
	text := must(h.state.InUse.Content.Text())
	return h.written[slices.IndexFunc(h.written, func(f *writtenFile) bool { return bytes.Equal(f.text, text) })]
}

// backed reports whether two stores have taken files with a retention, from some serial on. These files
// differ in nothing else that nodes must agree on.
func (j *fileJudge) backed(retention time.Duration, from int) bool {
	takers := map[*fileHost]bool{}
	for _, file := range j.written[from:] {
		for _, h := range storesAmong(file.takers) {
			takers[h] = takers[h] || file.retention == retention
		}
	}
	maps.DeleteFunc(takers, func(_ *fileHost, took bool) bool { return !took })
	return len(takers) >= 2
}

// undoneBelow returns the serial below which taking a file is no vote for this one, since two stores took another plan after.
func (j *fileJudge) undoneBelow(file *writtenFile) int {
	for _, earlier := range slices.Backward(j.written[j.inForce().serial+1 : file.serial]) {
		if earlier.retention != file.retention && len(storesAmong(earlier.takers)) >= 2 {
			return earlier.serial + 1
		}
	}
	return j.inForce().serial + 1
}

// checkFollowed demands that a node follows no plan that only one site has been given.
func (h *fileHost) checkFollowed() {
	file, last := h.follows(), h.inForce()
	// One store that never left a plan does not show that the cluster has gone back to it; two that know of each other do.
	turned := file.retention != h.followed.retention || slices.ContainsFunc(storesAmong(h.hosts), func(other *fileHost) bool {
		return h.heard[other.name].InUse.Text == h.state.InUse.Text
	})
	if h.followed = file; h.isStore() && turned && file.serial > last.serial && h.backed(file.retention, h.undoneBelow(file)) {
		h.tracef("%v is in force", file)
		h.reigning = file
	}
	if !h.backed(file.retention, 0) {
		h.failf("wrong file", "%s follows %v, which one site was given", h.name, file)
	}
}

// allows reports whether a retention lets a recording of some age go.
func allows(retention, age time.Duration) bool { return retention != 0 && retention <= age }

func (f *files) noteConfirmed(retention time.Duration) {
	f.tracef("an operator confirms %v", retention)
	f.dueFrom[retention] = f.time()
}

// noteRecorded takes a packager's turn at bringing the archive up to date with a file.
func (h *fileHost) noteRecorded(o ownership.Outlook) {
	defer func() { h.dueAsRead = maps.Clone(h.dueFrom) }()
	if !o.Confirmed {
		return
	}
	due := h.time().Add(day)
	for retention, its := range h.dueFrom {
		if allows(retention, o.Wanted) && its.Before(due) {
			due = its // a longer one waits no longer
		}
	}
	h.dueFrom[o.Wanted] = due
	maps.DeleteFunc(h.dueFrom, func(retention time.Duration, _ time.Time) bool { return !allows(o.Wanted, retention) })
}

// anyCurrent reports whether the file in force, or a later one that two stores stand by, is of some kind.
func (f *files) anyCurrent(is func(*writtenFile) bool) bool {
	// The operator may have given a later file to one store, which a second has taken too, or has had the like of all along.
	for _, later := range f.written[f.inForce().serial+1:] {
		for _, taker := range storesAmong(later.takers) {
			seconds := func(h *fileHost) bool { return h != taker && h.follows().retention == later.retention }
			if is(later) && (f.backed(later.retention, f.inForce().serial+1) || slices.ContainsFunc(storesAmong(f.hosts), seconds)) {
				return true
			}
		}
	}
	return is(f.inForce())
}

// checkDeletion judges the deleting of all that is older than age.
func (h *fileHost) checkDeletion(age time.Duration) {
	if !h.anyCurrent(func(f *writtenFile) bool { return allows(f.retention, age) }) {
		h.failf("deleted too soon", "%s deletes at %v by %v; in force is %v", h.name, age, h.follows(), h.inForce())
	}
	if age < firstRetention {
		h.mark("a shorter retention deletes")
	}
	for retention, due := range h.dueAsRead {
		if allows(retention, age) && !h.time().Before(due) {
			return
		}
	}
	h.failf("deleted too soon", "%s deletes at %v, and no such retention has waited for a day", h.name, age)
}

// checkLastWordStands demands, once nothing is wrong, that the last file which any store took is in force if two did.
func (f *files) checkLastWordStands() {
	for _, last := range slices.Backward(f.written) {
		takers := len(storesAmong(last.takers))
		for _, h := range f.hosts {
			if takers >= 2 && h.follows().retention != last.retention {
				f.failf("wrong file", "%s follows %v, though two stores last took %v", h.name, h.follows(), last)
			}
		}
		if takers > 0 {
			return
		}
	}
}

// checkSettled demands, once nothing is wrong, that one more file reaches every node from two stores, and deletes after a day.
func (f *files) checkSettled() {
	last := f.write(time.Hour)
	for _, h := range f.hosts[:2] {
		if err := h.state.Accept(last.read(h.state.NextNumber(h.recent())), f.time()); err != nil {
			f.failf("no recovery", "%s refuses %v: %v", h.name, last, err)
		}
		last.takers = append(last.takers, h)
	}
	f.runFor(time.Minute)
	f.skipBy(day)
	f.runFor(time.Minute)
	for _, h := range f.hosts {
		if h.follows() != last || !h.isStore() && h.known.Keeps(h.outlook()) != last.retention {
			f.failf("no recovery", "%s follows %v, and the archive has %+v; in force is %v", h.name, h.follows(), h.known, last)
		}
	}
}
