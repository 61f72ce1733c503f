package origin_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/cenc"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/packager"
	"lockstep/internal/packager/manifest"
	"lockstep/internal/packager/origin"
	"lockstep/internal/packager/segments"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
	"lockstep/internal/protect/wrapping"
	"lockstep/internal/protocol/presentation"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// protectedRig is a rig whose channel has real segments, and two sets of keys: an old one, and a new one from the slot rotation.
type protectedRig struct {
	*rig
	source   *wrapping.Key
	rotation timeline.Slot
	withheld timeline.Slot // its record has no key for the pictures
	keyless  timeline.Slot // it names a record that has no keys
}

func simulateProtected(t *testing.T, edit func(*config.Channel) *config.Channel, test func(*protectedRig)) {
	synctest.Test(t, func(t *testing.T) {
		ch := newChannel()
		ch.Protect.Keys = config.BuiltInKeys
		if edit != nil {
			ch = edit(ch)
		}
		r := &protectedRig{rig: newRig(t, ch)}
		r.credentials = t.TempDir()
		must(0, wrapping.Create(r.credentials))
		r.source, r.rotation, r.named = must(wrapping.Load(r.credentials)), r.edge-6, outcome.Inits{}
		old, rotated, empty := r.name(r.record(ch.First)), r.name(r.record(r.rotation)), r.name(&presentation.Record{})
		soundOnly := r.record(r.rotation).Keys
		soundOnly.Keys = soundOnly.Keys[:1]
		withholding := r.name(&presentation.Record{Keys: soundOnly.Withholding(presentation.ClassesIn(ch, r.edge)), Version: outcome.Newest})
		r.bytesOf = func(track int, n timeline.Slot) []byte { return picture.Segment(ch, track, n, 1, 0) }
		r.leadNames = func(n timeline.Slot) outcome.Names {
			switch {
			case n == r.keyless:
				return empty
			case n == r.withheld:
				return withholding
			case n < r.rotation:
				return old
			}
			return rotated
		}
		r.origin = origin.New(t.Context(), origin.Options{
			Cluster: &config.Cluster{Channels: []*config.Channel{ch}, ArchiveSpan: config.DefaultArchiveSpan}, Core: r, Now: r.now, Wrapping: wrapping.In(r.credentials),
			Reader: segments.NewCache(t.Context(), r, segments.NoKeeper{}, 8<<20),
		})
		test(r)
	})
}

func (r *protectedRig) key(track int, n timeline.Slot) cenc.Key {
	label := cenc.Label{ID: [16]byte{1, byte(track)}, IV: [16]byte{2, byte(track)}}
	if n >= r.rotation {
		label.ID[2], label.IV[2] = 1, 1
	}
	return cenc.Key{Label: label, Secret: r.source.BuiltIn(r.ch.Name, label.ID)}
}

func (r *protectedRig) record(n timeline.Slot) *presentation.Record {
	set := &presentation.KeySet{From: n, Layout: presentation.CBCS, WrappingID: r.source.ID()}
	for _, track := range []int{1, 0} {
		key := r.key(track, n)
		set.Keys = append(set.Keys, presentation.Key{
			Class: presentation.ClassOf(&r.ch.Tracks[track]), ID: key.ID, IV: key.IV, Wrapped: r.source.Wrap(key.ID, key.Secret),
			Systems: []presentation.Signalling{{System: config.ClearKey}},
		})
	}
	return &presentation.Record{Keys: set, Version: outcome.Newest}
}

func (r *protectedRig) name(record *presentation.Record) outcome.Names {
	digest := outcome.DigestOf(record.Encode())
	r.named[outcome.InitName{Digest: digest}] = record.Encode()
	return outcome.NamesOf(outcome.Digest{}, digest)
}

func (r *protectedRig) list() {
	view := r.view(time.Hour)
	maps.Copy(view.Inits, r.named)
	r.origin.Publish(view)
}

// encrypted returns the first track's slot n under the key of slot keyed.
func (r *protectedRig) encrypted(n, keyed timeline.Slot) []byte {
	return must(cenc.Segment(r.bytesOf(0, n), r.inits[0], r.key(0, keyed)))
}

func (r *protectedRig) serves(path string, want []byte) {
	r.Helper()
	if !bytes.Equal(r.get(path).is(http.StatusOK).Body, want) {
		r.Errorf("%s is not the bytes that its key makes", path)
	}
}

func (r *protectedRig) pathIn(folder string, n timeline.Slot) string {
	return fmt.Sprintf("/live/news/360p/%s%d.m4s", folder, r.ch.Tracks[0].Grid.Name(n))
}

