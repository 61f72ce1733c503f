package synthetic_test

import (
	"bytes"
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
)

const (
	step    = 5 * time.Millisecond
	segment = 2 * time.Second
	seed    = 7
	delay   = 40 * time.Millisecond
	jitter  = 20 * time.Millisecond
)

var start = time.Date(2031, 5, 4, 12, 0, 0, 0, time.UTC) // of a slot

// world is the real source and one site's encoder on a fake clock, and a store that only judges.
type world struct {
	hasStreams bool

	t       *testing.T
	cluster *config.Cluster
	ch      *config.Channel
	start   time.Time
	now     time.Duration
	skew    time.Duration // of the encoder's host
	source  *source.Source
	encoder *synthetic.Encoder
	unread  []feed.Frame // sent while there was no encoder
	log     bytes.Buffer

	refuse   func(*synthetic.Upload) (status int, refused bool)
	inits    map[trackAt][]byte
	open     map[*synthetic.Upload]*request
	ended    []*request // and not yet answered
	requests []*request
	stated   []wire.ProgressReport // the newest
	life     uint64
}

type trackAt struct {
	store   string
	channel string
	track   int
}

type request struct {
	*synthetic.Upload
	body         []byte
	parts        int
	began, ended time.Duration
	status       int
	verdict      ingest.Verdict
}

// newWorld has one channel: 60000/1001 with half-rate renditions, and audio.
func newWorld(t *testing.T, at time.Time, edit func(*config.Cluster)) *world {
	c := &config.Cluster{Window: 10, MaxSourceSkew: 2 * time.Minute, Source: &config.Source{Seed: seed}}
	c.Source.Inputs[0] = config.Input{Delay: delay, Jitter: jitter}
	c.Sites[0] = config.Site{Name: "a", Encoders: []config.Encoder{{Name: "e"}}, Stores: []config.Store{{Name: "s"}}}
	c.Channels = []*config.Channel{local.ReferenceChannel(0, 0.05, at)}
	if edit != nil {
		edit(c)
	}
	w := &world{t: t, cluster: c, ch: c.Channels[0], start: at, inits: map[trackAt][]byte{}}
	w.source = source.New(c, source.Shard{}, func(_ outcome.Site, _ string, frames []feed.Frame) {
		if w.encoder != nil {
			w.encoder.Receive(frames, 0, w.instant())
		} else {
			w.unread = append(w.unread, frames...)
		}
	}, at)
	w.restart()
	return w
}

func (w *world) instant() timeline.Instant {
	return timeline.Instant{Mono: w.now, Wall: w.start.Add(w.now + w.skew)}
}

func (w *world) restart() {
	w.open, w.ended = map[*synthetic.Upload]*request{}, nil
	w.life++
	w.encoder = synthetic.New(synthetic.Options{
		Cluster: w.cluster, Name: "e", Life: w.life, Log: slog.New(slog.NewTextHandler(&w.log, nil)),
		Send: w.receive, State: func(_ string, all []wire.ProgressReport) { w.stated = all },
		HasStreams: func() bool { return w.hasStreams },
	})
}

func (w *world) receive(p synthetic.Part) {
	r := w.open[p.Upload]
	if (r == nil) != (p.From == 0) {
		w.t.Fatalf("a part from frame %d, of an upload that is open: %v", p.From, r != nil)
	}
	if r == nil {
		r = &request{Upload: p.Upload, began: w.now}
		w.open[p.Upload], w.requests = r, append(w.requests, r)
	}
	r.body = p.Append(r.body)
	if r.parts++; p.Last {
		delete(w.open, p.Upload)
		r.ended, w.ended = w.now, append(w.ended, r)
	}
}

// run goes on until a time after the start. The store answers each request one step after its end.
func (w *world) run(until time.Duration) {
	for w.now < until {
		w.now += step
		if w.encoder != nil {
			ended := w.ended
			w.ended = nil
			for _, r := range ended {
				r.status = w.judge(r)
				w.encoder.Answered(r.Upload, r.status, "", w.instant())
			}
			if w.now%synthetic.TickEvery == step {
				w.encoder.Tick(w.instant())
			}
		}
		w.source.Advance(w.start.Add(w.now))
	}
}

