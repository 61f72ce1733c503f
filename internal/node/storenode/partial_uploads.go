package storenode

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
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

// partialUploads keeps what requests have left of unfinished slots, a file for each, until the slot has no use for it.
type partialUploads struct {
	dir string

	mu    sync.Mutex
	files map[partialUploadKey][]int64 // their numbers
	sizes map[int64]int64              // by number
	last  int64

	waited  map[partialUploadKey]time.Duration // for slots that are gaps or out of sight; only spent uses it
	offered map[partialUploadKey]textOffer     // only offerText uses it
}

type partialUploadKey struct {
	channel uint64
	track   int // its position, or its textID
	slot    timeline.Slot
}

const partialUploadName = "%016x-%d-%d-%d"

func partialUploadKeyOf(ref store.Ref) partialUploadKey {
	key := keyByPosition(ref)
	if isText(ref) {
		key.track = textID(ref.Channel, ref.Track)
	}
	return key
}

func keyByPosition(ref store.Ref) partialUploadKey {
	return partialUploadKey{ref.Channel.ID(), ref.Track, ref.Slot}
}

func isText(ref store.Ref) bool {
	return ref.Track < len(ref.Channel.Tracks) && ref.Channel.Tracks[ref.Track].Kind == config.Text
}

// textID stands for a text track's name and for what gives its samples their meaning. It is above any position.
// Subtitles are held before a channel starts, when a new ladder may still give their position to another language.
// It is in the names of files, so its input is a stored format.
func textID(ch *config.Channel, track int) int {
	t := &ch.Tracks[track]
	return config.MaxTracks + int(config.NameID(fmt.Sprintln(t.Name, t.Codec, ch.Epoch.UnixNano(), ch.Segment, ch.Offset))>>2)
}

// refIn returns the key's slot, and whether the lineup has its track. The Channel is nil if it lacks that too.
func (key partialUploadKey) refIn(lineup *lineup) (ref store.Ref, known bool) {
	ch, known := lineup.byID[key.channel]
	ref = store.Ref{Channel: ch.Channel, Track: key.track, Slot: key.slot}
	if !known || key.track <= ingest.EventTracksIndex {
		return ref, known
	}
	for ref.Track = range ch.Tracks {
		if isText(ref) && textID(ch.Channel, ref.Track) == key.track {
			return ref, true
		}
	}
	return ref, false
}

func (all *partialUploads) path(key partialUploadKey, number int64) string {
	return filepath.Join(all.dir, fmt.Sprintf(partialUploadName, key.channel, key.track, key.slot, number))
}

