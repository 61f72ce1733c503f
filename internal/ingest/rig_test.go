package ingest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/store"
)

// At 30000/1001, slot 16 has the 59 frames from 960, and slot 17 the 60 from 1019.
// Sound has 94 frames from 1500 in slot 16, from 1594 in 17 and from 1688 in 18.
const video, audio = 0, 1

func newChannel(external bool) *config.Channel {
	two := timeline.NewRatio(2, 1)
	pictures, _ := timeline.NewGrid(two, timeline.NewRatio(30000, 1001), timeline.Ratio{}, 30000)
	sound, _ := timeline.NewGrid(two, timeline.NewRatio(48000, 1024), timeline.Ratio{}, 48000)
	return &config.Channel{Name: "ch", Epoch: time.Unix(0, 0), Segment: two, External: external, End: config.Forever, Tracks: []config.Track{
		{Name: "360p", Kind: config.Video, Grid: pictures, Width: 640, Height: 360}, {Name: "audio", Kind: config.Audio, Grid: sound},
	}}
}

func videoInit(timescale int64, width int) []byte {
	return cmaf.AVC{Timescale: timescale, Width: width, Height: 360, SPS: []byte{0x67, 0x42, 0xc0, 0x1e, 1}, PPS: []byte{0x68, 1}}.Init()
}

func audioInit(config ...byte) []byte {
	return cmaf.AAC{Timescale: 48000, Channels: 2, Config: config}.Init()
}

var (
	goodInit, stereo = videoInit(30000, 640), audioInit(0x11, 0x90)
	styp, slat       = cmaf.AppendSegmentType(nil), cmaf.AppendSegmentType(nil, "slat")
	join             = slices.Concat[[]byte]
)

func words(values ...int64) (b []byte) {
	for _, v := range values {
		b = binary.BigEndian.AppendUint32(b, uint32(v))
	}
	return b
}

func box(code string, parts ...[]byte) []byte {
	body := join(parts...)
	return join(words(int64(8+len(body))), []byte(code), body)
}

// withEdit adds an edit list that starts the media at that time.
func withEdit(init []byte, mediaTime int64) []byte {
	edts := box("edts", box("elst", words(0, 1, 0, mediaTime, 1<<16)))
	init = slices.Insert(slices.Clone(init), bytes.Index(init, []byte("mdia"))-4, edts...)
	for _, parent := range []string{"moov", "trak"} {
		size := init[bytes.Index(init, []byte(parent))-4:]
		binary.BigEndian.PutUint32(size, binary.BigEndian.Uint32(size)+uint32(len(edts)))
	}
	return init
}

// fragment writes samples as another muxer would: every field in the trun, and none of our own code.
func fragment(samples []cmaf.Sample) []byte {
	var table, data []byte
	for _, s := range samples {
		flags := int64(1 << 16)
		if s.Sync {
			flags = 0
		}
		table, data = append(table, words(s.Duration, int64(len(s.Data)), flags, s.Offset)...), append(data, s.Data...)
	}
	moof := func(dataAt int) []byte {
		at := samples[0].DecodeTime
		return box("moof", box("mfhd", words(0, 1)), box("traf", box("tfhd", words(0x20000, 1)), box("tfdt", words(1<<24, at>>32, at)),
			box("trun", words(1<<24|0xf01, int64(len(samples)), int64(dataAt)), table)))
	}
	return join(moof(len(moof(0))+8), box("mdat", data))
}

// fragments writes a fragment for every few samples.
func fragments(samples []cmaf.Sample, each int) (b []byte) {
	for some := range slices.Chunk(samples, each) {
		b = join(b, box("prft", words(0, 1, 0, 0, 0)), fragment(some))
	}
	return b
}

func content(k int64) []byte { return fmt.Appendf(nil, "frame %d", k) }

// pictures returns the frames [from, to), with a keyframe at each slot's start.
func pictures(from, to int64) (samples []cmaf.Sample) {
	g := newChannel(true).Tracks[video].Grid
	for k := from; k < to; k++ {
		samples = append(samples, cmaf.Sample{DecodeTime: k * 1001, Duration: 1001, Sync: k == g.FirstFrame(g.SlotOf(k)), Data: content(k)})
	}
	return samples
}

func sound(from, to int64) (samples []cmaf.Sample) {
	for k := from; k < to; k++ {
		samples = append(samples, cmaf.Sample{DecodeTime: k * 1024, Duration: 1024, Data: content(k)})
	}
	return samples
}

func changed(samples []cmaf.Sample, change func(i int, s *cmaf.Sample)) []cmaf.Sample {
	samples = slices.Clone(samples)
	for i := range samples {
		change(i, &samples[i])
	}
	return samples
}

