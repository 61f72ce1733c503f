package origin_test

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// blackoutRig has a channel with subtitles, and the output uk. The plan knows of no blackout.
type blackoutRig struct {
	*rig
	isHidden func(timeline.Slot) bool // the slot's own record has a blackout of uk
}

func simulateBlackout(t *testing.T, parts bool, test func(*blackoutRig)) {
	synctest.Test(t, func(t *testing.T) {
		ch := newChannel()
		ch.Tracks = append(ch.Tracks, config.Track{Name: "en", Kind: config.Text, Codec: config.WebVTT, Grid: must(config.TextGrid(ch.Segment))})
		if parts {
			ch = must(ch.InParts(timeline.NewRatio(1, 2)))
		}
		r := &blackoutRig{newRig(t, ch), func(timeline.Slot) bool { return false }}
		r.named, r.inits = outcome.Inits{}, append(r.inits, manifest.Subtitles(&ch.Tracks[2]).Init())
		names := map[bool]outcome.Names{}
		for hidden, output := range map[bool]string{true: "uk", false: "fr"} {
			record := (&presentation.Record{Blackouts: []config.Blackout{{To: config.Forever, Outputs: []string{output}}}}).Encode()
			r.named[outcome.InitName{Digest: outcome.DigestOf(record)}] = record
			names[hidden] = outcome.NamesOf(outcome.Digest{}, outcome.DigestOf(record))
		}
		r.leadNames = func(n timeline.Slot) outcome.Names { return names[r.isHidden(n)] }
		r.bytesOf = func(track int, n timeline.Slot) []byte {
			if t := &ch.Tracks[track]; t.Kind == config.Text {
				return manifest.Subtitles(t).Saying(n, t.Grid.Name(n), t.Grid.Name(n+1), fmt.Sprint("goal ", n))
			}
			return picture.Segment(ch, track, n, 1, 0)
		}
		r.addOutput(config.Output{})
		test(r)
	})
}

func (r *blackoutRig) advance(slots timeline.Slot) {
	r.edge += slots
	view := r.view(lease)
	maps.Copy(view.Inits, r.named)
	r.origin.Publish(view)
}

// url fills in a path such as "360p/part/%d.m4s" for a slot, or for the segment that starts with it.
func (r *blackoutRig) url(pattern string, n timeline.Slot) string {
	track, _, _ := strings.Cut(pattern, "/")
	return "/live/news/" + fmt.Sprintf(pattern, r.ch.Tracks[r.ch.Track(track)].Grid.Name(n))
}

func (r *blackoutRig) fetch(path string) *call {
	c := r.send(path)
	r.pass(200 * time.Millisecond)
	return c
}

var listedURL = regexp.MustCompile(`(?m)^[^#\n].*$|(?:MAP|PART):.*?URI="([^"]*)"`)

// servesAllThatItLists reads every segment, part and init segment of a playlist.
func (r *blackoutRig) servesAllThatItLists(folder string) {
	for _, match := range listedURL.FindAllSubmatch(r.get(folder+"media.m3u8").is(200).Body, -1) {
		if match[1] != nil {
			match = match[1:]
		}
		r.fetch(folder + string(match[0])).is(200)
	}
}

