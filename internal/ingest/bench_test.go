package ingest

import (
	"fmt"
	"slices"
	"testing"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/outcome"
	"lockstep/internal/store"
)

// nowhere is a Host whose drafts keep nothing.
type nowhere struct{ *rig }

func (h nowhere) Open(store.Ref) (Draft, error)               { return h, nil }
func (nowhere) Write([]byte) error                            { return nil }
func (nowhere) Pause() error                                  { return nil }
func (nowhere) Close()                                        {}
func (nowhere) Save(_ Copy, done func(store.Location, error)) { done(store.Location{}, nil) }

// BenchmarkSlot compares the adapter with its floor, which is hashing the same bytes.
func BenchmarkSlot(b *testing.B) {
	for _, size := range []int{4 << 10, 700 << 10} {
		body := fragments(changed(reordered(960, 1019), func(_ int, s *cmaf.Sample) { s.Data = make([]byte, size/59) }), 15)
		b.Run(fmt.Sprint("hash-", size), func(b *testing.B) {
			for b.Loop() {
				outcome.Of(body)
			}
		})
		b.Run(fmt.Sprint("adapt-", size), func(b *testing.B) {
			r := newRig(nil, true)
			var u Upload
			for b.Loop() {
				u.Reset(Request{Host: nowhere{r}, Channel: r.ch, Track: &r.tracks[video], ProgressSource: &r.progressSource})
				for p := range slices.Chunk(body, 16<<10) {
					if err := u.Write(p); err != nil {
						b.Fatal(err)
					}
				}
				r.events = r.events[:0]
			}
		})
	}
}
