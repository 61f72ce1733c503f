package policy

import (
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/store/gaprule"
)

// Every duration of a store is in this file, or is one of the cluster file's repair_after and wait_for_site.
// None bears on safety but MaxLease and WitnessWait. A test holds docs/developers/timeouts.md to these values.
//
// Waits for someone else are counted in running time, which passes only while the store gets to
// run: a store that is paused or starved has heard nothing, so silence proves nothing to it.
const (
	// Tick is how often a store looks at its queue of due times.
	Tick = 20 * time.Millisecond
	// Turn is how long work on many channels goes on before it lets other work in.
	Turn = 3 * time.Millisecond
	// MaxTickCredit is the most running time that one tick adds, however late it comes.
	MaxTickCredit = 3 * Tick
	// Pause is a time between two calls that only a store which was not running sees.
	Pause = time.Second
	// Saturated is how long work must wait for the processors without a break for a store to count as overworked.
	Saturated = time.Second
	// CaughtUp is how long its ticks must come on time before a store stops putting old slots off.
	CaughtUp = 500 * time.Millisecond
	// MaxBacklogTime bounds how much longer a store stays behind for the time that it has lost. It spans the lull between two slots' ends.
	MaxBacklogTime = 2500 * time.Millisecond
	// BehindMemory is how long a wait counts towards how far a store is behind. It spans the lull between two slots' ends.
	BehindMemory = 2500 * time.Millisecond
	// A peer lags once it is Lagging behind. It holds this store up if slots that need it are undecided LateSlot after their end, for HoldupLasts.
	// Stores look for that every HoldupEvery.
	Lagging, LateSlot, HoldupLasts, HoldupEvery = 300 * time.Millisecond, time.Second, 300 * time.Millisecond, 100 * time.Millisecond
	// A store stands aside once it has been StandsAside behind for most of that time, on top of twice what its peers are. It stays so
	// while it is StaysAside further behind than they. The first slot that this bears on ends AsideLead later, so that its stream can turn.
	StandsAside, StaysAside, AsideLead = 60 * time.Millisecond, 20 * time.Millisecond, 500 * time.Millisecond
	// TimersBurst is how much more than their share the timers of a store with a backlog may take at once, as after a pause.
	TimersBurst = 400 * time.Millisecond
	// PutOff is how long after another site's offer a store still has its own encoder hold a slot back.
	PutOff = 4 * time.Second
	// SaveUploads is how long after load has made a slot late a store takes only the uploads that it is to send.
	SaveUploads = 6 * time.Second
	// Chores is how often a store looks after a channel on which something is changing. It leaves none for longer than IdleChores.
	Chores, IdleChores = 100 * time.Millisecond, time.Second
	// Recheck is the longest that an open slot goes without a step, in case nothing woke it.
	Recheck = time.Second
	// IdleRecheck takes its place for a slot that only news can move: its store has no peer, or its bytes wait in the backlog's queue.
	IdleRecheck = 10 * time.Second
	// Settle is how long after any change of its peers, plan or statuses a channel counts as steady again.
	Settle = 1500 * time.Millisecond
	// StreamLead is how long before a slot begins its streams are ordered. It is inside FlowTime, so that links are hushed in time.
	StreamLead = 300 * time.Millisecond
	// Repeat is how long a message has to take effect before it is sent again. It is above any round trip.
	Repeat = 300 * time.Millisecond
	// RepeatWhenOverloaded is for a store whose slots are open because work is queueing, and not because messages
	// were lost. It repeats its records, and answers a channel's Wants, no more often.
	RepeatWhenOverloaded = 2 * time.Second
	// RepeatWithBacklog is for one record, when a slot takes seconds to get through the queues.
	RepeatWithBacklog = 8 * time.Second

	// StateEvery lets a store miss several of a progress source's progress reports before it takes it for silent.
	StateEvery = 200 * time.Millisecond
	// LongestLag is how long a copy of the wrong programme waits for a lagging encoder of the right one.
	LongestLag = 3 * time.Minute
	// FirstProgressReport is how long after its uploads an encoder's progress reports may come back: they give up a dead connection, and then a dial.
	FirstProgressReport = 12 * time.Second
	// Heartbeat is the longest that a store is silent towards a store of another site.
	Heartbeat = 60 * time.Millisecond
	// PackagerHeartbeat may be longer, since a packager's own heartbeats are answered at once.
	PackagerHeartbeat = 300 * time.Millisecond
	// Quiet is the longest silence before a hedge. That moves no route, but has the third site get the bytes that it would need if the peer had died.
	Quiet = 100 * time.Millisecond
	// Suspect is the longest silence before routes move. It does nothing else, so a mistake costs some bytes.
	Suspect = 200 * time.Millisecond
	// SuspectPunctual is the shortest, for a store whose silences have been far shorter for a SilenceMemory, which spans two slots' ends.
	SuspectPunctual, SilenceMemory = 90 * time.Millisecond, 5 * time.Second
	// MuteAfter takes its place when stores are overloaded. It is ordinary time, and counts only while the other peer is heard.
	MuteAfter = time.Second
	// A store is live if it was heard within HeardWithin, and had heard this one within EchoWithin.
	HeardWithin, EchoWithin = 500 * time.Millisecond, 2 * time.Second
	// SlowWrite is a write after which a store does not count as keeping up, for a Comeback. A gap must fit four into GapTime.
	SlowWrite = 300 * time.Millisecond
	// StuckWrite is how long a write may take before the store falls silent, so that peers do without it.
	// It then only lends the copies that they lack.
	StuckWrite = 2 * time.Second
	// RejoinSpread is how far apart links may come back after a partition.
	RejoinSpread = time.Second
	// PresumedDown is longer than a restart. After it, the others make up for a site's copies.
	PresumedDown = 10 * time.Second

	// MaxLease bounds a promise not to vote. A store that starts casts no vote for so long.
	MaxLease = 2 * time.Second
	// LeaseMargin ends a lease before its slot does, since a last frame starts early and inputs jitter.
	LeaseMargin = 150 * time.Millisecond
	// WitnessWait is how long a starting store listens for witnesses that it has not heard yet.
	WitnessWait = 2 * time.Second

	// StepIn is how long after a sender's offer the third site, if it is on standby, waits for the receiver's.
	StepIn = 100 * time.Millisecond
	// RetryFetch spaces the attempts to get one slot's bytes from one site.
	RetryFetch = 100 * time.Millisecond
	// SlowFetch is a fetch that has nearly failed. Late slots pass over a peer whose fetches all take so long, if the other's do not.
	SlowFetch = 600 * time.Millisecond
	// A site that was late is ejected for FirstEjection. That doubles while it stays late, since each
	// new try costs one slow slot.
	FirstEjection, LongestEjection = 20 * time.Second, 320 * time.Second
	// FirstSuspicion takes the place of FirstEjection for a fault that shows before any slot is late.
	FirstSuspicion = 4 * time.Second
	// LongQueue is how much longer than its best, within PaceMemory, a round trip may take. It allows for
	// a peer that answers only with its next heartbeat.
	LongQueue, PaceMemory = Suspect + Heartbeat, time.Minute
	// TurnTime is how long links may queue after a route has turned in mid-slot. A whole slot of all channels crosses sooner.
	TurnTime = 1500 * time.Millisecond
	// StatusRepeat is how often a store sends its status of a channel again, or asks for a peer's, until it is answered.
	StatusRepeat = time.Second

	// KeysAhead is how long before its period a key set is fetched, if that is longer than two periods. It is above the key server's timeout.
	KeysAhead = 30 * time.Second
	// KeyTurn and MaxKeyTurn bound how long a voter leaves a key set to each site before it in line.
	KeyTurn, MaxKeyTurn = time.Second, 30 * time.Second
	// KeyRetry is the wait after a key server's first failure. It doubles up to MaxKeyRetry, if the channel has a key.
	KeyRetry, MaxKeyRetry = time.Second, 8 * time.Second
	// KeyReread is how often a CPIX file is asked again for a class that it lacks, or for the end of its last period.
	KeyReread = 4 * time.Second
	// CompareEvery is how often at most a store compares the source's time at the three sites.
	CompareEvery = time.Second
	// InputJitter is the largest step in the source's time that is smoothed away. A drift of a quarter of it is told to peers.
	InputJitter = 60 * time.Millisecond
	// SlowRoute is how much later than the best pair of sites a route must be for channels to leave it, until half of that is left.
	SlowRoute = 40 * time.Millisecond
	// Links and disks within UsualRoundTrip and UsualWrite count as equal. To favour the nearest pair would gain a little in
	// every slot, but leave more bytes to be moved at once when one of the two is lost.
	UsualRoundTrip, UsualWrite = 90 * time.Millisecond, 40 * time.Millisecond
	// GaugePeriod is over how long links and disks are measured. It spans the burst at a slot's end.
	GaugePeriod = 2 * time.Second
	// LongBlank is for how long a programme must be black, frozen or silent before operators are told.
	LongBlank = 10 * time.Second
	// RecordSpan is for how long a site's flawed slots are reported, so that `--can-stop` can tell an input that keeps failing.
	RecordSpan = 2 * time.Minute
	// HandOver is how long a peer has to say that it keeps a copy which a full disk would give up, fetching it first if need be.
	HandOver = 3 * time.Second
	// FlowTime is how much of a link's time may be taken by bytes that no on-time slot waits for. More
	// would queue in the network, ahead of votes.
	FlowTime = 400 * time.Millisecond

	// ResumeWait is how long after two sites meet the deadline of a short window's edge may fall. With Patience,
	// a gap there is still listed within 5 s.
	ResumeWait = 3100 * time.Millisecond

	// GapTime is what a gap needs to be listed, from when the first site gives up. The second may see the source some hundred milliseconds later.
	GapTime = 1250 * time.Millisecond
	// LongestGrace is how far past the deadline the third site's last deadline may lie. A restart takes no longer with long
	// segments, and their gaps need the rest: they may have round trips that are longer in proportion.
	LongestGrace = 1750 * time.Millisecond
	// Comeback is how long after a start, or after two sites meet, live slots wait for copies that encoders have kept.
	// It leaves their gaps time to be listed within 5 s.
	Comeback = 3500 * time.Millisecond
	// LongestBlock is how long an old slot waits for an absent site while full disks refuse live until it is decided.
	// It leaves encoders most of their keep in which to send what was refused.
	LongestBlock = 45 * time.Second

	// RecoverAfter is how long nobody must have had anything to add before a recovery ends.
	RecoverAfter = 3 * time.Second
	// StuckFor is how long peers may fail to decide a slot that this store abstains from, or to readmit it.
	StuckFor = 30 * time.Second
	// EndLead is how long before its time an end is decided, so that packagers know it by the last slot.
	// It is well inside config.MinNotice, so no file that puts the end off can still be accepted.
	EndLead = time.Second
	// MoveLead is how long before a move it is decided. That is inside config.MinNotice, so
	// until the last moment at which a move can be taken back, nothing has been done about it.
	MoveLead = 3 * time.Second
	// LadderLead is the most by which a change of tracks is decided early. That too is inside config.MinNotice.
	LadderLead = 4 * time.Second

	// ReportStands is how long a packager's report outweighs its fellow owner's word that the archive is not there. It allows for a lost repeat.
	ReportStands = 12 * time.Second
	// AskLowWatermarkEvery is how often a store with no membership asks what it no longer needs.
	AskLowWatermarkEvery = 10 * time.Second
	// ReleaseEvery is how often files that nothing refers to are let go.
	ReleaseEvery = time.Second
	// MaxFileIdle is how long a media file stays open with nothing in use and nothing arriving. Its bytes may yet be taken down, and
	// a store hears nothing of an archived channel.
	MaxFileIdle = time.Minute
)

