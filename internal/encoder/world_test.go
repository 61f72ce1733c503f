package encoder_test

import (
	"bytes"
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"time"

	"lockstep/internal/cmaf"
	"lockstep/internal/config"
	"lockstep/internal/encoder"
	"lockstep/internal/feed"
	"lockstep/internal/local"
	"lockstep/internal/outcome"
	"lockstep/internal/picture"
	"lockstep/internal/source"
	"lockstep/internal/store/ingest"
	"lockstep/internal/timeline"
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
	t       *testing.T
	cluster *config.Cluster
	ch      *config.Channel
	start   time.Time
	now     time.Duration
	skew    time.Duration // of the encoder's host
	source  *source.Source
	encoder *encoder.Encoder
	unread  []feed.Frame // sent while there was no encoder
	log     bytes.Buffer

	refuse   func(*encoder.Upload) (status int, refused bool)
	inits    map[trackAt]cmaf.Init
	open     map[*encoder.Upload]*request
	ended    []*request // and not yet answered
	requests []*request
}

type trackAt struct {
	store   string
	channel string
	track   int
}

type request struct {
	*encoder.Upload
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
	w := &world{t: t, cluster: c, ch: c.Channels[0], start: at, inits: map[trackAt]cmaf.Init{}}
	w.source = source.New(c, func(_ outcome.Site, _ string, frames []feed.Frame) {
		if w.encoder != nil {
			w.encoder.Receive(frames, w.instant())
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
	w.open, w.ended = map[*encoder.Upload]*request{}, nil
	w.encoder = encoder.New(encoder.Options{Cluster: w.cluster, Name: "e", Send: w.receive, Log: slog.New(slog.NewTextHandler(&w.log, nil))})
}

func (w *world) receive(p encoder.Part) {
	r := w.open[p.Upload]
	if (r == nil) != (p.From == 0) {
		w.t.Fatalf("a part from frame %d, of an upload that is open: %v", p.From, r != nil)
	}
	if r == nil {
		r = &request{Upload: p.Upload, began: w.now}
		w.open[p.Upload], w.requests = r, append(w.requests, r)
	}
	for rest, more := p, true; more; {
		var chunk encoder.Part
		chunk, rest, more = rest.Split()
		r.body = chunk.Append(r.body)
	}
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
			if w.now%encoder.TickEvery == step {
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
	sink := &sink{w, r, trackAt{r.Store, r.Channel.Name, r.Track}}
	if _, known := sink.Init(); !known && !r.Init {
		return http.StatusPreconditionFailed
	}
	in := ingest.New(&r.Channel.Tracks[r.Track], sink)
	err := in.Write(r.body)
	if err == nil {
		err = in.Close()
	}
	if err != nil {
		w.t.Fatalf("%s: %v", r.AppendPath(nil), err)
	}
	return http.StatusOK
}

type sink struct {
	w  *world
	r  *request
	at trackAt
}

func (s *sink) PutInit(_ []byte, in cmaf.Init) error { s.w.inits[s.at] = in; return nil }
func (s *sink) Init() (cmaf.Init, bool)              { in, ok := s.w.inits[s.at]; return in, ok }
func (s *sink) Begin(timeline.Slot) error            { return nil }
func (s *sink) Bytes([]byte) error                   { return nil }
func (s *sink) Progress(time.Duration) error         { return nil }

func (s *sink) End(c ingest.Copy) error {
	if s.r.verdict = c.Verdict; c.Slot != s.r.Slot {
		s.w.t.Fatalf("slot %d went out under the name of slot %d", c.Slot, s.r.Slot)
	}
	return nil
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
