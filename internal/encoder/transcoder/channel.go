// Package transcoder turns a channel's MPEG-TS feed into its tracks at one site. The feed's own timestamps
// and the cluster file's offset place every frame, so sites agree with no word between them.
//
// ffmpeg decodes and encodes, and hides whatever it can. So it is never shown a loss: each ffmpeg is one
// Run, which gets an unbroken piece of one stream from a keyframe on, and ends where that piece does. A slot
// is complete only if it lies wholly within one run. See journal/contribution-feed.md.
//
// A Channel is a state machine. It starts no goroutine, reads no clock, does no I/O and saves nothing:
// its host calls it under the uploader's lock.
package transcoder

import (
	"cmp"
	"log/slog"
	"reflect"
	"slices"
	"time"

	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

const (
	// silence is how long a stream may bring nothing before it counts as stopped.
	silence = 2 * time.Second
	// missedTicks is a time between ticks which shows that the encoder was not running.
	missedTicks = 500 * time.Millisecond
	// soundSkew is how far the timestamps of sound and pictures that arrive together may be apart.
	soundSkew = 10 * time.Second
	// sayEvery spaces the log lines about one kind of trouble.
	sayEvery = 10 * time.Second

	makesNothing = "no pictures are being encoded"
)

// Channel is one feed at one site.
type Channel struct {
	out    *uploader.Channel
	launch func(*Run) Process
	log    *slog.Logger

	cfg     *config.Channel
	maxSkew time.Duration
	now     timeline.Instant // of the call under way

	demuxer    mpegts.Demuxer
	streams    []*mpegts.Stream // of the programme
	pictures   choice
	video      *mpegts.Stream // which that has settled on
	sounds     []choice       // by track
	receivedAt time.Duration  // when bytes last came
	tabledAt   time.Duration  // and when a table did
	tickedAt   time.Duration
	heardAt    map[*mpegts.Stream]time.Duration
	heardOf    map[*mpegts.Stream]*sound
	played     map[*mpegts.Stream]bool // it has brought something
	form       mpegts.Form
	opening    opening
	preferred  int // the transfer function that SEI gives for the present sequence, or 0
	pace       pace
	reorder    reorder
	thinning   thinning
	clock      clock
	credit     credit

	runs       []*Run
	failures   map[lane]string // why ffmpeg last ended, unless it has made a slot since
	early      []early
	launchAt   time.Duration // the earliest that a run may replace one
	encodingAt time.Duration // when there last was a run of pictures
	saidAt     map[string]time.Duration
}

// New returns a Channel that hands its segments to out. Call Configure next.
func New(out *uploader.Channel, launch func(*Run) Process, log *slog.Logger, now timeline.Instant) *Channel {
	ch := &Channel{out: out, launch: launch, log: log, now: now, encodingAt: now.Mono, saidAt: map[string]time.Duration{}}
	ch.heardOf, ch.played, ch.failures = map[*mpegts.Stream]*sound{}, map[*mpegts.Stream]bool{}, map[lane]string{}
	ch.demuxer = mpegts.Demuxer{Provisional: true, OnProgramme: ch.programme, OnUnit: ch.unit, OnLoss: ch.loss, OnCue: ch.cue}
	return ch
}

// Configure follows a change of the cluster file that leaves the channel's fingerprint as it was.
func (ch *Channel) Configure(cfg *config.Channel, maxSkew time.Duration, tenures config.Tenures) {
	changed := !reflect.DeepEqual(cfg, ch.cfg)
	ch.cfg, ch.maxSkew = cfg, maxSkew
	ch.demuxer.Choose(cfg.Feed.Program)
	ch.choosePictures()
	ch.chooseSounds()
	for _, r := range ch.runs {
		if current := ch.current(); changed && r.from > current && !r.fitsPlan(current) {
			r.abort() // it has not begun
		} else if changed {
			r.until = min(r.until, ch.planEnd(max(r.from, current)))
		}
	}
	ch.discardEarly(func(o config.FeedOffset) bool { return !slices.Contains(cfg.Feed.Offsets, o) })
	ch.out.Route(cfg, tenures)
}

// Close ends the runs and the uploads.
func (ch *Channel) Close() {
	for _, r := range ch.runs {
		r.abort()
	}
	ch.out.Close()
}

// Receive takes the feed's next bytes.
func (ch *Channel) Receive(p []byte, now timeline.Instant) {
	ch.now, ch.receivedAt = now, now.Mono
	tables := ch.demuxer.Tables()
	_, _ = ch.demuxer.Write(p) // it never fails
	if ch.demuxer.Tables() != tables {
		ch.tabledAt = now.Mono
	}
}

func (ch *Channel) programme(streams []*mpegts.Stream) {
	before := ch.heardAt
	ch.streams, ch.heardAt = streams, map[*mpegts.Stream]time.Duration{}
	for _, s := range streams {
		ch.heardAt[s] = cmp.Or(before[s], ch.now.Mono)
	}
	for s := range before {
		if !slices.Contains(streams, s) {
			delete(ch.heardOf, s)
			delete(ch.played, s)
		}
	}
	ch.choosePictures()
	ch.chooseSounds()
	// A sound that has gone, or is now labelled as something else, leaves its track at once.
	for _, r := range ch.runs {
		if r.lane != picturesLane && r.input.stream != ch.sourceOf(r.lane) {
			r.cut()
		}
	}
}

func (ch *Channel) loss(s *mpegts.Stream) {
	for stream, sound := range ch.heardOf {
		if s == stream || s == ch.video { // then the timestamps may have jumped
			sound.lose()
		}
	}
	for _, r := range ch.runs {
		if r.reads(s) || s == ch.video && !r.ending {
			ch.say("some of the feed was lost or damaged, so its slots are short at this site until the next keyframe", "slot", ch.current())
			r.cut()
		}
	}
}

func (ch *Channel) unit(u mpegts.Unit) {
	if u.Stream.Kind == mpegts.Sound && u.Timed && ch.pace.begun && mpegts.Between(ch.pace.last, u.DTS).Abs() > soundSkew {
		ch.loss(u.Stream)
		return
	}
	ch.heardAt[u.Stream], ch.played[u.Stream] = ch.now.Mono, true
	switch {
	case u.Stream.Kind == mpegts.Sound:
		u = ch.hearSound(u)
	case u.Stream != ch.video:
	case u.Timed:
		ch.picture(u)
	default:
		ch.pace.fields += ch.form.CountFields(u)
	}
	for _, r := range ch.runs {
		r.feed(u)
	}
}

func (ch *Channel) picture(u mpegts.Unit) {
	bridged := ch.reorder.bridges(u, &ch.pace, ch.grid().Rate)
	follows := ch.pace.follows(u.DTS, ch.grid().Rate) || bridged
	if ch.thinning.lacks(ch.form.Order(u), u.PTS, &ch.pace, ch.grid().Rate) || !follows {
		ch.loss(u.Stream)
	}
	if form, ok := u.Form(); ok {
		if form.Fields && ch.form.Width == 0 {
			ch.pace.steps = nil // a field may have been counted as a frame
		}
		ch.form = form
		ch.pace.state(form.Frame)
	}
	if u.Key {
		transfer, startsSequence := u.PreferredTransfer()
		if transfer != 0 || startsSequence {
			ch.preferred = transfer
		}
		ch.form.Transfer = cmp.Or(ch.preferred, ch.form.Transfer)
	}
	ch.pace.fields = ch.form.CountFields(u)
	ch.follow(u)
	if u.Key {
		ch.opening.note(ch.form.VideoFormat, ch.current() >= ch.cfg.First)
		ch.followFormat(u)
		ch.cover(u)
	}
}

func (ch *Channel) cue(section []byte) {
	ch.out.SetTime(ch.sourceNow(), ch.clock.timed)
	// The cue's own time is rounded down, so this is rounded up. A splice on a slot's boundary then stays there.
	offset := -(-ch.cueOffset(section)).Unwrap(0)
	if err := ch.out.Cue(section, offset); err != nil {
		ch.say("an SCTE-35 section of the feed cannot be read, and is passed over", "cause", err)
	}
}

// Tick ends runs that are over or stuck, and tells the uploader the time and what is pending. Call it before the uploader's.
func (ch *Channel) Tick(now timeline.Instant) {
	// An encoder that was not running has heard no silence: the feed may be waiting in its socket.
	if missed := now.Mono - ch.tickedAt; missed > missedTicks {
		for s, at := range ch.heardAt {
			ch.heardAt[s] = min(at+missed, now.Mono)
		}
	}
	ch.now, ch.tickedAt = now, now.Mono
	ch.out.SetTime(ch.sourceNow(), ch.clock.timed)
	ch.runs = slices.DeleteFunc(ch.runs, func(r *Run) bool { return r.over })
	for _, r := range ch.runs {
		if r.lane == picturesLane {
			ch.encodingAt = now.Mono
		}
		r.tick()
	}
	if ch.video != nil && ch.isEmpty(ch.video) {
		ch.choosePictures()
	}
	if ch.onAir() && now.Mono-ch.encodingAt >= sayEvery && now.Mono >= ch.saidAt[makesNothing] {
		status := ch.Status()
		ch.say(makesNothing, "cause", status.Condition, "detail", status.Detail)
	}
}

// madeSlot notes that a lane works. From then on the programme is the channel's own: its input may have carried another before it started.
func (ch *Channel) madeSlot(l lane) {
	delete(ch.failures, l)
	ch.demuxer.Provisional = false
}

func (ch *Channel) onAir() bool { return ch.cfg.First <= ch.current() && ch.current() < ch.cfg.End }

func (ch *Channel) heard(s *mpegts.Stream) bool { return ch.now.Mono-ch.heardAt[s] < silence }

func (ch *Channel) say(message string, args ...any) {
	if ch.now.Mono >= ch.saidAt[message] {
		ch.saidAt[message] = ch.now.Mono + sayEvery
		ch.log.Warn(message, args...)
	}
}