// Work in the background.
const (
	// RetryRepairsEvery spaces the rounds of repairs that failed, so that a site which lacks the bytes is not pestered.
	RetryRepairsEvery = time.Second
	// HushTime is how much of its channels' bitrate a store may have under way in the background as slots end.
	// Links are sized by the bitrate, so that is about the most by which those bytes delay a slot's last ones.
	// At other times it asks for more, until a link's queue is this long.
	HushTime = 20 * time.Millisecond
	// LongestRest bounds the pause after a background fetch that was larger than the store's share of the link.
	LongestRest = 2 * time.Second
	// ScrubEvery and MoveEvery are how often the host asks for copies to check and to move. Moves are
	// the more pressing, since they make room.
	ScrubEvery, MoveEvery = 250 * time.Millisecond, 50 * time.Millisecond
	// A pass of the scrub starts so often at most: over copies that may be at two sites only, where one more
	// loss would be the last, and over the rest.
	ScarcePassEvery, AmplePassEvery = 5 * time.Second, 30 * time.Second
	// GarbledFor is how long an undecided slot waits for a copy that keeps reading as other bytes. One whose
	// reads fail is waited for as long as a site, since the way to a device may come back.
	GarbledFor = 30 * time.Second
	// HurryFor is how long the scrub hurries once it has found damage, which seldom comes alone.
	HurryFor = 30 * time.Second
	// LateRecheck is how often a store looks at a late copy that is doubted, or that is not on its disk.
	LateRecheck = time.Second
	// LateLinger is how long a late copy that two archives have is still named to the other regions.
	LateLinger = 30 * time.Second
)