func initUnder(key cenc.Key) string { return fmt.Sprintf("init.%x%x.mp4", key.ID, key.IV) }

func withSlate(ch *config.Channel) *config.Channel {
	ch.Slate = true
	return ch
}

func TestEveryFormOfAProtectedTrackIsEncrypted(t *testing.T) {
	simulateProtected(t, withSlate, func(r *protectedRig) {
		lost := r.edge - 1
		r.gaps[lost], r.lowWatermark = true, r.edge-100
		r.list()
		g := &r.ch.Tracks[0].Grid
		for _, n := range []timeline.Slot{r.edge, r.rotation - 1, r.edge - 50, r.edge - 200} { // live, from the stores, from the archive
			r.serves(r.pathIn("", n), r.encrypted(n, n))
			frame := must(cmaf.FirstFrame(r.bytesOf(0, n), g.Frames(n)*g.FrameTicks))
			r.serves(r.pathIn("iframe/", n), must(cenc.Segment(frame, r.inits[0], r.key(0, n))))
		}
		r.serves(fmt.Sprintf("/live/news/audio/%d.m4s", r.ch.Tracks[1].Grid.Name(r.edge)), must(cenc.Segment(r.bytesOf(1, r.edge), r.inits[1], r.key(1, r.edge))))

		key, slate := r.key(0, lost), manifest.Slate(r.ch, 0, nil)
		r.get(r.pathIn("", lost)).is(http.StatusGone)
		r.serves(r.pathIn("slate/", lost), must(cenc.Segment(slate.Segment(lost), slate.Init(), key)))
		r.get(r.pathIn("iframe/slate/", lost)).has("senc")
		for folder, init := range map[string][]byte{"": r.inits[0], "iframe/": r.inits[0], "slate/": slate.Init(), "gap/": slate.Init()} {
			r.serves("/live/news/360p/"+folder+initUnder(key), must(cenc.Init(init, key.Label)))
			r.serves("/live/news/360p/"+folder+"init.mp4", must(cenc.Init(init, r.key(0, r.ch.First).Label)))
		}
		for name := range r.named {
			r.get("/live/news/360p/" + outcome.InitFile(name.Digest)).is(http.StatusNotFound)
		}
		for _, query := range []string{"", "?start=" + r.timeOf(r.edge-200)} {
			r.get(playlist+query).has(initUnder(r.key(0, r.ch.First)), initUnder(key))
			r.get(mpd+query).has(initUnder(r.key(1, r.ch.First)), initUnder(key))
		}
	})
}

func TestAPartHasTheKeyOfItsSegmentsFirst(t *testing.T) {
	inParts := func(ch *config.Channel) *config.Channel { return must(ch.InParts(timeline.NewRatio(1, 2))) }
	simulateProtected(t, inParts, func(r *protectedRig) {
		r.list()
		opening := r.ch.SegmentStart(r.rotation)
		equal(t, "the part with the new record", r.rotation-opening, 2)
		var whole []byte
		for n := opening; n < opening+4; n++ {
			r.serves(r.pathIn("part/", n), r.encrypted(n, opening))
			whole = slices.Concat(whole, r.encrypted(n, opening))
		}
		r.serves(r.pathIn("", opening), whole)
		r.serves(r.pathIn("part/", opening+4), r.encrypted(opening+4, r.rotation))
	})
}

func TestWithoutItsKeyASegmentIsRefused(t *testing.T) {
	simulateProtected(t, withSlate, func(r *protectedRig) {
		lost := r.edge - 1
		r.keyless, r.gaps[lost] = r.edge-2, true
		r.list()
		r.get(r.pathIn("", r.keyless)).is(http.StatusServiceUnavailable)
		r.get(r.pathIn("iframe/", r.keyless)).is(http.StatusServiceUnavailable)

		file := filepath.Join(r.credentials, wrapping.FileName)
		right := must(os.ReadFile(file))
		for _, wrong := range [][]byte{nil, bytes.Repeat([]byte("5"), 64)} {
			must(0, os.WriteFile(file, wrong, 0o600))
			time.Sleep(5 * time.Second)
			for _, path := range []string{r.pathIn("", r.edge), r.pathIn("iframe/", r.edge), r.pathIn("slate/", lost), fmt.Sprintf("/live/news/%x.key", r.key(0, r.edge).ID)} {
				if got := r.get(path).is(http.StatusServiceUnavailable).Body; !bytes.Contains(got, []byte("wrapping key")) {
					t.Errorf("%s does not name the cause: %s", path, got)
				}
			}
		}
		must(0, os.WriteFile(file, right, 0o600))
		time.Sleep(5 * time.Second)
		r.serves(r.pathIn("", r.edge), r.encrypted(r.edge, r.edge))
	})
}