// rig is a Host and a Store that keep what they are told.
type rig struct {
	cmsd     string
	evidence []outcome.Evidence

	signals []cue.Signal

	incomplete, discounted     []timeline.Slot
	announced                  [][]byte
	from                       Sender
	run                        string
	runInits                   map[trackRun][]byte
	flaws                      map[timeline.Slot]outcome.Flaws
	siblingInReach, hasNoSlots bool
	standsBy                   bool     // it has been released
	siblingIsCutOff            bool     // it answers no question
	sibling                    *rig     // the site's other store, which takes the slots from movesAt
	handovers                  []func() // on their way there
	full                       bool     // no draft can be opened
	*testing.T
	ch             *config.Channel
	tracks         [2]Track
	progressSource ProgressSource
	now            time.Duration // since the epoch, by both clocks

	own            [2][]byte
	sureAt         time.Duration // of those
	rivals         store.RivalInits
	published      []byte        // the init segment of every slot's format
	horizon        timeline.Slot // if not 0, the first slot that is too far ahead
	movesAt        timeline.Slot // if not 0, the first slot that another store takes
	publishedBelow timeline.Slot // earlier slots are old, and no gaps
	gapsBelow      timeline.Slot // the first slot that is not too late
	lateBelow      timeline.Slot // earlier slots are gaps whose copies the store takes
	events         []string
	saved          []saved
	stated         store.ProgressReport
	partialUploads map[store.Ref][][]byte
	unclosed       int // drafts
	kept           []timeline.Slot
	meanwhile      func() // runs whenever a request sleeps

	savedOffset time.Duration // of the source, by the store
}

type trackRun struct {
	track int
	run   string
}

type saved struct {
	keyframes outcome.Keyframes
	store.Ref
	init, segment []byte
	passed        bool
}

func newRig(t *testing.T, external bool) *rig {
	return &rig{
		T: t, ch: newChannel(external), now: 34 * time.Second, own: [2][]byte{goodInit, stereo}, partialUploads: map[store.Ref][][]byte{},
		runInits: map[trackRun][]byte{}, flaws: map[timeline.Slot]outcome.Flaws{},
	}
}

// newNamedRig has an outside encoder that names its run, and has sent its init segments.
func newNamedRig(t *testing.T) *rig { return newRig(t, true).as("A", audio).as("A", video) }

func (r *rig) say(format string, args ...any) {
	r.events = append(r.events, fmt.Sprintf(format, args...))
}

func (r *rig) Now() timeline.Instant {
	return timeline.Instant{Mono: r.now, Wall: r.ch.Epoch.Add(r.now)}
}
func (r *rig) Sleep(d time.Duration) {
	if r.now += d; r.meanwhile != nil {
		r.meanwhile()
	}
}
func (r *rig) Incarnation() Incarnation                          { return r }
func (r *rig) Do(call func(Store, timeline.Instant) error) error { return call(r, r.Now()) }
func (r *rig) Open(ref store.Ref) (Draft, error) {
	if r.full {
		return nil, errors.New("no room")
	}
	r.unclosed++
	return &draft{r, saved{Ref: ref}}, nil
}
func (r *rig) PassOn(ref store.Ref) Draft {
	r.unclosed++
	return &draft{r, saved{Ref: ref, passed: true}}
}
func (r *rig) Kept(ref store.Ref, _ Copy) { r.kept = append(r.kept, ref.Slot) }
func (r *rig) KeepPartialUpload(ref store.Ref, partialUpload []byte) error {
	if r.full {
		return errors.New("no room")
	}
	r.partialUploads[ref] = append(r.partialUploads[ref], partialUpload)
	return nil
}
func (r *rig) Booking(ref store.Ref) (booked bool, endsIn time.Duration) {
	return ref.Slot < r.ch.End && r.ch.Carries(ref.Track, ref.Slot), r.ch.Segment.Times(ref.Slot+1) - r.now
}
func (r *rig) PartialUploads(ref store.Ref) [][]byte { return r.partialUploads[ref] }

// restart loses all that is not on disk.
func (r *rig) restart() { r.tracks, r.progressSource, r.unclosed = [2]Track{}, ProgressSource{}, 0 }

func (r *rig) Dropped(ref store.Ref, err error) { r.say("dropped %d: %s", ref.Slot, CauseOf(err).Word) }

func (r *rig) PutInit(_ *config.Channel, track int, segment []byte, _ timeline.Instant) error {
	r.own[track] = segment
	return nil
}
func (r *rig) OwnInit(_ *config.Channel, track int) ([]byte, bool) {
	return r.own[track], r.now >= r.sureAt
}
func (r *rig) PutRunInit(ref store.Ref, run string, segment []byte, _ timeline.Instant) error {
	r.runInits[trackRun{ref.Track, run}] = segment
	return nil
}
func (r *rig) RunInit(ref store.Ref, run string) ([]byte, bool) {
	return r.runInits[trackRun{ref.Track, run}], r.now >= r.sureAt
}
func (r *rig) NoteFlaws(ref store.Ref, flaws outcome.Flaws) { r.flaws[ref.Slot] = flaws }
func (r *rig) NoteEvidence(_ store.Ref, e outcome.Evidence, _ timeline.Instant) {
	r.evidence = append(r.evidence, e)
}