// The host's disks. These are in ordinary time, and so are the next group.
const (
	// In a burst, flushes of the core and syncs of its votes are spaced out so that each carries many
	// slots. The first after a lull does not wait.
	FlushSpacing, SyncSpacing = time.Millisecond, 2 * time.Millisecond
	// MediaSyncSpacing does the same on a fast disk, where each sync would pad and cover only a few copies.
	MediaSyncSpacing = 3 * time.Millisecond
	// AnswerSpacing gathers the answers on an upload stream. No slot waits for them.
	AnswerSpacing = 10 * time.Millisecond
	// SyncPatience is how long an upload waits for either log. It is then refused, and its encoder keeps it.
	SyncPatience = 5 * time.Second
	// HungDisk is how long a copy waits for its sync, and a store that is told to stop for its disks.
	HungDisk = 20 * time.Second
	// ReopenAfter is how long either log rests after a failed write, so that a full disk is not hammered.
	ReopenAfter = 500 * time.Millisecond
	// Housekeeping is how often the media log measures its room, which other programs may be using up.
	Housekeeping = 500 * time.Millisecond
	// RingHolds is the least ingest that the media log keeps in memory, so that live reads need no disk.
	RingHolds = 4 * time.Second
	// A votes log that cannot be read is tried so often, and for so long, before the store goes on as one
	// that lost state. That is longer than a multipath device takes to fail over.
	RereadEvery, RereadFor = 250 * time.Millisecond, 10 * time.Second
	// SalvageEvery is how often damaged votes files are read again, in case more of them can be.
	SalvageEvery = 2 * time.Second
	// ReadWait is how long a read queues for the disk or for memory. By then its sender has asked another site.
	ReadWait = 2 * time.Second
)