func (w *world) judge(r *request) int {
	if w.refuse != nil {
		if status, refused := w.refuse(r.Upload); refused {
			return status
		}
	}
	sink := &sink{w: w, r: r, at: trackAt{r.Store, r.Channel.Name, r.Track}}
	if w.inits[sink.at] == nil && !r.Init {
		return http.StatusPreconditionFailed
	}
	var in ingest.Upload
	in.Reset(ingest.Request{Host: sink, Channel: r.Channel, Index: r.Track, Track: new(ingest.Track), ProgressSource: new(ingest.ProgressSource)})
	err := in.Write(r.body)
	if err == nil {
		err = in.Close()
	}
	if err != nil {
		w.t.Fatalf("%s: %v", r.AppendPath(nil), err)
	}
	return http.StatusOK
}

// sink is the adapter's host, store and disk for one request.
type sink struct {
	ingest.Host
	ingest.Store
	ingest.Draft
	w  *world
	r  *request
	at trackAt
}

func (s *sink) Now() timeline.Instant                                       { return s.w.instant() }
func (s *sink) Incarnation() ingest.Incarnation                             { return s }
func (s *sink) Do(call func(ingest.Store, timeline.Instant) error) error    { return call(s, s.Now()) }
func (s *sink) OwnInit(*config.Channel, int) ([]byte, bool)                 { return s.w.inits[s.at], true }
func (s *sink) AnnounceInit(*config.Channel, int, []byte, timeline.Instant) {}
func (s *sink) Latest(ch *config.Channel) *config.Channel                   { return ch }
func (s *sink) Signal(*config.Channel, cue.Signal, timeline.Instant) error  { return nil }
func (s *sink) RivalInits(*config.Channel, int) (none store.RivalInits)     { return none }
func (s *sink) MarkIncomplete(store.Ref, timeline.Instant)                  {}
func (s *sink) Short(store.Ref, timeline.Instant)                           { s.r.verdict = ingest.Short }
func (s *sink) Open(store.Ref) (ingest.Draft, error)                        { return s, nil }
func (s *sink) Write([]byte) error                                          { return nil }
func (s *sink) Pause() error                                                { return nil }
func (s *sink) Close()                                                      {}

func (s *sink) PutInit(_ *config.Channel, _ int, segment []byte, _ timeline.Instant) error {
	s.w.inits[s.at] = segment
	return nil
}

func (*sink) IsGap(store.Ref) bool { return false }

func (s *sink) Begin(ref store.Ref, _ timeline.Instant) (bool, error) {
	if ref.Slot != s.r.Slot {
		s.w.t.Fatalf("slot %d went out under the name of slot %d", ref.Slot, s.r.Slot)
	}
	return true, nil
}

func (s *sink) Save(c ingest.Copy, _ func(store.Location, error)) {
	if !c.Value.Matches(s.r.body) {
		s.w.t.Fatalf("slot %d is not in the channel's own form", c.Slot)
	}
}

func (w *world) inject(f source.Fault) {
	w.t.Helper()
	if _, err := w.source.Inject(f, w.start.Add(w.now)); err != nil {
		w.t.Fatal(err)
	}
}

// taken returns the accepted uploads of the first channel's slot i, counted from the start.
func (w *world) taken(track int, i int64) []*request {
	return slices.DeleteFunc(slices.Clone(w.requests), func(r *request) bool {
		return r.Init || r.status != http.StatusOK || r.Channel.Name != w.ch.Name || r.Track != track || r.Slot != w.ch.SlotAt(w.start)+i
	})
}

// expect checks what became of each slot on every track: C for a complete copy with exactly the
// expected bytes, S for a short one, and - for none.
func (w *world) expect(slots ...string) {
	w.t.Helper()
	for track := range w.ch.Tracks {
		w.expectTrack(track, slots...)
	}
}

func (w *world) expectTrack(track int, slots ...string) {
	w.t.Helper()
	got := make([]string, len(slots))
	for i := range got {
		for _, r := range w.taken(track, int64(i)) {
			switch {
			case r.verdict != ingest.Complete:
				got[i] += "S"
			case bytes.Equal(r.body, picture.Segment(w.ch, track, r.Slot, seed, 0)):
				got[i] += "C"
			default:
				got[i] += "?"
			}
		}
		if got[i] == "" {
			got[i] = "-"
		}
	}
	if !slices.Equal(got, slots) {
		w.t.Errorf("track %s: got %v, want %v", w.ch.Tracks[track].Name, got, slots)
	}
}

// expectPending checks the newest progress report: every track owes the slots [from, to), counted from the start.
func (w *world) expectPending(from, to int64) {
	w.t.Helper()
	first := w.ch.SlotAt(w.start)
	for track, got := range w.stated[0].Pending {
		if want := []wire.Pending{{From: first + from, To: first + to}}; !slices.Equal(got, want) {
			w.t.Errorf("track %d owes %v, want %v", track, got, want)
		}
	}
}
