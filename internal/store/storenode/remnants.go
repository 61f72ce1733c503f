package storenode

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"lockstep/internal/base/disk"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
	"lockstep/internal/store/policy"
)

// remnants keeps what requests have left of unfinished slots, a file for each, until the slot has no use for it.
type remnants struct {
	dir string

	mu    sync.Mutex
	files map[remnantKey][]int64 // their numbers
	last  int64
}

type remnantKey struct {
	channel uint64
	track   int
	slot    timeline.Slot
}

const remnantName = "%016x-%d-%d-%d"

func remnantKeyOf(ref store.Ref) remnantKey { return remnantKey{ref.Channel.ID(), ref.Track, ref.Slot} }

func (all *remnants) path(key remnantKey, number int64) string {
	return filepath.Join(all.dir, fmt.Sprintf(remnantName, key.channel, key.track, key.slot, number))
}

// open finds those of the last run. A folder that cannot be read costs some slots at this site, and no more.
func (all *remnants) open(data string) {
	all.dir, all.files = filepath.Join(data, "remnants"), map[remnantKey][]int64{}
	entries, _ := os.ReadDir(all.dir)
	for _, e := range entries {
		var key remnantKey
		var number int64
		if _, err := fmt.Sscanf(e.Name(), remnantName, &key.channel, &key.track, &key.slot, &number); err != nil || key.track < 0 {
			_ = os.Remove(filepath.Join(all.dir, e.Name())) // a crash cut it short
			continue
		}
		all.files[key], all.last = append(all.files[key], number), max(all.last, number)
	}
}

func (h ingestHost) KeepRemnant(ref store.Ref, remnant []byte) error {
	all, key := &h.remnants, remnantKeyOf(ref)
	if err := disk.MakeDir(all.dir); err != nil {
		return err
	}
	all.mu.Lock()
	all.last++
	number := all.last
	all.mu.Unlock()

	err := disk.WriteFile(all.path(key, number), remnant, 0o640)
	all.mu.Lock()
	defer all.mu.Unlock()
	all.files[key] = append(all.files[key], number) // even a failure may leave the file
	return err
}

func (h ingestHost) Remnants(ref store.Ref) (found [][]byte) {
	all, key := &h.remnants, remnantKeyOf(ref)
	all.mu.Lock()
	numbers := slices.Sorted(slices.Values(all.files[key]))
	all.mu.Unlock()
	for _, number := range numbers {
		if remnant, err := os.ReadFile(all.path(key, number)); err == nil {
			found = append(found, remnant)
		}
	}
	return found
}

// keepRemnants deletes those of slots that are decided, or that this site has finished.
func (n *node) keepRemnants(ctx context.Context) {
	all := &n.remnants
	timeline.Every(ctx, policy.ReleaseEvery, func() {
		all.mu.Lock()
		spent := maps.Clone(all.files)
		all.mu.Unlock()
		channels, l := n.lineup.Load().byID, n.voter.current()
		l.read(func(core *store.Store, _ timeline.Instant) {
			maps.DeleteFunc(spent, func(key remnantKey, _ []int64) bool {
				ch, known := channels[key.channel]
				return known && core.AwaitsUpload(store.Ref{Channel: ch.Channel, Track: key.track, Slot: key.slot})
			})
		})
		if len(spent) == 0 || l.awaitSync() != nil { // the copy that replaces them must be on record first
			return
		}
		for key, numbers := range spent {
			for _, number := range numbers {
				_ = os.Remove(all.path(key, number)) // the next start finds one that stays
			}
			all.mu.Lock()
			if all.files[key] = all.files[key][len(numbers):]; len(all.files[key]) == 0 {
				delete(all.files, key)
			}
			all.mu.Unlock()
		}
	})
}