// The host's connections.
const (
	// A fetch fails when its peer sends nothing for so long. In the background it waits behind all else.
	LiveSilence, BackgroundSilence = time.Second, 5 * time.Second
	// LiveCrossing is how long a packager's live read should take on a lossy link, and BackgroundCrossing its other reads.
	// Each gets as many connections as that needs.
	LiveCrossing, BackgroundCrossing = 400 * time.Millisecond, 1500 * time.Millisecond
	// WarmEvery is how often trunks are looked after, so that no live slot waits for a new connection.
	WarmEvery = 250 * time.Millisecond
	// ReplyTimeout bounds a small answer, or one that is relayed, so that a stuck reader holds nothing for long.
	ReplyTimeout = 10 * time.Second
	// ForwardPatience ends a forwarded upload in which nothing moves. The channel's own store gives up on a stalled encoder sooner.
	ForwardPatience = 2 * time.Minute
	// DrainTimeout is how long a refused upload is read on, so that its sender sees the answer and not a reset.
	DrainTimeout = time.Second
	// RefusalLasts is how long a refusal stays in the status: long enough for an operator to come and look.
	RefusalLasts = time.Minute
)

// SendTime is how long a reader has to take so many bytes of media.
func SendTime(bytes int) time.Duration {
	return ReplyTimeout + TimeAtMinRate(int64(bytes))
}

