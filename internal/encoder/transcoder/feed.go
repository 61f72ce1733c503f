package transcoder

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"lockstep/internal/base/span"
	"lockstep/internal/encoder/tape"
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

// feed is one input of a channel, at one site.
type feed struct {
	*common
	which  anchor.Input
	source config.FeedSource
	log    *slog.Logger

	reading      bool // a store has answered
	unread       []arrival
	unreadBytes  int
	recorded     anchor.Selection
	anchors      []anchor.Anchor // of the present time base
	kept         kept
	past         kept          // unbroken, and of one format; see refill.go
	isCovered    bool          // see together.go
	outdoneUntil time.Duration // see isOutdone
	soundLostIn  timeline.Slot // 0, or the slot from which a loss of sound alone has left its tracks to the other
	faults       faults
	backfill     span.Set[timeline.Slot] // see backfill.go
	backedFrom   time.Duration           // while it catches up, when the other's first kept keyframe came, or 0

	// Where the plan has changed the input's source, each feed has the slots [from, until).
	from, until          timeline.Slot
	replaces, replacedBy *feed
	replacedAt           time.Duration
	yielded              bool // another has spoken for the input since

	demuxer    mpegts.Demuxer
	isWhole    *bool            // the answer to its doubt, until it has been given that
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
	handled    stamp // of the newest picture that has left the delay line
	reorder    reorder
	thinning   thinning
	clock      clock
	seams      seams
	cues       []heardCue
	forerunner *feed         // one that it has replaced, until the cues of that are dealt with
	cuedAt     time.Duration // when the newest that is stated was sent
	credit     credit
	concealed  concealment
	join       join
	padding    padding

	runs       []*Run
	stalls     []stall
	recorder   *recorder
	replay     *replay         // that it reads for, or nil if it is live
	inBacklog  bool            // events that have waited for the stores are being handled
	failures   map[lane]string // why ffmpeg last ended, unless it has made a slot since
	misfits    map[int]string  // why a copied track has gaps, by its position
	keyframes  []timeline.PTS  // of the last segment's time, if the channel copies its pictures
	early      []early
	madeTo     timeline.Slot // one past the last of which it has made any track
	eventAt    time.Duration // when the event that is being handled came
	launchAt   time.Duration // a keyframe that came before this starts no run
	encodingAt time.Duration // when there last was a run of pictures, or no need of one
	saidAt     map[string]time.Duration
}

func newFeed(c *common, which anchor.Input, log *slog.Logger) *feed {
	f := &feed{common: c, which: which, log: log.With("input", which), until: config.Forever, encodingAt: c.now.Mono, saidAt: map[string]time.Duration{}}
	f.heardOf, f.played, f.failures = map[*mpegts.Stream]*sound{}, map[*mpegts.Stream]bool{}, map[lane]string{}
	f.recorder, f.concealed = &recorder{feed: f, open: tape.Label{First: tape.None}}, newConcealment()
	f.seams.sounds, f.misfits = map[*mpegts.Stream]*seam{}, map[int]string{}
	f.demuxer = mpegts.Demuxer{
		Provisional: true, OnProgramme: f.programme, OnUnit: f.arrive,
		OnLoss:  f.hearLoss,
		OnCue:   f.hearCue,
		OnDoubt: func(d mpegts.Doubt) { f.examine(d, func(whole bool) { f.isWhole = &whole }) },
	}
	return f
}

// followPlan takes a change of the channel.
func (f *feed) followPlan() {
	f.demuxer.Choose(f.source.Program)
	f.choosePictures()
	f.chooseSounds()
	current := f.current()
	for _, r := range f.runs {
		if r.from > current && !r.fitsPlan(current) {
			r.abort() // it has not begun
		} else {
			r.until = min(r.until, f.planEnd(max(r.from, current)))
		}
	}
}

func (f *feed) abortRuns() {
	for _, r := range f.allRuns() {
		r.abort()
	}
}

func (f *feed) isEncoding() bool {
	return slices.ContainsFunc(f.runs, func(r *Run) bool { return !r.ending })
}

// receive takes the feed's next bytes.
func (f *feed) receive(p []byte) {
	f.receivedAt = f.now.Mono
	if !f.reading {
		f.setAside(p)
		return
	}
	f.demux(p)
}

