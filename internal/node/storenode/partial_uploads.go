package storenode

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
)

// partial uploads keeps what requests have left of unfinished slots, a file for each, until the slot has no use for it.
type partialUploads struct {
	dir string

	mu    sync.Mutex
	files map[partialUploadKey][]int64 // their numbers
	last  int64

	waited map[partialUploadKey]time.Duration // for slots that are out of sight; only spent uses it
}

type partialUploadKey struct {
	channel uint64
	track   int
	slot    timeline.Slot
}

const partialUploadName = "%016x-%d-%d-%d"

func partialUploadKeyOf(ref store.Ref) partialUploadKey {
	return partialUploadKey{ref.Channel.ID(), ref.Track, ref.Slot}
}

func (all *partialUploads) path(key partialUploadKey, number int64) string {
	return filepath.Join(all.dir, fmt.Sprintf(partialUploadName, key.channel, key.track, key.slot, number))
}

// open finds those of the last run. A folder that cannot be read costs some slots at this site, and no more.
func (all *partialUploads) open(data string) {
	all.dir, all.files = filepath.Join(data, "remnants"), map[partialUploadKey][]int64{}
	entries, _ := os.ReadDir(all.dir)
	for _, e := range entries {
		var key partialUploadKey
		var number int64
		if _, err := fmt.Sscanf(e.Name(), partialUploadName, &key.channel, &key.track, &key.slot, &number); err != nil || key.track < 0 {
			_ = os.Remove(filepath.Join(all.dir, e.Name())) // a crash cut it short
			continue
		}
		all.files[key], all.last = append(all.files[key], number), max(all.last, number)
	}
}

func (h ingestHost) KeepPartialUpload(ref store.Ref, partialUpload []byte) error {
	all, key := &h.partialUploads, partialUploadKeyOf(ref)
	if err := disk.MakeDir(all.dir); err != nil {
		return err
	}
	all.mu.Lock()
	all.last++
	number := all.last
	all.mu.Unlock()

	err := disk.WriteFile(all.path(key, number), partialUpload, 0o640)
	all.mu.Lock()
	earlier := all.files[key]
	all.files[key] = append(earlier, number) // even a failure may leave the file
	all.mu.Unlock()
	if err == nil && key.slot == ingest.WholeTrack {
		all.remove(key, earlier)
	}
	return err
}

func (all *partialUploads) numbers(key partialUploadKey) []int64 {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.Sorted(slices.Values(all.files[key]))
}

func (all *partialUploads) remove(key partialUploadKey, numbers []int64) {
	for _, number := range numbers {
		_ = os.Remove(all.path(key, number)) // the next start finds one that stays
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	left := slices.DeleteFunc(slices.Clone(all.files[key]), func(number int64) bool { return slices.Contains(numbers, number) })
	if all.files[key] = left; len(left) == 0 {
		delete(all.files, key)
	}
}

func (h ingestHost) PartialUploads(ref store.Ref) (found [][]byte) {
	all, key := &h.partialUploads, partialUploadKeyOf(ref)
	for _, number := range all.numbers(key) {
		if partialUpload, err := os.ReadFile(all.path(key, number)); err == nil {
			found = append(found, partialUpload)
		}
	}
	return found
}

// keepPartialUploads deletes those that are spent, and has each incarnation go on with the subtitles that were held before it.
func (n *node) keepPartialUploads(ctx context.Context) {
	all := &n.partialUploads
	var resumed *incarnation
	var held []partialUploadKey
	timeline.Every(ctx, policy.ReleaseEvery, func() {
		var spent map[partialUploadKey][]int64
		lineup, l := n.lineup.Load(), n.voter.current()
		if l != resumed {
			all.mu.Lock()
			resumed, held = l, slices.Collect(maps.Keys(all.files))
			all.mu.Unlock()
			slices.SortFunc(held, func(a, b partialUploadKey) int { return cmp.Compare(a.slot, b.slot) })
		}
		held = slices.DeleteFunc(held, func(key partialUploadKey) bool { return n.resumeText(lineup, key) == nil })
		l.read(func(core *store.Store, _ timeline.Instant) { spent = all.spent(lineup, core) })
		if len(spent) == 0 || l.awaitSync() != nil { // the copy that replaces them must be on record first
			return
		}
		for key, numbers := range spent {
			all.remove(key, numbers)
		}
	})
}

func (n *node) resumeText(lineup *lineup, key partialUploadKey) error {
	ch, known := lineup.byID[key.channel]
	if !known || key.track >= len(ch.Tracks) || ch.Tracks[key.track].Kind != config.Text {
		return nil
	}
	var u ingest.Upload
	u.Reset(ingest.Request{Host: ingestHost{n}, Channel: ch.Channel, Index: key.track, Track: &ch.intakes[key.track].track, ProgressSource: ch.progressSource})
	return u.ResumeText(key.slot)
}

// slotKeeper is the part of store.Store that says which partial uploads are needed.
type slotKeeper interface {
	OutOfSight(ref store.Ref) bool
	AwaitsUpload(ref store.Ref) bool
}

// spent returns the files of slots that are decided, or that this site has finished. Those of a slot that is passed on go
// once its store has it. If the rest of that never comes nothing says so, and they wait for `retention`. Call it every policy.ReleaseEvery.
func (all *partialUploads) spent(lineup *lineup, core slotKeeper) map[partialUploadKey][]int64 {
	all.mu.Lock()
	spent := maps.Clone(all.files)
	all.mu.Unlock()
	waited := map[partialUploadKey]time.Duration{}
	maps.DeleteFunc(spent, func(key partialUploadKey, _ []int64) bool {
		ch, known := lineup.byID[key.channel]
		switch ref := (store.Ref{Channel: ch.Channel, Track: key.track, Slot: key.slot}); {
		case !known, key.slot == ingest.WholeTrack:
			return known
		case core.OutOfSight(ref):
			waited[key] = all.waited[key] + policy.ReleaseEvery
			return waited[key] <= lineup.cluster.Retention
		default:
			return core.AwaitsUpload(ref)
		}
	})
	all.waited = waited
	return spent
}