func TestNoURLOfAnOutputGivesWhatIsBlackedOutThere(t *testing.T) {
	for _, parts := range []bool{false, true} {
		simulateBlackout(t, parts, func(r *blackoutRig) {
			recent, old := r.edge-r.ch.Slots(3), r.edge-r.ch.Slots(500)
			r.lowWatermark = r.edge - r.ch.Slots(100)
			r.isHidden = func(n timeline.Slot) bool { return n == recent || n == old } // a segment goes by its first part
			r.advance(r.ch.Slots(1))
			patterns := map[string]timeline.Slot{"360p/%d.m4s": 0, "360p/iframe/%d.m4s": 0, "audio/%d.m4s": 0, "en/%d.m4s": 0, "en/%d.vtt": 0}
			if parts {
				maps.Copy(patterns, map[string]timeline.Slot{"360p/part/%d.m4s": 3, "audio/part/%d.m4s": 0, "en/part/%d.vtt": 1})
			}
			for pattern, part := range patterns {
				for _, n := range []timeline.Slot{recent + part, old + part} {
					programme, slate := r.fetch(r.url(pattern, n)).is(200).Body, r.url(strings.Replace(pattern, "%d", "slate/%d", 1), n)
					r.fetch(uk(r.url(pattern, n))).is(410)
					r.fetch(uk(r.url(pattern, n+r.ch.Slots(1)))).is(200)
					r.fetch(slate).is(404)
					if body := r.fetch(uk(slate)).is(200).Body; bytes.Equal(body, programme) || bytes.Contains(body, []byte("goal")) {
						r.Errorf("%s has the programme", slate)
					}
				}
			}
			for _, query := range []string{"", "?start=" + r.timeOf(old-r.ch.Slots(2)) + "&end=" + r.timeOf(old+r.ch.Slots(3))} {
				for _, path := range []string{playlist, mpd, "/live/news/en/media.m3u8"} {
					r.fetch(path + query).lacks("slate")
					r.fetch(uk(path + query)).has("slate/")
					r.fetch(uk(path+query)).lacks("GAP", "gap/")
				}
			}
			for _, folder := range []string{"360p/", "360p/iframe/", "audio/", "en/"} {
				r.servesAllThatItLists("/out/uk/news/" + folder)
			}
		})
	}
}

func TestASegmentWhoseRecordCannotBeReadIsNotServed(t *testing.T) {
	simulateBlackout(t, false, func(r *blackoutRig) {
		r.named = nil
		r.advance(1)
		r.fetch(uk(r.segmentPath(r.edge - 50))).is(503)
	})
}

func TestAPlaylistOfPartsOnlyGrowsThroughSlatesAndBlackouts(t *testing.T) {
	simulateBlackout(t, true, func(r *blackoutRig) {
		start := r.edge + 4
		r.ch = new(*r.ch)
		r.ch.Slate = true
		r.isHidden = func(n timeline.Slot) bool { return start+14 <= n && n < start+23 }
		for _, lost := range []timeline.Slot{2, 4, 11, 12, 17} {
			r.gaps[start+lost] = true
		}
		r.addOutput(config.Output{Window: time.Minute})
		r.advance(3)
		var before string
		for range 32 {
			r.advance(1)
			text, _, _ := strings.Cut(string(r.get(uk(playlist)).is(200).Body), "#EXT-X-PRELOAD-HINT")
			if !strings.Contains(text, before) || strings.Contains(text, "GAP") {
				r.Fatalf("it ended with\n%s\nand is now\n%s", before, text)
			}
			before = text[strings.LastIndex(text, "#EXTINF"):]
		}
		for n := start; n < start+24; n += 4 {
			var joined []byte
			for part := n; part < n+4; part++ {
				pattern := "360p/part/%d.m4s"
				if r.gaps[part] || r.isHidden(n) {
					pattern = "360p/part/slate/%d.m4s"
				}
				joined = append(joined, r.fetch(uk(r.url(pattern, part))).is(200).Body...)
			}
			equal(r, "the segment is its parts", bytes.Equal(r.fetch(uk(r.url("360p/slate/%d.m4s", n))).is(200).Body, joined), true)
		}
		r.fetch(uk(r.url("360p/slate/%d.m4s", start+24))).is(404)
		r.servesAllThatItLists("/out/uk/news/360p/")
	})
}

func TestASegmentOfSubtitlesHasThoseOfItsPartsThatCame(t *testing.T) {
	simulateBlackout(t, true, func(r *blackoutRig) {
		n := r.edge + 4
		r.gaps[n+1] = true
		r.advance(8)
		file := r.fetch(r.url("en/%d.vtt", n))
		file.has(fmt.Sprint("goal ", n), fmt.Sprint("goal ", n+2), fmt.Sprint("goal ", n+3))
		file.lacks(fmt.Sprint("goal ", n+1))
		r.get("/live/news/en/media.m3u8").lacks("GAP")
		r.get("/live/news/low-latency.mpd").has(`contentType="text"`)
	})
}
