package late

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

var channel = &config.Channel{
	Name: "news", Segment: timeline.NewRatio(2, 1), End: config.Forever,
	Tracks: []config.Track{{Name: "video"}, {Name: "audio"}, {Name: "audio_2"}},
}

func sample() Copy {
	c := Copy{Name: Name{Track: 1, Slot: 900000032}, Init: []byte("ftyp and moov"), Segment: []byte("moof and mdat")}
	c.Value = outcome.Of(c.Segment)
	c.Value.Init = outcome.DigestOf(c.Init)
	return c
}

func TestEveryChangedByteAndEveryCutIsDamage(t *testing.T) {
	c := sample()
	whole := c.Encode(channel)
	got, err := Decode(channel, c.Name, whole)
	if err != nil || !bytes.Equal(got.Init, c.Init) || !bytes.Equal(got.Segment, c.Segment) || got.Value != c.Value {
		t.Fatalf("%+v, %v", got, err)
	}
	if key := c.Key(channel); key != "news/late/0000090/000/00000900000032_audio.mp4" {
		t.Errorf("its name is %s", key)
	}
	for i := range whole {
		changed := slices.Clone(whole)
		changed[i] ^= 1
		for _, b := range [][]byte{changed, whole[:i], append(slices.Clone(whole), changed[:i+1]...)} {
			if _, err := Decode(channel, c.Name, b); !errors.Is(err, object.ErrDamaged) {
				t.Fatalf("at byte %d: %v", i, err)
			}
		}
	}
}

func TestCopiesRankByTheirNamesAlone(t *testing.T) {
	ch, archive, c := *channel, blob.NewFolder(t.TempDir()), sample()
	ch.Order, ch.Distrust = [outcome.Sites]outcome.Site{2, 0, 1}, []config.Distrust{{Site: 1, To: config.Forever}}
	want := []Name{c.Name} // as an earlier release named it
	for _, offer := range []wire.LateCopy{{Maker: 4}, {Maker: 1}, {}, {Maker: 4, Flawed: true}, {Maker: 4, Doubted: true}, {Maker: 2}} {
		offer.Track, offer.Slot, offer.Value = 1, c.Slot, c.Value
		want = append(want, NameOf(offer))
	}
	for _, c.Name = range want {
		if err := blob.Write(t.Context(), archive.Put, c.Key(&ch), c.Encode(&ch)); err != nil {
			t.Fatal(err)
		}
	}
	page, err := List(t.Context(), archive, &ch, 0, config.Forever)
	if got := Rank(new(config.Cluster), &ch, page.Of(1, c.Slot)); err != nil || !slices.Equal(got, want[:len(want)-1]) {
		t.Errorf("they rank as %v: %v", got, err)
	}
}

// A page of a listing ends among one slot's tracks, and other files fill another.
func TestARangeIsFoundWholeAcrossPages(t *testing.T) {
	dir := t.TempDir()
	touch := func(key string) {
		path := filepath.Join(dir, key)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	const first, end = 9700, 10400
	for n := timeline.Slot(first); n < end; n++ {
		for track := range channel.Tracks {
			touch(Name{Track: track, Slot: n}.Key(channel))
		}
	}
	for i := range blob.MaxList + 1 {
		touch(fmt.Sprint(object.LateCopies.From(channel, first+10), ".stray", i))
	}
	archive := blob.NewFolder(dir)
	deleted, err := Delete(t.Context(), archive, channel, first+10, end-10)
	var left []Name
	err = errors.Join(err, Each(t.Context(), archive, channel, 0, config.Forever, func(name Name) error { left = append(left, name); return nil }))
	if err != nil || deleted != 3*(end-first-20) || len(left) != 3*20 || left[29] != (Name{Track: 2, Slot: first + 9}) || left[30] != (Name{Slot: end - 10}) {
		t.Errorf("%d are deleted, and %v are left: %v", deleted, left, err)
	}
}

func FuzzDecode(f *testing.F) {
	c := sample()
	f.Add(c.Encode(channel), c.Key(channel))
	f.Add([]byte{}, NameOf(wire.LateCopy{Value: c.Value, Maker: 4, Flawed: true, Doubted: true}).Key(channel))
	f.Fuzz(func(t *testing.T, b []byte, key string) {
		track, slot, origin, ok := object.LateCopies.Slot(channel, key)
		if ok && track >= 0 && (Name{track, slot, origin}).Key(channel) != key {
			t.Errorf("%q is read as slot %d of track %d", key, slot, track)
		}
		got, err := Decode(channel, c.Name, b)
		if err == nil && !got.Value.Matches(got.Segment) {
			t.Error("other bytes pass")
		}
	})
}
