package clip

import (
	"testing"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/late"
	"lockstep/internal/archive/object"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/outcome"
)

func TestAClipUsesOnlyLateCopiesThatGoWithTheRestOfTheirSlot(t *testing.T) {
	primary, backup := outcome.Provenance{0x80}, outcome.Provenance{0x82}
	for name, c := range map[string]struct {
		published  *outcome.Value // on the slot's second track; nil if it is not archived
		late       [2]outcome.Provenance
		wantFilled int
	}{
		"alike":                {&outcome.Value{}, [...]outcome.Provenance{backup, backup}, 2},
		"unlike each other":    {&outcome.Value{}, [...]outcome.Provenance{primary, backup}, 1},
		"like the published":   {&outcome.Value{Size: 1, Provenance: backup}, [...]outcome.Provenance{backup, backup}, 2},
		"unlike the published": {&outcome.Value{Size: 1, Provenance: primary}, [...]outcome.Provenance{backup, backup}, 0},
		"not archived":         {nil, [...]outcome.Provenance{backup, backup}, 0},
	} {
		r, archives := newRecording("x-x"), regions{}
		ch, n := r.Channel, r.Channel.First+1
		archives.keep(t, "north", ch)
		archives.keep(t, "south", ch)
		put := func(key string, body []byte) {
			err := blob.Write(t.Context(), archives["north"].Put, key, body)
			if err != nil {
				t.Fatal(err)
			}
		}
		for i, track := range []int{0, len(ch.Tracks) - 1} {
			kept := late.Copy{Name: late.Name{Track: track, Slot: n}, Init: picture.Init(ch, track), Segment: picture.Segment(ch, track, n, 1, 0)}
			kept.Value = outcome.Of(kept.Segment)
			kept.Value.Init, kept.Value.Provenance = outcome.DigestOf(kept.Init), c.late[i]
			put(kept.Key(ch), kept.Encode(ch))
		}
		if c.published != nil {
			row := outcome.Row{From: n, To: n + 1, Tracks: make([]outcome.Choice, len(ch.Tracks))}
			row.Tracks[1].Value = *c.published
			put(object.Indexes(ch).Key(n), object.NewIndex(ch, 1, n, n+1, []outcome.Row{row}).Encode())
		}
		req := r.request(t)
		req.Archives = archives.archives(ch)
		result, err := Export(t.Context(), req, new(memoryFile))
		if err != nil || len(result.Late) != c.wantFilled || (result.LateUnknown != nil) != (c.published == nil) {
			t.Errorf("%s: it fills %v: %v, %v", name, result.Late, err, result.LateUnknown)
		}
	}
}
