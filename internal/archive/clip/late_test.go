package clip

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/late"
	"lockstep/internal/archive/reader"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// regions is archives behind their packagers, by address. Any other address is down.
type regions map[string]blob.Store

func (r regions) Client(string) *http.Client { return &http.Client{Transport: r} }

func (r regions) RoundTrip(req *http.Request) (*http.Response, error) {
	archive, up := r[req.URL.Host]
	if !up {
		return nil, errors.New("connection refused")
	}
	answer := httptest.NewRecorder()
	blob.Handler(archive).ServeHTTP(answer, httptest.NewRequest(req.Method, req.URL.String(), nil))
	return answer.Result(), nil
}

// archives returns two regions, north and south.
func (r regions) archives(ch *config.Channel) func() (Archives, error) {
	cluster := new(config.Cluster)
	for _, name := range []string{"north", "south"} {
		cluster.Regions = append(cluster.Regions, config.Region{Name: name, Packagers: []config.Packager{{Name: name, Address: name}}})
	}
	return func() (Archives, error) { return Archives{cluster, ch, reader.Others(cluster, "", "", r)}, nil }
}

// keep puts late copies of slots, counted from the first, on every track into a region.
func (r regions) keep(t *testing.T, region string, ch *config.Channel, slots ...timeline.Slot) {
	if r[region] == nil {
		r[region] = blob.NewFolder(t.TempDir())
	}
	for _, i := range slots {
		for track := range ch.Tracks {
			c := late.Copy{Name: late.Name{Track: track, Slot: ch.First + i}, Init: picture.Init(ch, track), Segment: picture.Segment(ch, track, ch.First+i, 1, 0)}
			c.Value = outcome.Of(c.Segment)
			c.Value.Init = outcome.DigestOf(c.Init)
			if err := blob.Write(t.Context(), r[region].Put, c.Key(ch), c.Encode(ch)); err != nil {
				t.Fatal(err)
			}
		}
	}
}

// stretchesOf lists those of the pictures.
func stretchesOf(all []Gap, start time.Time) string {
	var texts []string
	for _, s := range all {
		if s.Track != "audio" {
			texts = append(texts, fmt.Sprint(s.Start.Sub(start).Round(time.Second), "-", s.End.Sub(start).Round(time.Second)))
		}
	}
	return strings.Join(texts, " ")
}

func TestAClipFillsGapsFromTheLateCopiesOfAnyRegionAndSaysSo(t *testing.T) {
	for _, slate := range []bool{false, true} {
		r, archives := newRecording("-x---x-xx"), regions{}
		r.Channel.Slate = slate
		for _, slot := range []int{1, 5, 7, 8} {
			for track := range r.Channel.Tracks {
				r.describeAs(slot, track, picture.Init(r.Channel, track))
			}
		}
		archives.keep(t, "north", r.Channel, 2, 5) // the second is of no gap
		archives.keep(t, "south", r.Channel, 3, 6)
		req := r.request(t)
		req.Archives = archives.archives(r.Channel)
		var file memoryFile
		result, err := Export(t.Context(), req, &file)
		filled, left := stretchesOf(result.Late, req.Start), stretchesOf(result.Gaps, req.Start)
		if err != nil || result.LateUnknown != nil || filled != "4s-8s 12s-14s" || left != "0s-2s 8s-10s" {
			t.Fatalf("it fills %s and leaves %s: %v, %v", filled, left, err, result.LateUnknown)
		}
		for i, track := range []int{0, len(r.Channel.Tracks) - 1} {
			expectFrames(t, file, i+1, newRecording("-xxx-xxxx"), track)
		}

		delete(archives, "south")
		result, err = Export(t.Context(), req, new(memoryFile))
		if filled := stretchesOf(result.Late, req.Start); err != nil || result.LateUnknown == nil || filled != "4s-6s" {
			t.Errorf("with a region down it fills %s: %v, %v", filled, err, result.LateUnknown)
		}
	}
}

func TestALateCopyUncoversNoBlackoutInAClipOfWhatViewersGet(t *testing.T) {
	for _, slate := range []bool{false, true} {
		r, archives := newRecording("x---x"), regions{}
		r.Channel.Slate, r.Rows[2] = slate, manifest.Hide(r.Rows[2], r.Rows[2])
		archives.keep(t, "north", r.Channel, 1, 2, 3)
		archives.keep(t, "south", r.Channel)
		req := r.request(t)
		req.Archives = archives.archives(r.Channel)
		result, err := Export(t.Context(), req, new(memoryFile))
		if filled, left := stretchesOf(result.Late, req.Start), stretchesOf(result.Gaps, req.Start); err != nil || filled != "2s-4s 6s-8s" || left != "4s-6s" {
			t.Errorf("it fills %s and leaves %s: %v", filled, left, err)
		}
	}
}

