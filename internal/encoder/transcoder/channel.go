package transcoder

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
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

// Channel is one input of a channel, at one site.
type Channel struct {
	*common
	which  anchor.Input
	source config.FeedSource
	log    *slog.Logger

	reading  bool // a store has answered
	unread   []arrival
	recorded anchor.Selection
	anchors  []anchor.Anchor // of the present time base
	kept     kept

	// Where the plan has changed the input's source, each feed has the slots [from, until).
	from, until          timeline.Slot
	replaces, replacedBy *Channel
	replacedAt           time.Duration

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
	preferred  int // the transfer function that SEI gives for the present sequence, or 0
	pace       pace
	reorder    reorder
	thinning   thinning
	clock      clock
	credit     credit

	runs       []*Run
	failures   map[lane]string // why ffmpeg last ended, unless it has made a slot since
	early      []early
	madeTo     timeline.Slot // one past the last of which it has made any track
	launchAt   time.Duration // the earliest that a run may replace one
	encodingAt time.Duration // when there last was a run of pictures, or no need of one
	saidAt     map[string]time.Duration
}

func newChannel(c *common, which anchor.Input, log *slog.Logger) *Channel {
	ch := &Channel{common: c, which: which, log: log.With("input", which), until: config.Forever, encodingAt: c.now.Mono, saidAt: map[string]time.Duration{}}
	ch.heardOf, ch.played, ch.failures = map[*mpegts.Stream]*sound{}, map[*mpegts.Stream]bool{}, map[lane]string{}
	ch.demuxer = mpegts.Demuxer{
		Provisional: true, OnProgramme: ch.programme, OnUnit: ch.arrive,
		OnLoss: func(s *mpegts.Stream) { ch.admit(event{unit: mpegts.Unit{Stream: s}, lost: true}) },
		OnCue:  func(section []byte) { ch.admit(event{cue: slices.Clone(section)}) },
	}
	return ch
}

// followPlan takes a change of the channel.
func (ch *Channel) followPlan() {
	ch.demuxer.Choose(ch.source.Program)
	ch.choosePictures()
	ch.chooseSounds()
	current := ch.current()
	for _, r := range ch.runs {
		if r.from > current && !r.fitsPlan(current) {
			r.abort() // it has not begun
		} else {
			r.until = min(r.until, ch.planEnd(max(r.from, current)))
		}
	}
}

func (ch *Channel) cutRuns() {
	for _, r := range ch.runs {
		r.cut()
	}
}

func (ch *Channel) abortRuns() {
	for _, r := range ch.runs {
		r.abort()
	}
}

func (ch *Channel) isEncoding() bool {
	return slices.ContainsFunc(ch.runs, func(r *Run) bool { return !r.ending })
}

// receive takes the feed's next bytes.
func (ch *Channel) receive(p []byte) {
	ch.receivedAt = ch.now.Mono
	if !ch.reading {
		ch.setAside(p)
		return
	}
	tables := ch.demuxer.Tables()
	_, _ = ch.demuxer.Write(p) // it never fails
	if ch.demuxer.Tables() != tables {
		ch.tabledAt = ch.now.Mono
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

// arrive takes each unit as it comes.
func (ch *Channel) arrive(u mpegts.Unit) {
	if u.Stream.Kind == mpegts.Sound && u.Timed && ch.clock.begun && mpegts.Between(ch.clock.lastDTS, u.DTS).Abs() > soundSkew {
		ch.admit(event{unit: mpegts.Unit{Stream: u.Stream}, lost: true})
		return
	}
	ch.heardAt[u.Stream], ch.played[u.Stream] = ch.now.Mono, true
	if u.Stream == ch.video && u.Timed {
		ch.observe(u)
	}
	ch.admit(event{unit: u})
}

// handle takes each event in order, either as it comes or as it leaves the delay line.
func (ch *Channel) handle(e event, mayStartRuns bool) {
	switch {
	case e.unit.Stream == nil:
		ch.cue(e.cue)
	case !slices.Contains(ch.streams, e.unit.Stream): // it has left the programme since
	case e.lost:
		ch.loss(e.unit.Stream)
	default:
		ch.unit(e.unit, mayStartRuns)
	}
}

func (ch *Channel) unit(u mpegts.Unit, mayStartRuns bool) {
	switch {
	case u.Stream.Kind == mpegts.Sound:
		u = ch.hearSound(u)
	case u.Stream != ch.video:
	case u.Timed:
		ch.picture(u)
		if u.Key && mayStartRuns {
			ch.keyframe(u)
		}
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
}

// keyframe starts the runs that are lacking, and those that its format needs.
func (ch *Channel) keyframe(u mpegts.Unit) {
	ch.opening.note(ch.form.VideoFormat, ch.current() >= ch.cfg.First)
	ch.followFormat(u)
	if ch.replacedBy == nil {
		ch.cover(u)
	}
}

// cue passes on an SCTE-35 section, if its picture is one that airs.
func (ch *Channel) cue(section []byte) {
	placing, n := ch.cueAnchor(section)
	if !ch.clock.timed || !ch.isActiveIn(n) {
		return
	}
	ch.out.SetTime(ch.sourceNow(), true)
	// The cue's own time is rounded down, so this is rounded up. A splice on a slot's boundary then stays there.
	offset := -(-placing.Offset).Unwrap(0)
	if err := ch.out.Cue(section, offset); err != nil {
		ch.say("an SCTE-35 section of the feed cannot be read, and is passed over", "cause", err)
	}
}

func (ch *Channel) tick() {
	now := ch.now
	// An encoder that was not running has heard no silence: the feed may be waiting in its socket.
	if missed := now.Mono - ch.tickedAt; missed > missedTicks {
		for s, at := range ch.heardAt {
			ch.heardAt[s] = min(at+missed, now.Mono)
		}
	}
	ch.tickedAt = now.Mono
	if !ch.hasTurn(ch.current()) {
		ch.encodingAt = now.Mono
	}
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
		status := ch.status()
		ch.say(makesNothing, "cause", status.Condition, "detail", status.Detail)
	}
}

// madeSlot notes that a lane works. From then on the programme is the channel's own: its input may have carried another before it started.
func (ch *Channel) madeSlot(l lane, n timeline.Slot) {
	ch.madeTo = max(ch.madeTo, n+1)
	delete(ch.failures, l)
	ch.demuxer.Provisional = false
	ch.reportSelection()
}

func (ch *Channel) onAir() bool { return ch.cfg.First <= ch.current() && ch.current() < ch.cfg.End }

func (ch *Channel) heard(s *mpegts.Stream) bool { return ch.now.Mono-ch.heardAt[s] < silence }

func (ch *Channel) say(message string, args ...any) {
	if ch.now.Mono >= ch.saidAt[message] {
		ch.saidAt[message] = ch.now.Mono + sayEvery
		ch.log.Warn(message, args...)
	}
}