// open finds those of the last run. A folder that cannot be read costs some slots at this site, and no more.
func (all *partialUploads) open(data string) {
	all.dir, all.files = filepath.Join(data, "remnants"), map[partialUploadKey][]int64{}
	all.sizes = map[int64]int64{}
	entries, _ := os.ReadDir(all.dir)
	for _, e := range entries {
		var key partialUploadKey
		var number int64
		if _, err := fmt.Sscanf(e.Name(), partialUploadName, &key.channel, &key.track, &key.slot, &number); err != nil || key.track < 0 {
			_ = os.Remove(filepath.Join(all.dir, e.Name())) // a crash cut it short
			continue
		}
		all.files[key], all.last = append(all.files[key], number), max(all.last, number)
		if info, err := e.Info(); err == nil {
			all.sizes[number] = info.Size()
		}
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
	all.sizes[number] = int64(len(partialUpload))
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
	for _, number := range numbers {
		delete(all.sizes, number)
	}
	left := slices.DeleteFunc(slices.Clone(all.files[key]), func(number int64) bool { return slices.Contains(numbers, number) })
	if all.files[key] = left; len(left) == 0 {
		delete(all.files, key)
	}
}

func (h ingestHost) PartialUploads(ref store.Ref) (found [][]byte) {
	all := &h.partialUploads
	for _, key := range slices.Compact([]partialUploadKey{keyByPosition(ref), partialUploadKeyOf(ref)}) {
		for _, number := range all.numbers(key) {
			if partialUpload, err := os.ReadFile(all.path(key, number)); err == nil {
				found = append(found, partialUpload)
			}
		}
	}
	return found
}

// keepPartialUploads deletes those that are spent, and offers the store the subtitles among them.
func (n *node) keepPartialUploads(ctx context.Context) {
	all := &n.partialUploads
	timeline.Every(ctx, policy.ReleaseEvery, func() {
		var spent map[partialUploadKey][]int64
		lineup, l := n.lineup.Load(), n.voter.current()
		all.offerText(lineup, l, n.resumeText)
		l.read(func(core *store.Store, _ timeline.Instant) { spent = all.spent(lineup, core) })
		if len(spent) == 0 || l.awaitSync() != nil { // the copy that replaces them must be on record first
			return
		}
		for key, numbers := range spent {
			all.remove(key, numbers)
		}
	})
}

// textOffer is what a slot's files were last offered under. A new incarnation or plan may have dropped the copy that came of them.
type textOffer struct {
	to      *incarnation
	channel *config.Channel
	files   int
}

// offerText calls resume for each slot of subtitles, oldest first, until that has succeeded under this incarnation and plan.
func (all *partialUploads) offerText(lineup *lineup, l *incarnation, resume func(channel, store.Ref) error) {
	files, offered := all.snapshot(), map[partialUploadKey]textOffer{}
	for _, key := range slices.SortedFunc(maps.Keys(files), func(a, b partialUploadKey) int { return cmp.Compare(a.slot, b.slot) }) {
		ref, known := key.refIn(lineup)
		if !known || !isText(ref) {
			continue
		}
		if offer := (textOffer{l, ref.Channel, len(files[key])}); all.offered[key] == offer || resume(lineup.byID[key.channel], ref) == nil {
			offered[key] = offer
		}
	}
	all.offered = offered
}

func (all *partialUploads) snapshot() map[partialUploadKey][]int64 {
	all.mu.Lock()
	defer all.mu.Unlock()
	return maps.Clone(all.files)
}

func (n *node) resumeText(ch channel, ref store.Ref) error {
	var u ingest.Upload
	u.Reset(ingest.Request{Host: ingestHost{n}, Channel: ch.Channel, Index: ref.Track, Track: &ch.intakes[ref.Track].track, ProgressSource: ch.progressSource})
	return u.ResumeText(ref.Slot)
}

// slotKeeper is the part of store.Store that says which partial uploads are needed.
type slotKeeper interface {
	OutOfSight(ref store.Ref) bool
	AwaitsUpload(ref store.Ref) bool
	LacksLateCopy(ref store.Ref) bool
	Booking(ref store.Ref) (booked bool, endsIn time.Duration)
}

// The files that wait for a backlog take at most this much room. Each counts as at least the second figure, which bounds their number.
const maxForBacklogs, leastFileRoom = 256 << 20, 16 << 10

// spent returns the files that no upload can still complete. Those of a gap wait for its late copy, until the recording has expired.
// Nothing is known of a slot that is passed on, or whose channel is archived, and those wait for `retention`. Call it every policy.ReleaseEvery.
func (all *partialUploads) spent(lineup *lineup, core slotKeeper) map[partialUploadKey][]int64 {
	spent, waited := all.snapshot(), map[partialUploadKey]time.Duration{}
	waits := func(key partialUploadKey, longest time.Duration) bool {
		waited[key] = all.waited[key] + policy.ReleaseEvery
		return waited[key] <= longest
	}
	var forBacklogs []partialUploadKey
	maps.DeleteFunc(spent, func(key partialUploadKey, _ []int64) bool {
		switch ref, known := key.refIn(lineup); {
		case key.slot == ingest.WholeTrack:
			return known
		case !known, core.OutOfSight(ref): // a later plan may bring the track back
			return waits(key, lineup.cluster.Retention)
		case core.LacksLateCopy(ref):
			if waits(key, cmp.Or(lineup.cluster.LongestRetention(ref.Channel), math.MaxInt64)) {
				forBacklogs = append(forBacklogs, key)
			}
			return false
		default:
			booked, endsIn := core.Booking(ref)
			return core.AwaitsUpload(ref) || !booked && endsIn > 0
		}
	})
	all.waited = waited
	all.spareNewest(spent, forBacklogs)
	return spent
}

// spareNewest takes out of spent as many of those slots as maxForBacklogs has room for.
func (all *partialUploads) spareNewest(spent map[partialUploadKey][]int64, keys []partialUploadKey) {
	slices.SortFunc(keys, func(a, b partialUploadKey) int { return cmp.Compare(spent[b][0], spent[a][0]) })
	all.mu.Lock()
	defer all.mu.Unlock()
	var room int64
	for _, key := range keys {
		for _, number := range spent[key] {
			room += max(all.sizes[number], leastFileRoom)
		}
		if room <= maxForBacklogs {
			delete(spent, key)
		}
	}
}
