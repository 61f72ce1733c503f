package origin_test

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
)

// recordBy has each slot name the record that a function gives it.
func (r *blackoutRig) recordBy(record func(timeline.Slot) presentation.Record) {
	name := func(n timeline.Slot) (outcome.InitName, []byte) {
		own := record(n)
		own.Version = outcome.Newest
		return outcome.InitName{Digest: outcome.DigestOf(own.Encode())}, own.Encode()
	}
	for n := r.edge - 100; n <= r.edge; n++ {
		named, coded := name(n)
		r.named[named] = coded
	}
	r.leadNames = func(n timeline.Slot) outcome.Names {
		named, _ := name(n)
		return outcome.NamesOf(outcome.Digest{}, named.Digest)
	}
	r.advance(0)
}

func TestASlateShowsThePictureThatWasDecidedWithItsSlot(t *testing.T) {
	simulateBlackout(t, false, func(r *blackoutRig) {
		words := func(n timeline.Slot) string { return fmt.Sprint("picture ", (r.edge-n)/40) }
		r.recordBy(func(n timeline.Slot) presentation.Record {
			own := slate.NewPicture([]slate.Rendition{{Width: 640, Height: 360, Frames: slices.Repeat([]string{words(n)}, 61)}})
			return presentation.Record{Blackouts: []config.Blackout{{To: config.Forever}}, Pictures: config.Pictures{SlatePicture: own}}
		})
		for _, n := range []timeline.Slot{r.edge, r.edge - 50} {
			if body := r.fetch(r.url("360p/slate/%d.m4s", n)).is(http.StatusOK).Body; !bytes.Contains(body, []byte(words(n))) {
				t.Errorf("the slate of slot %d lacks %q", n, words(n))
			}
		}
	})
}

func TestThumbnailsHaveTheHoldBackOfTheirOutput(t *testing.T) {
	for _, output := range []config.Output{{}, {Window: time.Minute}, {Delay: time.Minute}, {Breaks: config.Breaks{Split: true}}} {
		simulateBlackout(t, true, func(r *blackoutRig) {
			r.addOutput(output)
			r.advance(0)
			timing := func(path string) []string {
				return regexp.MustCompile(`(TARGETDURATION:|PART-HOLD-BACK=)[\d.]+`).FindAllString(string(r.fetch(uk(path)).is(http.StatusOK).Body), -1)
			}
			if got, want := timing("/live/news/360p/thumbnail/media.m3u8"), timing(playlist); !slices.Equal(got, want) {
				t.Errorf("%+v has %s, and its pictures %s", output, got, want)
			}
		})
	}
}

func TestThumbnailsAreOfferedOnlyForTheSlotsThatHaveThem(t *testing.T) {
	simulateBlackout(t, false, func(r *blackoutRig) {
		from := r.edge - 3
		thumbnail := func(n timeline.Slot) string { return fmt.Sprint("/live/news/360p/thumbnail/", n, ".jpg") }
		r.addOutput(config.Output{Delay: 10 * time.Second})
		r.recordBy(func(n timeline.Slot) presentation.Record {
			return presentation.Record{Pictures: config.Pictures{Thumbnails: n >= from}}
		})
		r.fetch(master).has(`#EXT-X-IMAGE-STREAM-INF:BANDWIDTH=96000,RESOLUTION=320x180,CODECS="jpeg",URI="360p/thumbnail/media.m3u8"`)
		r.fetch(mpd).has(fmt.Sprintf(`<Period id="%d"`, from), fmt.Sprintf(`duration="2" startNumber="%d" media="360p/thumbnail/$Number$.jpg"`, from))
		if listed := r.fetch("/live/news/360p/thumbnail/media.m3u8").is(http.StatusOK).Body; bytes.Count(listed, []byte("#EXT-X-GAP")) != window-4 {
			t.Errorf("the playlist is\n%s", listed)
		}
		if late := r.fetch(uk(master)).is(http.StatusOK).Body; bytes.Contains(late, []byte("IMAGE")) {
			t.Errorf("the delayed output has\n%s", late)
		}
		r.takedowns = config.Takedowns{{Channel: r.ch.Name, From: from, To: from + 1}}
		for path, status := range map[string]int{
			thumbnail(from - 1):                     http.StatusNotFound,
			uk(thumbnail(r.edge)):                   http.StatusNotFound,
			thumbnail(from):                         http.StatusGone,
			"/live/news/audio/thumbnail/media.m3u8": http.StatusNotFound,
		} {
			r.fetch(path).is(status)
		}
	})
}

func TestAFloodOfThumbnailsHoldsUpNothingElse(t *testing.T) {
	simulate(t, func(r *rig) {
		cut, g := r.edge-1, &r.ch.Tracks[0].Grid
		splice := r.splitAt(cut)
		r.publish(0, lease)
		r.lowWatermark, r.stuck = r.edge-window, make(chan struct{})
		for n := range timeline.Slot(10_000) {
			r.send(fmt.Sprint("/live/news/360p/thumbnail/", r.lowWatermark-1-n, ".jpg"))
		}
		r.samples(uk(fmt.Sprint("/live/news/360p/cut/", g.Name(cut), "-", splice, ".m4s")))
		if read := r.rowsRead.Load(); read > 100 {
			t.Errorf("%d thumbnails are being read at once", read)
		}
		close(r.stuck)
		r.pass(2 * time.Second)
	})
}

// The picture has the frames of one part, and the MPD lists whole segments.
func TestABreaksSlateShowsThePictureOnAChannelWithParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, must(newChannel().InParts(timeline.NewRatio(1, 1))))
		r.edge = r.ch.SegmentStart(r.edge) - 1
		opens := r.edge - 9
		r.splitAt(opens)
		own := slate.NewPicture([]slate.Rendition{{Width: 640, Height: 360, Frames: slices.Repeat([]string{"\x00\x00\x00\x05\x65logo"}, 30)}})
		record := presentation.Record{Blackouts: []config.Blackout{{To: config.Forever}}, Pictures: config.Pictures{SlatePicture: own}, Version: outcome.Newest}
		r.nameRecord(record.Encode())
		r.changePictures(func(timeline.Slot) bool { return true }, func(c *outcome.Choice) { c.Names = r.leadNames(0) })
		r.publish(2, lease)
		g, n := &r.ch.Joined().Tracks[0].Grid, r.ch.SegmentOf(opens)+1
		shown := r.samples(uk(fmt.Sprint("/live/news/360p/cut/", n-1, "/", g.Name(n), ".m4s")))
		if isGrey := func(s cmaf.Sample) bool { return !bytes.HasSuffix(s.Data, []byte("logo")) }; len(shown) != int(g.Frames(n)) || slices.ContainsFunc(shown, isGrey) {
			t.Errorf("the segment has %d pictures, and not all are the operator's", len(shown))
		}
	})
}