func (r *rig) PlannedStore(ref store.Ref) string {
	if r.sibling != nil && r.movesAt != 0 && ref.Slot >= r.movesAt {
		return "sibling"
	}
	return ""
}
func (r *rig) Latest(*config.Channel) *config.Channel { return r.ch }
func (r *rig) OtherStores(*config.Channel) []string {
	if r.sibling != nil {
		return []string{"sibling"}
	}
	return nil
}
func (r *rig) HandOver(to string, ref store.Ref, run string, handover []byte) error {
	r.ShareRun(to, ref, run, handover)
	return nil
}
func (r *rig) ShareRun(_ string, ref store.Ref, run string, handover []byte) {
	r.handovers = append(r.handovers, func() {
		if err := r.sibling.adopt(ref.Track, run, handover); err != nil {
			r.Fatal(err)
		}
	})
}
func (r *rig) ShareRunNow(to string, ref store.Ref, run string, handover []byte) error {
	r.ShareRun(to, ref, run, handover)
	if r.standsBy && !r.siblingInReach {
		return errors.New("the present store cannot be told")
	}
	if r.siblingInReach {
		last := len(r.handovers) - 1
		r.handovers[last]()
		r.handovers = r.handovers[:last]
	}
	return nil
}
func (r *rig) StandsBy(*config.Channel, string) bool { return r.sibling.standsBy }
func (r *rig) StoreToAsk(*config.Channel) string {
	if r.hasNoSlots {
		return "sibling"
	}
	return ""
}
func (r *rig) AskForRun(_ string, ref store.Ref, run string) ([]byte, error) {
	if r.siblingIsCutOff {
		return nil, errors.New("no answer")
	}
	u := r.sibling.begin(ref.Track)
	defer u.Abort()
	u.Run = run
	handover, err := u.DescribeRun()
	return handover, errors.Join(err, u.Close())
}
func (r *rig) AnnounceInit(_ *config.Channel, _ int, segment []byte, _ timeline.Instant) {
	r.announced = append(r.announced, segment)
}
func (r *rig) RivalInits(*config.Channel, int) store.RivalInits { return r.rivals }
func (r *rig) PublishedInit(store.Ref) []byte                   { return r.published }
func (r *rig) Progress(store.Ref, timeline.Instant)             {}
func (r *rig) Discount(ref store.Ref)                           { r.discounted = append(r.discounted, ref.Slot) }
func (r *rig) MarkIncomplete(ref store.Ref, _ timeline.Instant) {
	r.incomplete = append(r.incomplete, ref.Slot)
}
func (r *rig) Short(ref store.Ref, _ timeline.Instant)                              { r.say("short %d", ref.Slot) }
func (r *rig) Refused(ref store.Ref, _ timeline.Instant)                            { r.say("refused %d", ref.Slot) }
func (r *rig) SourceOffset(*config.Channel) time.Duration                           { return r.savedOffset }
func (r *rig) State(_ *config.Channel, st store.ProgressReport, _ timeline.Instant) { r.stated = st }

func (r *rig) Signal(_ *config.Channel, s cue.Signal, _ timeline.Instant) error {
	r.signals = append(r.signals, s)
	return nil
}

func (r *rig) IsGap(ref store.Ref) bool { return ref.Slot < r.lateBelow }

func (r *rig) Begin(ref store.Ref, _ timeline.Instant) (bool, error) {
	if ref.Slot < r.publishedBelow {
		return false, store.ErrNotNeeded
	}
	if ref.Slot < r.gapsBelow {
		return false, store.ErrTooLate
	}
	if r.movesAt != 0 && ref.Slot >= r.movesAt {
		return false, store.ErrNotMine
	}
	booked, _ := r.Booking(ref)
	return booked, nil
}

func (r *rig) Complete(ref store.Ref, _ store.Copy, _ []byte, _ timeline.Instant) error {
	if r.horizon != 0 && ref.Slot >= r.horizon {
		return store.ErrOutOfTime
	}
	r.say("complete %d", ref.Slot)
	return nil
}

type draft struct {
	rig *rig
	saved
}

func (d *draft) Write(p []byte) error { d.segment = append(d.segment, p...); return nil }
func (d *draft) Pause() error         { return nil }
func (d *draft) Close()               { d.rig.unclosed-- }