// demux reads on, unless a picture before a splice is still being examined. To the rest of the feed, that is a short delay on the way.
func (f *feed) demux(p []byte) {
	tables := f.demuxer.Tables()
	if whole := f.isWhole; whole != nil {
		f.isWhole = nil
		f.demuxer.Settle(*whole)
	}
	_, _ = f.demuxer.Write(p) // it never fails
	if f.demuxer.Tables() != tables {
		f.tabledAt = f.now.Mono
	}
}

func (f *feed) programme(streams []*mpegts.Stream) {
	before := f.heardAt
	f.streams, f.heardAt = streams, map[*mpegts.Stream]time.Duration{}
	for _, s := range streams {
		f.heardAt[s] = cmp.Or(before[s], f.now.Mono)
	}
	for s := range before {
		if !slices.Contains(streams, s) {
			delete(f.heardOf, s)
			delete(f.played, s)
			delete(f.seams.sounds, s)
		}
	}
	f.choosePictures()
	f.chooseSounds()
	// A sound that has gone, or is now labelled as something else, leaves its track at once.
	for _, r := range f.runs {
		if r.lane != picturesLane && r.input.stream != f.sourceOf(r.lane) && r.input.stream != f.concealed.silence {
			if f.isCovered && !r.ending {
				f.cutRuns()
			}
			r.cut()
		}
	}
}

func (f *feed) loss(s *mpegts.Stream) {
	if s == f.video {
		f.soundLostIn = 0
	} else {
		f.losingSound(f, s)
	}
	f.noteLoss(s)
	if sound := f.heardOf[s]; sound != nil {
		sound.lose()
	}
	if slices.ContainsFunc(f.runs, func(r *Run) bool { return r.reads(s) }) {
		f.say("some of the feed was lost or damaged, so its slots are short at this site until the next keyframe", "slot", f.current())
	}
	// Sound outlives a loss of pictures, unless the other input is there to make all of the slot's tracks.
	if s == f.video && (f.isCovered || f.isBacked()) {
		f.breakOff()
	}
	for _, r := range f.runs {
		r.stop(s)
	}
}

// breakOff ends every lane, and forgets what is known of the sound.
func (f *feed) breakOff() {
	for _, sound := range f.heardOf {
		sound.lose()
	}
	f.stalls = nil
	f.cutRuns()
}

// arrive takes each unit as it comes.
func (f *feed) arrive(u mpegts.Unit) {
	if u.Stream.Kind == mpegts.Sound {
		trails, leads := f.seams.sound(u, f.now.Mono)
		if trails {
			f.heardAt[u.Stream] = f.now.Mono
			return
		}
		isFar := u.Timed && f.clock.begun && mpegts.Between(f.clock.lastDTS, u.DTS).Abs() > soundSkew
		if isFar || leads {
			f.admit(event{unit: mpegts.Unit{Stream: u.Stream}, lost: true})
		}
		if isFar {
			f.noteFar(u)
			return
		}
	}
	f.heardAt[u.Stream], f.played[u.Stream] = f.now.Mono, true
	if u.Stream == f.video && u.Timed {
		f.seams.picture(u.DTS, f.now.Mono, f.conceals())
		f.observe(u)
		if u.Key && !f.demuxer.Provisional && !f.isEncoding() {
			f.followStandby()
		}
	}
	f.admit(event{unit: u})
}

// handle takes each event in order, either as it comes or as it leaves the delay line.
func (f *feed) handle(e event, mayStartRuns bool) {
	f.eventAt = e.at
	switch {
	case !slices.Contains(f.streams, e.unit.Stream): // it has left the programme since
	case e.lost:
		f.loss(e.unit.Stream)
	default:
		f.unit(e.unit, mayStartRuns)
	}
}

func (f *feed) unit(u mpegts.Unit, mayStartRuns bool) {
	switch {
	case u.Stream.Kind == mpegts.Sound:
		u = f.hearSound(u)
		f.resume(u.Stream)
	case u.Stream != f.video:
	case u.Timed:
		f.picture(u)
		if f.conceals() {
			f.accompany(u)
		}
		f.resume(u.Stream)
		if u.Key && mayStartRuns {
			f.keyframe(u)
		}
	default:
		f.pace.fields += f.form.CountFields(u)
		f.readPictures(u)
		f.resume(u.Stream)
	}
	for _, r := range f.runs {
		r.take(u)
	}
	f.notePast(u)
	f.releaseHeld()
}

