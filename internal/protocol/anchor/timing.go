package anchor

import "time"

// Every duration of the package. None bears on whether a decision is single.
const (
	// leastJump is the least change in a feed's timing that is called a jump, and not jitter.
	leastJump = time.Second
	// leastSlip is the same for a feed whose timestamps run on unbroken, as when a source stalls and does not catch up.
	leastSlip = 2 * time.Second
	// window is the time over which the least delayed picture is picked.
	window = 500 * time.Millisecond
	// slewRate is the fastest drift that is followed, as one part in so many.
	slewRate = 40
	// maxDelay is the most by which two sites' copies of one feed are taken to be apart.
	maxDelay = 10 * time.Second

	// silence is how long an input brings no picture before it counts as dead. MPEG-TS may leave 0.7 s between timestamps.
	silence = time.Second
	// mostBehind is how far pictures may fall behind their usual timing before the input counts as dead too. It is
	// more than the second for which MPEG-TS may buffer one, and shows before the feed has slipped.
	mostBehind = leastSlip * 3 / 4
	// confirmAfter is how long reports must agree before a time base is judged. One that waited for as long as the
	// timestamps jumped would fit the old anchor.
	confirmAfter = 100 * time.Millisecond
	// settleAfter is how long a time base is watched before it is proposed, since its first pictures may come in a burst.
	settleAfter = 300 * time.Millisecond
	// aloneAfter takes its place for the only site that is fed. The others' feeds may be about to start too.
	aloneAfter = 700 * time.Millisecond
	// contradictedAfter is how long a peer must stay on the anchor, beyond its delay, to show that it has seen no jump.
	contradictedAfter = 2500 * time.Millisecond
	// unsureFor is how long a site waits for the others' word before it goes by a near miss, or by the plan's offset.
	unsureFor = 1500 * time.Millisecond
	// ownTimeLasts is how long a site goes by where its own feed stopped. Peers' clocks are less exact, by a message's way.
	ownTimeLasts = time.Minute
	// strayAfter is how long a site that was contradicted must be the only one fed. It outlasts a head end's restart.
	strayAfter = 10 * time.Second

	// maxDrift is how far the channel's time may move from the hosts' clocks before it is corrected.
	maxDrift = 2 * time.Second
	// maxStep is the most that a correction repeats or skips, and how far the inactive input may be from the channel's time.
	maxStep = 500 * time.Millisecond
	// mostAhead is how far ahead of the hosts' clocks a channel may get so as to skip no picture. It is more than a gateway waits for a push.
	mostAhead = 30 * time.Second
	// leastSkip is how far behind the hosts' clocks a channel must be to skip to them, if max_source_skew is less.
	leastSkip = 2 * time.Minute
	// longestHoldUp is how long a feed must stay late before that is put down to its source, and not to a queue that may yet clear.
	longestHoldUp = 10 * time.Minute
	// driftAfter is how long drift must show. A message that was held up looks like it for a moment.
	driftAfter = 3 * time.Second
	// notice is how long before its first slot a correction is decided. Encoders start a run up to ten seconds ahead.
	notice = 11 * time.Second

	// clockDiffers is how far a host's clock must be from the others' for status to name it.
	clockDiffers = 5 * time.Second

	// faultsShowIn is how many segments an encoder takes to report Faults, beyond the time that shows a stream to be silent.
	faultsShowIn = 3
	// firstProbation is how long the primary must work before it returns. It doubles with each failure within flapsCount.
	firstProbation, longestProbation = 15 * time.Second, 8 * time.Minute
	flapsCount                       = time.Hour

	// A voter speaks every tellEvery, and every repeatEvery during a ballot, while its time stands still, and for newsLasts after a change.
	tellEvery, repeatEvery, newsLasts = time.Second, 200 * time.Millisecond, 2 * time.Second
	// wordLasts is how long a peer's word counts.
	wordLasts = 3500 * time.Millisecond
	// turnEvery spaces the sites' first ballots, and retryAfter a site's next ones.
	turnEvery, retryAfter = 200 * time.Millisecond, 600 * time.Millisecond
	// catchUpWait is how long a new voter waits for the word of both other sites, and a restarted one for either.
	catchUpWait = time.Second
	// answerLasts is how long an answer outranks those with a lower number. After `lockstep recover`, numbers may go back.
	answerLasts = 2 * time.Second
)
