package manifest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/verify/judge"
	"lockstep/internal/verify/judge/parse"
)

func signalling(system config.DRM, id string) presentation.Signalling {
	if system == config.ClearKey {
		return presentation.Signalling{System: system}
	}
	attributes := fmt.Sprintf(`METHOD=SAMPLE-AES,URI="skd://%s",KEYFORMAT="%s"`, id, system)
	s := presentation.Signalling{System: system, MediaTags: "#EXT-X-KEY:" + attributes, MasterTags: "#EXT-X-SESSION-KEY:" + attributes}
	if system != config.FairPlay {
		s.PSSH = []byte(id)
	}
	if system == config.PlayReady {
		s.ContentProtection = "<cenc:pssh>" + id + "</cenc:pssh><mspr:pro>" + id + "</mspr:pro>"
	}
	return s
}

// keyed returns the listing with a record for each row. setOf numbers the keys of a slot, and the number is the first byte of their ids.
func keyed(l Listing, source string, setOf func(timeline.Slot) byte, systems ...config.DRM) Listing {
	ch := *l.Channel
	ch.Protect.Keys, l.Channel = source, &ch
	for _, row := range l.Rows {
		set, number := &presentation.KeySet{Layout: presentation.CBCS}, setOf(row.From)
		for class := range presentation.Class(presentation.Classes) {
			key := presentation.Key{Class: class, ID: [16]byte{number, byte(class)}, IV: [16]byte{15: 0xff}}
			for _, system := range systems {
				key.Systems = append(key.Systems, signalling(system, fmt.Sprint(class.String(), number)))
			}
			set.Keys = append(set.Keys, key)
		}
		nameRecord(l.Inits, row, presentation.Record{Keys: set, Version: outcome.Newest})
	}
	return l
}

// protectedManifests returns those that TestGolden pins.
func protectedManifests() map[string][]byte {
	ch := news()
	ch.First, ch.Slate, ch.External = today, true, true
	h := history{ch, []int{0, 0, 0, 0, 0, 0, 0, 0, 1, 0}}
	everyFive := func(n timeline.Slot) byte { return byte(1 + (n-today)/5) }
	drm := keyed(h.listing(Event, today, today+8, false), "vendor", everyFive, config.Widevine, config.PlayReady, config.FairPlay)
	builtIn := keyed(h.listing(Recording, today+7, h.end(), false), config.BuiltInKeys, everyFive, config.ClearKey)
	builtIn.LicenceBase = "https://east.example.com"
	licensed := builtIn
	licensed.Licensed = true
	return map[string][]byte{
		"drm-master.m3u8": Master(drm), "drm-delta.m3u8": Media(drm, 0, true), "drm.mpd": MPD(drm),
		"clearkey-iframes.m3u8": IFrames(builtIn, 0, false), "clearkey-licensed.m3u8": Media(licensed, 2, false), "clearkey.mpd": MPD(builtIn),
	}
}

// Stores decide each part apart, so a record may change at any part, and change back.
func TestEveryManifestGivesAPartTheKeyOfItsSegmentsFirst(t *testing.T) {
	const window, length = 4, 120
	whole := news()
	whole.First, whole.Tracks, whole.Protect.Keys = today, whole.Tracks[:1], config.BuiltInKeys
	ch, _ := whole.InParts(timeline.NewRatio(1, 2))
	slotAt := func(ch *config.Channel) func(string, int64) (int64, bool) {
		return func(_ string, tick int64) (int64, bool) {
			frame, _ := ch.Tracks[0].Grid.FrameAt(tick)
			return ch.Tracks[0].Grid.SlotOf(frame), true
		}
	}
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		sets, starts := []byte{1}, []timeline.Slot{ch.First} // of each part: its keys, and its Period as the packager works it out
		for i := 1; i < length; i++ {
			sets, starts = append(sets, sets[i-1]), append(starts, starts[i-1])
			if random.IntN(15) == 0 {
				sets[i], starts[i] = 3-sets[i], ch.First+int64(i)
			}
		}
		setOf := func(n timeline.Slot) byte { return sets[n-ch.First] }
		all := keyed(history{ch, make([]int, length)}.whole(Live), config.BuiltInKeys, setOf, config.ClearKey)
		seen := map[string]judge.Entry{}
		for to := 4; to <= length; to++ {
			from := max(0, to/4*4-4*window)
			inParts := Listing{Channel: ch, Inits: all.Inits, Rows: all.Rows[from:to], PeriodStart: starts[from]}
			joined := Listing{Channel: whole, Inits: all.Inits, Rows: Join(ch, inParts.Rows), PeriodStart: ch.SegmentFrom(starts[from]), Parts: &Parts{ch, inParts.Rows}}
			segments, _ := parse.HLS(Media(joined, 0, false))
			parts, _ := parse.Parts(Media(joined, 0, false), 4)
			_, dash, _ := parse.DASH(MPD(joined), slotAt(whole))
			_, dashParts, _ := parse.DASHIn(PartFolder, 0, MPD(inParts), slotAt(ch))
			for form, entries := range map[string][]judge.Entry{"HLS": segments, "DASH": dash["720p"], "HLS parts": parts, "DASH parts": dashParts["720p"]} {
				if len(entries) == 0 {
					t.Fatalf("seed %d: %s does not parse", seed, form)
				}
				for _, e := range entries {
					opening, name := ch.Slots(e.Slot), fmt.Sprint(form, " ", e.Slot)
					if strings.HasSuffix(form, "parts") {
						opening = ch.SegmentStart(e.Slot)
					}
					old, listed := seen[name]
					if !strings.HasPrefix(e.Init, fmt.Sprintf("init.%02x", setOf(opening))) || listed && old != e {
						t.Fatalf("seed %d: %s is %+v, was %+v, and should have the keys %d", seed, name, e, old, setOf(opening))
					}
					seen[name] = e
				}
			}
		}
	}
}

func FuzzCutLabel(f *testing.F) {
	f.Add(labelled("init.mp4", &presentation.Key{ID: [16]byte{0xab}}))
	f.Fuzz(func(t *testing.T, file string) {
		clear, label := CutLabel([]byte(file))
		if label != nil && labelled(string(clear), &presentation.Key{ID: label.ID, IV: label.IV}) != file {
			t.Errorf("%q is a second name of one file", file)
		}
	})
}

func TestWithheldEntriesStayAsListedWhenTheirTracksKeyComes(t *testing.T) {
	const withheld = 3
	ch := news()
	ch.First, ch.Slate = today, false
	for _, form := range []Form{Live, Event} {
		l := keyed(history{ch, make([]int, withheld+2)}.whole(form), config.BuiltInKeys, func(timeline.Slot) byte { return 1 }, config.ClearKey)
		sound := *l.record(l.Rows[0]).Keys
		sound.Keys = sound.Keys[:1]
		lacking := sound.Withholding([]presentation.Class{presentation.ClassOf(&ch.Tracks[0])})
		for _, row := range l.Rows[:withheld] {
			nameRecord(l.Inits, row, presentation.Record{Keys: lacking, Version: outcome.Newest})
		}
		after := string(Media(l, 0, false))
		l.Rows = l.Rows[:withheld]
		before := string(Media(l, 0, false))
		if !strings.HasPrefix(after, before) || strings.Count(after, "#EXT-X-GAP") != withheld || strings.Count(after, "#EXT-X-KEY") != 2 {
			t.Errorf("the playlist\n%s\nbecame\n%s", before, after)
		}
	}
}