func TestAPackagerThatHasListedNothingChecksItsWrappingKeyAgainstTheRecording(t *testing.T) {
	for _, isRight := range []bool{true, false} {
		simulateProtected(t, nil, func(r *protectedRig) {
			if !isRight {
				must(0, os.WriteFile(filepath.Join(r.credentials, wrapping.FileName), bytes.Repeat([]byte("5"), 64), 0o600))
			}
			key, view := r.key(0, r.ch.First), packager.NoView(r.ch)
			view.Role = packager.Proxy
			r.origin.Publish(view)
			file, licence := r.send(fmt.Sprintf("/live/news/%x.key", key.ID)), r.send("/live/news/licence", licenceFor(key))
			r.pass(2*r.ch.SegmentDuration() + 100*time.Millisecond) // no store answers
			if !isRight {
				file.is(http.StatusServiceUnavailable)
				licence.is(http.StatusServiceUnavailable)
			} else if !bytes.Equal(file.is(http.StatusOK).Body, key.Secret[:]) {
				t.Error("it is another key")
			}
		})
	}
}

func TestARequestForAKeyWaitsForAPackagersFirstRows(t *testing.T) {
	for _, role := range []packager.Role{packager.Unfollowed, packager.Proxy, packager.Owner} {
		simulateProtected(t, nil, func(r *protectedRig) {
			view := packager.NoView(r.ch)
			view.Role = role
			r.origin.Publish(view)
			key := r.key(0, r.edge)
			file, licence := r.send(fmt.Sprintf("/live/news/%x.key", key.ID)).held(), r.send("/live/news/licence", licenceFor(key)).held()
			if r.asks.Load() == 0 {
				t.Error("nothing has made the packager follow the channel")
			}
			r.list()
			synctest.Wait()
			if licence.is(http.StatusOK); !bytes.Equal(file.is(http.StatusOK).Body, key.Secret[:]) {
				t.Error("it is another key")
			}
		})
	}
}

func posting(body string) func(*web.Request) {
	return func(r *web.Request) { r.Method, r.Body = web.Post, body }
}

func licenceFor(key cenc.Key) func(*web.Request) {
	return posting(`{"kids":["` + base64.RawURLEncoding.EncodeToString(key.ID[:]) + `"],"type":"temporary"}`)
}

func TestPackagersGiveOutOnlyTheBuiltInKeys(t *testing.T) {
	simulateProtected(t, nil, func(r *protectedRig) {
		r.list()
		key := r.key(0, r.edge)
		r.get(playlist).has(fmt.Sprintf(`URI="../%x.key"`, key.ID))
		r.get(master+"?keyformat=clearkey").has("360p/media.m3u8?keyformat=clearkey", "iframe/media.m3u8?keyformat=clearkey")
		r.get(playlist + "?keyformat=clearkey&keyformat=clearkey").has("org.w3.clearkey")
		r.serves(fmt.Sprintf("/live/news/%x.key", key.ID), key.Secret[:])
		r.get("/live/news/licence", licenceFor(key)).has(`"k":"` + base64.RawURLEncoding.EncodeToString(key.Secret[:]))
		r.get("/live/news/0102.key").is(http.StatusNotFound)
		for _, bad := range []string{"", "{}", `{"kids":["AQ"]}`, `{"kids":[1]}`} {
			r.get("/live/news/licence", posting(bad)).is(http.StatusBadRequest)
		}
	})
	fromAServer := func(ch *config.Channel) *config.Channel {
		ch.Protect.Keys = "vendor"
		return ch
	}
	simulateProtected(t, fromAServer, func(r *protectedRig) {
		r.list()
		key := r.key(0, r.edge)
		r.get(fmt.Sprintf("/live/news/%x.key", key.ID)).is(http.StatusNotFound)
		r.get("/live/news/licence", licenceFor(key)).is(http.StatusNotFound)
	})
}

func TestALongRewindReadsEachKeysRecordOnce(t *testing.T) {
	simulateProtected(t, nil, func(r *protectedRig) {
		const records = 500
		view, from, recent := r.view(time.Hour), r.edge-20-3*records, r.leadNames
		maps.Copy(view.Inits, r.named)
		r.origin.Publish(view)
		var archived []outcome.Names
		for i := range timeline.Slot(records) {
			archived = append(archived, r.name(r.record(from+3*i)))
		}
		r.bytesOf, r.leadNames = segmentBytes, func(n timeline.Slot) outcome.Names {
			if n < from+3*records {
				return archived[(n-from)/3]
			}
			return recent(n)
		}
		for _, manifest := range []string{playlist, mpd, master} {
			r.get(manifest + "?start=" + r.timeOf(from)).is(http.StatusOK)
		}
		equal(t, "reads of the archive", r.initsRead.Load(), records)
	})
}