func (f *feed) picture(u mpegts.Unit) {
	step := mpegts.Between(f.pace.last, u.DTS)
	jumped := f.handled.jumpsTo(u.DTS, f.eventAt, f.conceals())
	isConcealed := f.pace.begun && !jumped && f.concealsStep(step, u)
	jumped = jumped || f.pace.begun && step <= 0
	bridged := f.reorder.bridges(u, &f.pace, f.grid().Rate)
	follows := f.pace.follows(u.DTS, f.grid().Rate) || bridged
	if lacks := f.thinning.lacks(f.form.Order(u), u.PTS, &f.pace, f.grid().Rate) || !follows; lacks && !isConcealed {
		f.loss(u.Stream)
		if jumped {
			f.breakOff()
		}
	}
	was := f.form.VideoFormat
	if form, ok := u.Form(); ok {
		if form.Fields && f.form.Width == 0 {
			f.pace.steps = nil // a field may have been counted as a frame
		}
		f.form = form
		f.pace.state(form.Frame)
	}
	if u.Key {
		transfer, startsSequence := u.PreferredTransfer()
		if transfer != 0 || startsSequence {
			f.preferred = transfer
		}
		f.form.Transfer = cmp.Or(f.preferred, f.form.Transfer)
	}
	if f.form.VideoFormat != was {
		f.past = kept{}
	}
	f.pace.fields = f.form.CountFields(u)
	f.readPictures(u)
}

// readPictures takes the times that only the headers of a unit's pictures tell.
func (f *feed) readPictures(u mpegts.Unit) {
	isFirst := u.Timed
	for p := range f.form.Pictures(u) {
		f.pace.repeats += p.Repeats
		f.reorder.take(p, isFirst, f.pace.stated)
		isFirst = false
	}
}

// keyframe starts the runs that are lacking, and those that its format needs.
func (f *feed) keyframe(u mpegts.Unit) {
	f.opening.note(f.form.VideoFormat, f.current() >= f.cfg.First)
	f.rejoin(u)
	f.followFormat(u)
	if track, loses := f.losesHDR(); loses {
		f.say("the feed's HDR is converted to SDR, since the channel opened in SDR and declares no colour", "track", track)
	}
	if f.replacedBy == nil && !f.isOutdone() && f.eventAt >= f.launchAt {
		f.resuming(f)
		for _, r := range f.cover(u) {
			f.prime(r)
		}
	}
}

func (f *feed) tick() {
	now := f.now
	// An encoder that was not running has heard no silence: the feed may be waiting in its socket.
	if missed := now.Mono - f.tickedAt; missed > missedTicks {
		for s, at := range f.heardAt {
			f.heardAt[s] = min(at+missed, now.Mono)
		}
	}
	f.tickedAt = now.Mono
	f.demux(nil)
	f.reportFaults()
	f.tendHeld()
	f.tendPadding()
	if !f.hasTurn(f.current()) {
		f.encodingAt = now.Mono
	}
	f.runs = slices.DeleteFunc(f.runs, func(r *Run) bool { return r.over })
	for _, r := range f.runs {
		if r.lane == picturesLane {
			f.encodingAt = now.Mono
		}
		r.tick()
	}
	f.releaseHeld()
	if f.video != nil && f.isEmpty(f.video) {
		f.choosePictures()
	}
	if f.onAir() && now.Mono-f.encodingAt >= sayEvery && now.Mono >= f.saidAt[makesNothing] {
		status := f.status()
		f.say(makesNothing, "cause", status.Condition, "detail", status.Detail)
	}
}

// madeSlot notes that a lane works. From then on the programme is the channel's own: its input may have carried another before it started.
func (f *feed) madeSlot(l lane, n timeline.Slot) {
	f.madeTo = max(f.madeTo, n+1)
	if n > f.soundLostIn {
		f.soundLostIn = 0
	}
	delete(f.failures, l)
	f.demuxer.Provisional = false
	f.reportSelection()
}

func (f *feed) onAir() bool { return f.cfg.First <= f.current() && f.current() < f.cfg.End }

func (f *feed) heard(s *mpegts.Stream) bool {
	if s == f.concealed.silence {
		s = f.video
	}
	if f.inBacklog { // it may have stopped since
		return f.eventAt-f.heardAt[s] < silence
	}
	return f.now.Mono-f.heardAt[s] < silence
}

func (f *feed) say(message string, args ...any) {
	if f.now.Mono >= f.saidAt[message] {
		f.saidAt[message] = f.now.Mono + sayEvery
		f.log.Warn(message, args...)
	}
}