// Of two parts in a segment, one was published and one is late, or lost.
func TestASegmentOfPartsIsFilledOnlyIfEveryPartIsThere(t *testing.T) {
	r, archives := newRecording("x---x"), regions{}
	parts, err := r.Channel.InParts(timeline.NewRatio(1, 1))
	if err != nil {
		t.Fatal(err)
	}
	archives.keep(t, "north", parts, 3, 4, 6, 7)
	archives.keep(t, "south", parts)
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		folder, _, isPart := strings.Cut(req.URL.Path, "/"+manifest.PartFolder)
		track := parts.Track(path.Base(folder))
		switch {
		case !isPart:
			r.ServeHTTP(w, req)
		case path.Base(req.URL.Path) == fmt.Sprint(parts.Tracks[track].Grid.Name(parts.First+2), ".m4s"):
			_, _ = w.Write(picture.Segment(parts, track, parts.First+2, 1, 0))
		default:
			http.Error(w, "a gap", http.StatusGone)
		}
	}))
	defer origin.Close()
	req := r.request(t)
	req.Origin.Host, req.Archives = origin.Listener.Addr().String(), archives.archives(parts)
	var file memoryFile
	result, err := Export(t.Context(), req, &file)
	filled, left := stretchesOf(result.Late, req.Start), stretchesOf(result.Gaps, req.Start)
	if err != nil || result.LateUnknown != nil || filled != "2s-4s 6s-8s" || left != "4s-6s" {
		t.Errorf("it fills %s and leaves %s: %v, %v", filled, left, err, result.LateUnknown)
	}
}

func TestAClipTakesTheBestCopyThatItCanReadAndADoubtedOneOnlyIfAsked(t *testing.T) {
	r, archives := newRecording("-x--x"), regions{}
	ch := r.Channel
	for track := range ch.Tracks {
		r.describeAs(1, track, picture.Init(ch, track))
		r.describeAs(4, track, picture.Init(ch, track))
	}
	archives.keep(t, "north", ch)
	archives.keep(t, "south", ch)
	put := func(i timeline.Slot, offer wire.LateCopy, shift timeline.Slot, damage int) {
		for track := range ch.Tracks {
			c := late.Copy{Init: picture.Init(ch, track), Segment: picture.Segment(ch, track, ch.First+i+shift, 1, 0)}
			c.Value = outcome.Of(c.Segment)
			c.Value.Init = outcome.DigestOf(c.Init)
			offer.Track, offer.Slot, offer.Value = uint8(track), ch.First+i, c.Value
			c.Name = late.NameOf(offer)
			if err := blob.Write(t.Context(), archives["south"].Put, c.Key(ch), c.Encode(ch)[damage:]); err != nil {
				t.Fatal(err)
			}
		}
	}
	order := new(config.Cluster).Preference(ch, ch.First)
	site := func(place int) outcome.SiteSet { return outcome.SiteSet(0).With(order[place]) }
	put(2, wire.LateCopy{Maker: site(0)}, 0, 1)
	put(2, wire.LateCopy{Maker: site(0), Flawed: true}, 7, 0)
	put(2, wire.LateCopy{Maker: site(2)}, 0, 0)
	put(3, wire.LateCopy{Maker: site(0), Doubted: true}, 0, 0)
	for doubted, want := range map[bool]string{false: "-xx-x", true: "-xxxx"} {
		req := r.request(t)
		req.Archives, req.Doubted = archives.archives(ch), doubted
		var file memoryFile
		result, err := Export(t.Context(), req, &file)
		if err != nil || errors.Is(result.LateUnknown, ErrDoubted) == doubted {
			t.Fatalf("doubted: %t; it says %v, %v", doubted, result.LateUnknown, err)
		}
		expectFrames(t, file, 1, newRecording(want), 0)
	}
}

func TestAClipSaysThatALateCopyIsLost(t *testing.T) {
	r, archives := newRecording("x-x"), regions{}
	archives.keep(t, "north", r.Channel)
	archives.keep(t, "south", r.Channel)
	err := late.Recorder{Archive: archives["south"], Channel: r.Channel}.Index(t.Context(), late.Name{Slot: r.Channel.First + 1})
	if err != nil {
		t.Fatal(err)
	}
	req := r.request(t)
	req.Archives = archives.archives(r.Channel)
	result, err := Export(t.Context(), req, new(memoryFile))
	if err != nil || !strings.Contains(fmt.Sprint(result.LateUnknown), "was archived") {
		t.Errorf("it says %v, %v", result.LateUnknown, err)
	}
}
