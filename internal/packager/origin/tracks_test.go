package origin_test

import (
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

// planWith has the origin take a plan in which a track of that name begins after the edge, or with "" none does.
// No View follows, as in the moment before the packager's core has taken the same plan.
func (r *rig) planWith(name string) {
	ch := *r.ch
	if name != "" {
		added := ch.Tracks[0]
		added.Name, added.From = name, ch.SegmentStart(r.edge)+ch.Slots(10)
		ch.Tracks = append(slices.Clone(ch.Tracks), added)
	}
	r.origin.Reconfigure(&config.Cluster{Channels: []*config.Channel{&ch}, ArchiveSpan: config.DefaultArchiveSpan})
}

func withAndWithoutParts(t *testing.T, test func(*rig)) {
	t.Run("segments", func(t *testing.T) { simulate(t, func(r *rig) { r.publish(0, lease); test(r) }) })
	t.Run("parts", func(t *testing.T) { simulateParts(t, test) })
}

func TestEveryManifestAnswersAsATrackIsAddedAndCalledOff(t *testing.T) {
	withAndWithoutParts(t, func(r *rig) {
		startOver := "?start=" + r.timeOf(r.ch.SegmentStart(r.edge)-r.ch.Slots(3*window))
		for _, added := range []string{"hd", "", "hd"} {
			r.planWith(added)
			for _, path := range []string{master, mpd, playlist, master + startOver, mpd + startOver, playlist + startOver} {
				r.get(path).is(http.StatusOK)
			}
			r.get("/live/news/hd/media.m3u8").is(http.StatusNotFound)
			r.get("/live/news/hd/media.m3u8" + startOver).is(http.StatusNotFound)
		}
	})
}

func TestAHeldRequestForATrackThatIsCalledOffIsRefused(t *testing.T) {
	for _, replacement := range []string{"", "uhd"} {
		withAndWithoutParts(t, func(r *rig) {
			r.publish(0, -time.Second)
			r.planWith("hd")
			waiting := r.send("/live/news/hd/init.mp4").held()
			r.planWith(replacement)
			r.pass(10 * time.Millisecond)
			waiting.is(http.StatusNotFound)
		})
	}
}

func TestAnEndedTracksLivePlaylistGoesOnAsGaps(t *testing.T) {
	for _, seed := range []uint64{0, 5} { // the second has parts and a slate
		simulate(t, func(r *rig) {
			s := newStory(r.T, seed)
			end := s.ch.Changes[0].From + s.ch.Slots(1)
			s.ch.Tracks[2].Until, s.ch.Changes[1].From = end, end
			s.decide(rand.New(rand.NewPCG(seed, 0)))
			s.move()
			sequence := regexp.MustCompile(`#EXT-X-MEDIA-SEQUENCE:\d+\n`)
			for s.edge < s.ch.End-2 {
				s.step()
			}
			if s.ch.SegmentOf(s.edge)-window <= s.ch.SegmentOf(s.ch.Tracks[2].Until) {
				r.Fatal("the window still has the track")
			}
			for _, output := range []string{"live", "cheap"} { // the second filters by bitrate
				ended := s.get(config.OutputPath(output) + "news/low/media.m3u8")
				ended.has(string(sequence.Find(s.get(playlist).is(http.StatusOK).Body)))
				ended.lacks("#EXT-X-ENDLIST")
				text := string(ended.is(http.StatusOK).Body)
				equal(r, "gaps", strings.Count(text, "#EXT-X-GAP\n"), strings.Count(text, "#EXTINF"))
			}
		})
	}
}

// The first change raises the third track's bitrate above what the output passes, and lowers the first one's.
func TestThePlaylistOfATrackThatAFilterHasEndedGoesOnAsGaps(t *testing.T) {
	for _, seed := range []uint64{0, 5} { // the second has parts and a slate
		simulate(t, func(r *rig) {
			s := newStory(r.T, seed)
			s.ch.Tracks[2].Until, s.ch.Changes = 0, s.ch.Changes[:1]
			s.ch.Changes[0].From = s.ch.First + s.ch.Slots(4)
			s.decide(rand.New(rand.NewPCG(seed, 0)))
			s.move()
			var text string
			for s.edge < s.ch.End-2 {
				if s.step(); s.ch.SegmentOf(s.edge) > s.ch.SegmentOf(s.ch.Changes[0].From) {
					text = string(s.get("/out/cheap/news/low/media.m3u8").is(http.StatusOK).Body)
				}
			}
			equal(r, "gaps", strings.Count(text, "#EXT-X-GAP\n"), strings.Count(text, "#EXTINF"))
			s.get("/out/cheap/news/master.m3u8").lacks("low/")
		})
	}
}
