// Package transcoder turns a channel's MPEG-TS feeds into its tracks at one site. A feed's own timestamps and the
// anchors that the channel's voters decide place every frame, so sites agree although no encoder talks to another.
//
// ffmpeg decodes and encodes, and hides whatever it can. So unless the feed conceals, it is never shown a loss: each ffmpeg is one
// Run, which gets an unbroken piece of one stream from a keyframe on, and ends where that piece does. A slot
// is complete only if it lies wholly within one run. See journal/contribution-feed.md and journal/following-anchors.md.
//
// A Transcoder is a state machine. It starts no goroutine, reads no clock, and does no I/O:
// its host calls it under the uploader's lock.
package transcoder

import (
	"log/slog"
	"reflect"
	"slices"
	"time"

	"lockstep/internal/encoder/tape"
	"lockstep/internal/encoder/uploader"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/wire"
)

// Options is how a Transcoder acts.
type Options struct {
	Site   outcome.Site
	Out    *uploader.Channel
	Launch func(*Run) Process
	// Examine has answer told later, under the lock, whether a picture is whole.
	Examine func(d mpegts.Doubt, answer func(whole bool))
	Tape    *tape.Tape // its host does its work
	Log     *slog.Logger
	Seed    uint32 // drawn anew at each start
	// IsOld reports whether a store is of a release that has no anchors, as during an upgrade.
	IsOld func(store string) bool
	// Writes reports whether every node reads a version.
	Writes func(outcome.Version) bool
}

// Transcoder is one channel at one site. It reads all the channel's inputs, and encodes the active one.
type Transcoder struct {
	common
	site     outcome.Site
	log      *slog.Logger
	feeds    []*feed // by input
	replaced []*feed // those that the plan no longer names, while they finish their slots
	replay   *replay // the one under way, or nil
	isOld    func(store string) bool
	writes   func(outcome.Version) bool
	maxSkew  time.Duration
	parked   anchor.Follower // takes the stores' answers while the channel awaits its start
}

// common is what a channel's feeds share.
type common struct {
	out          *uploader.Channel
	launch       func(*Run) Process
	examine      func(mpegts.Doubt, func(bool))
	tape         *tape.Tape
	unaired      *unaired
	cfg          *config.Channel
	now          timeline.Instant // of the call under way
	follower     *anchor.Follower
	switches     anchor.Switches // that the runs go by
	fill         fill
	opening      opening
	mostReplaced int                         // pushes that a join may list
	resuming     func(*feed)                 // called before a keyframe starts runs
	losingSound  func(*feed, *mpegts.Stream) // and as a loss shows in a sound
}

// New returns a Transcoder. Call Configure next.
func New(o Options, now timeline.Instant) *Transcoder {
	t := &Transcoder{common: common{launch: o.Launch, examine: o.Examine, now: now, follower: anchor.NewFollower(o.Seed)}, site: o.Site, log: o.Log, isOld: o.IsOld, writes: o.Writes}
	t.tape, t.unaired = o.Tape, &unaired{}
	t.resuming, t.losingSound = t.fillBeforeResuming, t.yieldLostSound
	t.sendTo(o.Out)
	return t
}

func (t *Transcoder) sendTo(out *uploader.Channel) {
	t.out, out.Observe, out.Hear, out.OnAir = out, t.follower.Report, t.hear, t.isOnAir
}

// Configure follows a change of the plan that leaves the channel's fingerprint as it was.
func (t *Transcoder) Configure(cfg *config.Channel, maxSkew time.Duration, tenures config.Tenures) {
	if t.maxSkew = maxSkew; t.writes(outcome.Accounted) {
		t.follower.MostAhead = anchor.MostAhead(maxSkew)
	}
	t.mostReplaced = anchor.MostReplaced(t.writes(outcome.Accounted))
	if t.cfg != nil {
		cfg = cfg.Finishing(t.cfg, t.timeTeller().current())
	}
	t.out.Route(cfg, tenures)
	if reflect.DeepEqual(cfg, t.cfg) {
		return
	}
	t.cfg, t.follower.ByKeyframe, t.follower.Conceals = cfg, cfg.CopiesPictures(), cfg.Feed.Conceal
	if t.replay != nil { // the next goes by the new plan
		t.replay.feed.abortRuns()
		t.replay = nil
	}
	t.followSources()
	for _, f := range t.all() {
		f.followPlan()
	}
}

