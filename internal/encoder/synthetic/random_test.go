package synthetic_test

import (
	"bytes"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/ingest"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
)

// FuzzTrouble mixes faults of the input, the store and the encoder. No complete copy may ever have
// wrong bytes, and once the trouble is over every slot must be complete again.
func FuzzTrouble(f *testing.F) {
	for i := range uint64(20) {
		f.Add(i)
	}
	f.Fuzz(func(t *testing.T, luck uint64) {
		dice := rand.New(rand.NewPCG(luck, 0))
		upTo := func(d time.Duration) time.Duration { return step + time.Duration(dice.Int64N(int64(d))).Truncate(step) }
		w := newWorld(t, start, func(c *config.Cluster) { c.Channels[0] = local.ReferenceChannel(dice.IntN(4), 0.04, start) })
		var ahead time.Duration
		for range 12 {
			switch dice.IntN(9) {
			case 0:
				w.inject(source.Fault{Action: source.Drop, For: upTo(2 * segment)})
			case 1:
				w.inject(source.Fault{Action: source.Late, For: upTo(2 * segment), By: upTo(2 * segment)})
			case 2:
				w.inject(source.Fault{Action: source.Double, For: upTo(2 * segment), By: upTo(2 * segment)})
			case 3:
				w.inject(source.Fault{Action: source.Wild, For: upTo(segment), By: time.Hour})
			case 4:
				by := upTo(8*time.Second) - 4*time.Second - ms
				w.inject(source.Fault{Action: source.Jump, By: by})
				ahead += by
			case 5:
				w.restart()
			case 6:
				clear(w.inits)
			default:
				statuses := []int{synthetic.NoAnswer, http.StatusBadRequest, http.StatusServiceUnavailable}
				share := dice.Float64()
				w.refuse = func(*synthetic.Upload) (int, bool) { return statuses[dice.IntN(len(statuses))], dice.Float64() < share }
			}
			w.run(w.now + upTo(segment))
		}
		w.refuse = nil
		calm := int64((w.now+max(ahead, 0))/segment) + 8
		w.run((time.Duration(calm+2)*segment - ahead + 200*ms).Truncate(step))

		for _, r := range w.requests {
			if r.status == http.StatusOK && !r.Init && r.verdict == ingest.Complete && !bytes.Equal(r.body, picture.Segment(w.ch, r.Track, r.Slot, seed, 0)) {
				t.Fatalf("%s is complete and wrong", r.AppendPath(nil))
			}
		}
		for track := range w.ch.Tracks {
			for i := calm; i < calm+2; i++ {
				if got := w.taken(track, i); len(got) == 0 || got[len(got)-1].verdict != ingest.Complete {
					t.Fatalf("track %d has no complete copy of slot %d", track, i)
				}
			}
		}
	})
}