// checkKeyframes wants a keyframe in the bytes wherever a copy's Value says that it can be cut.
func (d *draft) checkKeyframes(c Copy) {
	init, _ := cmaf.ParseInit(c.Init)
	samples, err := cmaf.Samples(d.segment, init)
	for k := range c.Value.Keyframes.Each {
		if err != nil || init.Kind != cmaf.Video || k < 1 || k >= int64(len(samples)) || !samples[k].Sync {
			d.rig.Errorf("slot %d cannot be cut at frame %d: %v", c.Slot, k, err)
		}
	}
}

func (d *draft) Save(c Copy, done func(store.Location, error)) {
	want := outcome.Of(d.segment)
	want.Provenance, want.Keyframes = c.Evidence.Provenance(), c.Value.Keyframes
	if want.Init = outcome.DigestOf(c.Init); c.Value != want {
		d.rig.Errorf("the Value of slot %d is not that of its bytes", c.Slot)
	}
	if !c.Value.Keyframes.IsZero() {
		d.checkKeyframes(c)
	}
	d.init, d.keyframes = c.Init, c.Value.Keyframes
	d.rig.saved = append(d.rig.saved, d.saved)
	done(store.Location{}, nil)
}

func (r *rig) begin(track int) *Upload {
	u := new(Upload)
	u.Reset(Request{Host: r, Channel: r.ch, Index: track, Track: &r.tracks[track], ProgressSource: &r.progressSource, From: r.from, Run: r.run, CMSD: r.cmsd})
	return u
}

// upload sends one request in pieces of a size.
func (r *rig) upload(track, piece int, body []byte) (note string, err error) {
	u := r.begin(track)
	defer u.Abort()
	for p := range slices.Chunk(body, piece) {
		if err := u.Write(p); err != nil {
			return "", err
		}
	}
	if err := u.Close(); err != nil {
		return "", err
	}
	answer, ready := u.Answer()
	for ; !ready; answer, ready = u.Answer() {
		r.now += RecheckEvery
	}
	return answer.Note, answer.Err
}

// adopt takes a handover.
func (r *rig) adopt(track int, run string, handover []byte) error {
	u := r.begin(track)
	defer u.Abort()
	u.Run = run
	if err := u.Adopt(handover); err != nil {
		return err
	}
	return u.Close()
}

// put sends requests that must succeed.
func (r *rig) put(track int, bodies ...[]byte) {
	r.Helper()
	for _, body := range bodies {
		if _, err := r.upload(track, 13, body); err != nil {
			r.Fatal(err)
		}
	}
}

func (r *rig) pass(d time.Duration) {
	for end := r.now + d; r.now < end; {
		r.now += min(store.StateEvery, end-r.now)
		r.progressSource.Tick(r, r.ch, time.Minute)
		for i := range r.tracks {
			r.tracks[i].Tick(r, r.ch)
		}
	}
}

func (r *rig) expect(events string) {
	r.Helper()
	if got := strings.Join(r.events, ", "); got != events {
		r.Errorf("the store heard %q; want %q", got, events)
	}
}

// shown checks that each saved copy is exactly a slot on the track's grid, and that its init states when
// its presentation starts. It returns when each frame is presented, in ticks, by its content.
func (r *rig) shown() map[string]int64 {
	r.Helper()
	times := map[string]int64{}
	for _, c := range r.saved {
		g := r.ch.Tracks[c.Track].Grid
		in, _ := cmaf.ParseInit(c.init)
		samples, err := cmaf.Samples(c.segment, in)
		if err != nil || in.Timescale != g.Timescale || in.Edit != 0 || int64(len(samples)) != g.Frames(c.Slot) || !samples[0].Sync {
			r.Fatalf("slot %d has %d frames under %+v: %v", c.Slot, len(samples), in, err)
		}
		var at []int64
		for i, s := range samples {
			if s.DecodeTime != g.Name(c.Slot)+int64(i)*g.FrameTicks || s.Duration != g.FrameTicks {
				r.Fatalf("frame %d of slot %d is off the grid: %+v", i, c.Slot, s)
			}
			times[string(s.Data)], at = s.DecodeTime+s.Offset, append(at, s.DecodeTime+s.Offset)
		}
		for i, t := range slices.Sorted(slices.Values(at)) {
			if t != g.Name(c.Slot)+in.Delay+int64(i)*g.FrameTicks {
				r.Fatalf("slot %d presents its frame %d at %d, with a delay of %d", c.Slot, i, t, in.Delay)
			}
		}
	}
	return times
}

// expectShown checks that exactly the frames [from, to) are saved, each presented late ticks after its own time.
func (r *rig) expectShown(track int, from, to, late int64) {
	r.Helper()
	times := r.shown()
	for k := from; k < to; k++ {
		if at, ok := times[string(content(k))]; !ok || at != r.ch.Tracks[track].Grid.DecodeTime(k)+late || len(times) != int(to-from) {
			r.Fatalf("of %d frames, frame %d is presented at %d (%v), after %v", len(times), k, at, ok, r.events)
		}
	}
}