func (t *Transcoder) all() []*feed {
	if len(t.replaced) == 0 {
		return t.feeds
	}
	return slices.Concat(t.feeds, t.replaced)
}

// Addresses returns those whose bytes are wanted, starting with each input's.
func (t *Transcoder) Addresses() (addresses []config.FeedAddress) {
	for _, f := range t.all() {
		if f.source != (config.FeedSource{}) {
			addresses = append(addresses, f.source.Address)
		}
	}
	return addresses
}

// Receive takes the next bytes that have arrived at an address.
func (t *Transcoder) Receive(at config.FeedAddress, p []byte, now timeline.Instant) {
	t.now = now
	for _, f := range t.all() {
		if f.source.Address == at {
			f.record(p)
		}
	}
}

// End says that an address's sender has gone, so that no slot waits for the rest of its frames.
func (t *Transcoder) End(at config.FeedAddress, now timeline.Instant) {
	t.now = now
	for _, f := range t.all() {
		if f.source.Address == at {
			t.endTogether(f)
			f.endPush()
			f.recorder.noteEnd()
		}
	}
}

// hear takes a store's reply to a progress report.
func (t *Transcoder) hear(store string, reply wire.Reply) {
	if t.AwaitsStart() {
		t.parked.Hear(reply.Anchors, t.now.Mono)
		return
	}
	if t.isOld(store) {
		t.follower.Assume(t.cfg, t.maxSkew, t.now)
	}
	t.follower.Hear(reply.Anchors, t.now.Mono)
	t.unaired.hear(reply)
	t.followVoters()
}

// followVoters brings the runs into line with what the voters have decided.
func (t *Transcoder) followVoters() {
	if !t.follower.Answered() {
		return
	}
	for _, f := range t.feeds {
		f.startReading()
	}
	switched := t.takeSwitches()
	for _, f := range t.all() {
		anchored := f.takeAnchors()
		if anchored || switched {
			f.trimRuns()
		}
	}
	t.uploadKeptBack()
	t.handOver()
	if switched {
		t.cutDeadFeeds()
	}
	t.openFill(t.timeTeller())
	// Only now has every feed given up the slots that another is to make.
	t.planBackfill()
	for _, f := range t.feeds {
		f.catchUp()
	}
	t.closeFill()
}

// takeSwitches reports whether they are new. A site may lose its backup from the plan before the voters do.
func (t *Transcoder) takeSwitches() (changed bool) {
	before := t.switches
	t.switches = nil
	if t.cfg.Feed.HasBackup() {
		t.switches = t.follower.Switches()
	}
	return !slices.Equal(before, t.switches)
}

// Tick ends runs that are over or stuck, and tells the uploader the time and what is pending. Call it before the uploader's.
func (t *Transcoder) Tick(now timeline.Instant) {
	t.now = now
	t.followVoters()
	t.follower.KeepsDelay = t.isNearItsEnd()
	teller := t.timeTeller()
	t.out.SetTime(teller.sourceNow(), teller.clock.timed)
	for _, f := range t.all() {
		f.coverAhead()
		f.tick()
	}
	t.replaced = slices.DeleteFunc(t.replaced, func(f *feed) bool { return len(f.allRuns()) == 0 })
	t.tendTape()
}

// IsAlone reports whether the site's store reaches no other site, if the channel is pushed.
func (t *Transcoder) IsAlone() bool {
	return t.follower.IsAlone(t.now.Mono) || t.parked.IsAlone(t.now.Mono)
}

// Active returns the input that is on air.
func (t *Transcoder) Active() anchor.Input { return t.switches.At(t.cfg.Segment.Into(t.channelNow())) }

// timeTeller returns the feed whose time is the source's.
func (t *Transcoder) timeTeller() *feed {
	active := t.feeds[t.Active()]
	if active.replaces != nil {
		return active.replaces
	}
	return active
}

// Close ends the runs and the uploads. Input that is not on air stays on the tape.
func (t *Transcoder) Close() {
	if t.replay != nil {
		t.replay.feed.abortRuns()
	}
	for _, f := range t.all() {
		f.abortRuns()
	}
	t.leaveTape()
	t.out.Close()
}

func (c *common) hostNow() time.Duration { return c.now.Wall.Sub(c.cfg.Epoch) }

// channelNow returns the time since the epoch as the voters have it. The host's clock serves only until one has answered.
func (c *common) channelNow() time.Duration {
	if !c.follower.Answered() {
		return c.hostNow()
	}
	return c.follower.Now(c.now.Mono)
}
