package policy

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/evidence"
	"lockstep/internal/store/gaprule"
)

// Scene is everything outside the records that a site's next move depends on.
type Scene struct {
	Now         time.Duration // running time
	Segment     time.Duration
	RepairAfter time.Duration
	WaitForSite time.Duration
	Slack       time.Duration // how much longer a route's moves may take, for the queues of stores that it cannot do without
	Sites

	gaprule.Slot
	// Statuses are filled in only for a slot that may become a gap.
	Statuses [outcome.Sites]gaprule.Status

	Old       bool // no live manifest can be waiting for the slot
	Paused    bool // the slot outcome.PauseSlots earlier is undecided here
	Busy      bool // work is queueing at this store, so a fetch may take long through no fault of the peer
	Passed    bool // the slot has not begun by this site's clock, but a later one has media
	Early     bool // the slot's end is over a segment off, by the source's time here and by the host's clock
	Leased    bool // a lease forbids voting just now
	Unmatched bool // no two sites' own copies are expected to match
	OnStandby bool // the third site of a route streams from both its ends

	Marks outcome.Marks // what the channel's plan adds to any decree that starts here, and a gap's SlateFormat
	Cues  outcome.Cues  // and the ad breaks that it adds

	Record   outcome.Digest  // the presentation record that such a decree names, if any
	GapInit  outcome.Digest  // and the init segment, if it is a gap
	Outdated outcome.SiteSet // sites whose offers name a record with older keys or blackouts

	InLine outcome.SiteSet // sites whose bytes for this slot wait their turn behind others of the live window

	Own  Supply
	Held [outcome.Sites]outcome.Value // complete copies on this site's disk, oldest first; zero if unused

	// These are set only for a slot of which some site has stated evidence, and so are each Peer's Incomplete and HasInput.
	Evidence *evidence.Case
	OwnCopy  outcome.Value // the one that this site's encoder made, once it is on disk

	IsLead bool
	Pick   evidence.Pick // of the whole slot; zero unless its tracks could differ in provenance

	// Due is when a step could next come out differently with no news. Each step lowers it.
	Due time.Duration
}

// Supply is where a site's own copy of a slot stands, until it is on disk.
type Supply uint8

const (
	// Expected copies have not been ruled out by the progress source's word or its silence.
	Expected Supply = iota
	// Arriving copies are being uploaded, or are owed by the progress source.
	Arriving
	// Withheld copies are owed by the progress source, but it cannot send them now, or the store cannot take them.
	Withheld
	// Missing copies will not come. Only then does a site say "no copy".
	Missing
)

// Sites is how all three sites look from here. This site is live and prompt to itself.
type Sites struct {
	Order [outcome.Sites]outcome.Site // whose pictures to prefer
	Peers [outcome.Sites]Peer
}

// Peer is how a site looks from here. Its times are running time.
type Peer struct {
	Live         bool            // it talks, and hears us
	Prompt       bool            // it is live, and not suspected of having just died
	Quiet        bool            // it is prompt, but has missed a heartbeat; see hedge.go
	Mute         bool            // the other peer has been heard for a while since it was, so this store's own queue does not explain its silence
	Starting     bool            // it is live, but may not vote yet
	FetchFailing bool            // its bytes for other slots have not come, so it is passed over if another will do
	RanksLast    bool            // its copy is worse than another site's is, or is expected to be; see rank.go
	Outranked    bool            // its evidence is worse than another site's, so it sends on no route; see evidence.go
	Refuses      bool            // it ejected every site, as one does that can keep no copy; set only if stores are overloaded
	Drained      bool            // the plan makes its pictures the last choice
	Incomplete   bool            // it has said that its copy of the slot lacks frames, or it is the tiebreaker
	HasInput     bool            // it has said that its encoder is delivering
	InTime       bool            // its encoder delivers soon enough for live to wait for it; set only while a site is drained
	Lends        bool            // the store that lends the site's copy is live; it may be another than the voter
	Ejects       outcome.SiteSet // sites that were late for it; itself, if its encoder is not delivering
	Unreached    outcome.SiteSet // sites that it has said it is not in touch with
	Silent       time.Duration   // how long it has been starting or not live, while this site had the other peer
	Missed       time.Duration   // the same, with or without the other peer
	Unheard      time.Duration   // how long it has not been live at all
	RoundTrip    time.Duration   // how long it has lately taken to answer at best
	Since        time.Duration   // when it came within reach, or soon after the other peer did if that is earlier

	FetchFailingSince time.Duration // nothing that was asked of it has come since then
	FlowsUntil        time.Duration // its bytes have lately come at MinRate or more, unless this is past
}

// MarkOverloaded says that the stores are short of time. Whom sites eject or suspect then changes from moment to moment, and they would disagree
// about the route, so it goes by the order alone, but round a site that is mute: a dead one stays live to them for many seconds.
func (sc *Scene) MarkOverloaded() {
	sc.Overloaded = true
	for site := range sc.Peers {
		peer := &sc.Peers[site]
		peer.Refuses = peer.Ejects == outcome.AllSites
		peer.Ejects, peer.Prompt = 0, peer.Live && !peer.Mute
	}
}

// MayGiveUp reports whether the site's next step could propose a gap. It needs only the scene's Own.
func (sc *Scene) MayGiveUp(c *Contest) bool {
	return sc.Own == Missing || c.Records[c.Me].Stage >= paxos.NoCopy
}

func (sc *Scene) holds(v outcome.Value) bool { return !v.IsGap() && slices.Contains(sc.Held[:], v) }

// isPressing reports whether live is waiting for the slot, and its deadline has passed.
func (sc *Scene) isPressing() bool { return sc.Overdue && !sc.Old }

func (sc *Scene) hasCopy() bool { return !sc.Held[0].IsGap() }

// over reports whether a time that grows with the clock has reached its limit, and otherwise makes the
// slot due when it will. Every timer of this package goes through it, so none has to be polled.
func (sc *Scene) over(elapsed, limit time.Duration) bool {
	if elapsed < limit {
		sc.Due = min(sc.Due, sc.Now+limit-elapsed)
	}
	return elapsed >= limit
}