func TestSlatesOfPartsAndOfBlackoutsAreEncrypted(t *testing.T) {
	inParts := func(ch *config.Channel) *config.Channel { return must(withSlate(ch).InParts(timeline.NewRatio(1, 2))) }
	simulateProtected(t, inParts, func(r *protectedRig) {
		damaged, hidden, usual := r.edge-4, r.edge-12, r.leadNames
		record := r.record(r.ch.First)
		record.Blackouts = []config.Blackout{{From: hidden, To: hidden + 4}}
		blackedOut := r.name(record)
		r.gaps[damaged+1], r.leadNames = true, func(n timeline.Slot) outcome.Names {
			if n == hidden {
				return blackedOut
			}
			return usual(n)
		}
		r.list()
		for _, n := range []timeline.Slot{damaged, hidden} {
			segment, id := r.get(r.pathIn("slate/", n)), r.key(0, n).ID
			r.pass(time.Second)
			body := segment.is(http.StatusOK).Body
			equal(t, "fragments that name the key", bytes.Count(body, id[:]), bytes.Count(body, []byte("moof")))
		}
	})
}

func TestATrackWithNoKeyOfItsClassIsAGapAndTheOthersGoOn(t *testing.T) {
	for _, age := range []timeline.Slot{1, 200} {
		simulateProtected(t, nil, func(r *protectedRig) {
			r.withheld, r.lowWatermark = r.edge-age, r.edge-100
			r.list()
			query, sound := "?start="+r.timeOf(r.edge-210), fmt.Sprintf("/live/news/audio/%d.m4s", r.ch.Tracks[1].Grid.Name(r.withheld))
			r.get(sound).is(http.StatusOK)
			r.get(r.pathIn("", r.withheld)).is(http.StatusGone)
			r.get(r.pathIn("iframe/", r.withheld)).is(http.StatusGone)
			r.get(r.pathIn("gap/", r.withheld)).is(http.StatusOK)
			r.get(playlist + query).has("#EXT-X-GAP")
			r.get(mpd + query).has("gap/")
			r.get("/live/news/audio/media.m3u8" + query).lacks("#EXT-X-GAP")
		})
	}
}

func TestTheFirstInitSegmentOutlastsTheFirstSlotIfKeysNeverChange(t *testing.T) {
	simulateProtected(t, nil, func(r *protectedRig) {
		fixed := r.name(r.record(r.ch.First))
		r.leadNames = func(timeline.Slot) outcome.Names { return fixed }
		r.expired, r.lowWatermark = r.edge-200, r.edge-100
		r.list()
		r.serves("/live/news/360p/init.mp4", must(cenc.Init(r.inits[0], r.key(0, r.ch.First).Label)))
	})
}

func TestTheFirstInitSegmentOutlastsItsKeysPeriod(t *testing.T) {
	rotating := func(ch *config.Channel) *config.Channel {
		ch.Protect.Rotate = time.Minute
		return ch
	}
	simulateProtected(t, rotating, func(r *protectedRig) {
		newest := r.record(r.rotation)
		newest.AddFirstKey(0, r.record(r.ch.First).Key(&r.ch.Tracks[0]))
		names := r.name(newest)
		r.leadNames = func(timeline.Slot) outcome.Names { return names }
		r.expired, r.lowWatermark = r.edge-200, r.edge-100
		r.list()
		r.serves("/live/news/360p/init.mp4", must(cenc.Init(r.inits[0], r.key(0, r.ch.First).Label)))
	})
}

func TestBeforeTheGateOpensAKeylessTrackIsListedButNotServed(t *testing.T) {
	simulateProtected(t, nil, func(r *protectedRig) {
		soundOnly := r.record(r.ch.First).Keys
		soundOnly.Keys = soundOnly.Keys[:1]
		names := r.name(&presentation.Record{Keys: soundOnly.Withholding(presentation.ClassesIn(r.ch, r.edge))})
		r.leadNames = func(timeline.Slot) outcome.Names { return names }
		r.list()
		r.get(playlist).lacks("#EXT-X-GAP")
		r.get(r.pathIn("", r.edge)).is(http.StatusServiceUnavailable)
		r.get(r.pathIn("iframe/", r.edge)).is(http.StatusServiceUnavailable)
		r.get(fmt.Sprintf("/live/news/audio/%d.m4s", r.ch.Tracks[1].Grid.Name(r.edge))).is(http.StatusOK)
	})
}