// TimeAtMinRate is how long so many bytes take at MinRate.
func TimeAtMinRate(bytes int64) time.Duration { return time.Duration(bytes) * time.Second / MinRate }

// StreamTime is how long a stream waits for a fetch to claim it: its slot, and then one more to be decided.
func StreamTime(slot time.Duration) time.Duration { return 2*slot + time.Second }

// Outstay is the age of a media file whose last copies are not about to expire by themselves.
// They do so a span at a time, which is a minute by default.
func Outstay(retention time.Duration) time.Duration { return retention + time.Minute }

// Deadline is how long after a slot's end a site's own copy may come. With Patience for the third
// site, it leaves a gap one segment to be decided and listed within the promised three.
func Deadline(segment time.Duration) time.Duration { return segment * 3 / 2 }

// LastDeadline is how long after a slot's end a healthy pair waits for the third site, if that may have the only copy or a better one.
func LastDeadline(segment time.Duration) time.Duration {
	return min(outcome.PauseSlots*segment-GapTime, Deadline(segment)+LongestGrace)
}

// Patience is how long silence is borne, from a progress source or a peer, before a slot does without it.
// An old slot is in no hurry.
func Patience(segment time.Duration, old bool) time.Duration {
	if old {
		return PresumedDown
	}
	return min(time.Second, segment/2)
}

// How far the recorded reading of a source's time may be off. Each new reading costs a presentation record.
const (
	SteadyReading = time.Second
	// MovingReading holds in overload, which looks like a source that falls behind and is the worst time for that cost.
	// It also holds while readings differ by over ReadingJitter.
	MovingReading = 5 * time.Second
	ReadingJitter = 250 * time.Millisecond
)

// gapLimits returns the waits of the gap rule.
func gapLimits(segment, waitForSite time.Duration) gaprule.Limits {
	return gaprule.Limits{
		Patience: Patience(segment, false), LastDeadline: LastDeadline(segment),
		Comeback: Comeback, Rejoin: 2 * RejoinSpread, PresumedDown: PresumedDown, WaitForSite: waitForSite, LongestBlock: LongestBlock,
	}
}

func (sc *Scene) patience() time.Duration { return Patience(sc.Segment, sc.Old) }

// lastCall is how late a live slot may be while its only copy is still being fetched.
func (sc *Scene) lastCall() time.Duration { return outcome.PauseSlots*sc.Segment - sc.patience() }

// routeWait is how long each end of a route waits for the other. It covers sites whose inputs are
// some hundred milliseconds apart, and the last chunk's crossing. When stores are overloaded, each of a route's
// steps waits in a queue, and the ballot and second fetch that would replace it would wait in the same one.
func (sc *Scene) routeWait() time.Duration {
	longest := 2 * max(2*sc.RepairAfter, Patience(sc.Segment, false))
	if sc.Overloaded {
		return longest
	}
	return min(2*sc.RepairAfter+sc.Slack, longest)
}

// SlackFor returns how much longer a route may take through a store that is so far behind. A move waits there twice: to be
// read, and for its sync. The usual waits allow for a store that is less than a late tick behind.
func SlackFor(behind time.Duration) time.Duration {
	if behind < MaxTickCredit {
		return 0
	}
	return min(2*behind, PresumedDown)
}

// stall is how long nothing must happen before a site does what it had left to another.
func (sc *Scene) stall() time.Duration { return max(sc.routeWait(), Patience(sc.Segment, false)) }
