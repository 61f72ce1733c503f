// Package comparison is a store's part in comparing the sites' evidence. It exchanges that with the peers, keeps it in an
// evidence.Book, and puts it into each slot's scene.
package comparison

import (
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/evidence"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/supply"
)

// Channel is one channel's evidence.
type Channel struct {
	*slots.Channel
	supply  *supply.Channel
	anchors *anchor.Voter
	book    evidence.Book
	penalty health.Penalty
	flawed  [][outcome.Sites]wire.Flawed // by track; see lastFlawed
}

// New returns a channel with none.
func New(encoders *supply.Channel, anchors *anchor.Voter) *Channel {
	return &Channel{Channel: encoders.Channel, supply: encoders, anchors: anchors}
}

func key(t *slots.Track, n timeline.Slot) evidence.Key {
	return evidence.Key{Track: int(t.Index), Slot: n}
}

func (ch *Channel) activeInput(n timeline.Slot) uint8 {
	return uint8(ch.anchors.Decision().Switches.At(n))
}

// NoteOwn takes what this site's encoder says, and tells the peers. It reports whether that is news.
func (ch *Channel) NoteOwn(t *slots.Track, n timeline.Slot, e outcome.Evidence) bool {
	if t.Completed(n) {
		return false
	}
	news := ch.note(t, n, ch.Site, ch.book.WithHistory(int(t.Index), e))
	for _, p := range ch.MembershipAt(n).Peers {
		ch.TellEvidence(p, t, n)
	}
	return news
}

// Own returns this site's evidence, to be saved with its copy.
func (ch *Channel) Own(t *slots.Track, n timeline.Slot) outcome.Evidence {
	return ch.book.Of(key(t, n), ch.Site)
}

// note reports whether evidence is news. A distrusted site's counts for nothing.
func (ch *Channel) note(t *slots.Track, n timeline.Slot, site outcome.Site, e outcome.Evidence) bool {
	inPlay := ch.LowWatermark.Below <= n && -ch.Late(n) <= ch.Segment+ch.Cluster.MaxSourceSkew && ch.MembershipAt(n).Mine
	return inPlay && ch.Cfg.Trusts(site, n) && ch.book.Put(key(t, n), site, e)
}

// TellEvidence sends a peer all that is known of slot n, if anything is.
func (ch *Channel) TellEvidence(p *health.Peer, t *slots.Track, n timeline.Slot) {
	set := ch.book.At(key(t, n))
	if set != nil {
		ch.Tell(p, &wire.Evidence{Track: t.Index, Slot: n, Sites: *set})
	}
}

// Hear takes a peer's own evidence, and the third site's unless that has come at first hand. It reports whether there is news.
func (ch *Channel) Hear(p *health.Peer, t *slots.Track, m *wire.Evidence) (news bool) {
	for site := range outcome.Site(outcome.Sites) {
		known := ch.book.Of(key(t, m.Slot), site).Stated()
		if site != ch.Site && (site == p.Site || !known) {
			news = ch.note(t, m.Slot, site, m.Sites[site]) || news
		}
	}
	return news
}

// caseOf returns nil for a slot with no evidence.
func (ch *Channel) caseOf(t *slots.Track, n timeline.Slot) *evidence.Case {
	active := ch.activeInput(n)
	c := ch.book.Case(key(t, n), active, ch.Cfg.Slots(1))
	if c != nil {
		c.Anchor = ch.anchors.Decision().AnchorAt(anchor.Input(active), n).ID()
	}
	return c
}

// AddTo completes a range's scene. The evidence that was saved with the site's own copy goes back into the book after a restart.
func (ch *Channel) AddTo(scene *policy.Scene, t *slots.Track, sp *slots.Span) {
	n := sp.From
	if sp.Val.Evidence.Stated() {
		ch.note(t, n, ch.Site, sp.Val.Evidence)
	}
	if !t.IsText() {
		scene.IsLead, scene.Pick = t.IsLead(), ch.pick(scene, n)
	}
	scene.Evidence = ch.caseOf(t, n)
	if scene.Evidence == nil {
		return
	}
	scene.Evidence.Follow(scene.Pick)
	scene.OwnCopy = sp.Val.OwnValue()
	voters := ch.MembershipAt(n)
	var mayBeFed outcome.SiteSet // sites that have had no time to see that they are
	if justMoved := n < voters.From+ch.Cfg.Slots(2); justMoved {
		mayBeFed = outcome.AllSites
	} else if scene.Evidence.Opens && !scene.Overdue {
		mayBeFed = scene.Evidence.Expected
	}
	for site := range outcome.Site(outcome.Sites) {
		stated := ch.supply.StatedBy(voters.Peers[site])
		if site == ch.Site {
			stated = ch.supply.OwnStatus()
		}
		scene.Peers[site].Incomplete = ch.supply.Of(t).BringsNone(site, n)
		scene.Peers[site].HasInput = mayBeFed.Has(site) || stated.HasInput
		if stated.KeepsUp {
			scene.Evidence.KeepUp = scene.Evidence.KeepUp.With(site)
		}
		if stated.Encoder.Lags() {
			scene.Evidence.Lag = scene.Evidence.Lag.With(site)
		}
	}
	scene.Peers[ch.Site].HasInput = mayBeFed.Has(ch.Site) || ch.supply.Delivering()
	// Evidence of another track shows that a site is making the slot, sooner than its status can.
	made, _ := ch.book.Made(n)
	for site := range outcome.Site(outcome.Sites) {
		if made[site].Stated() {
			scene.Peers[site].HasInput, scene.Evidence.Expected = true, scene.Evidence.Expected.With(site)
		}
	}
}

// Losers returns the sites whose copies of slot n rank below another's.
func (ch *Channel) Losers(t *slots.Track, n timeline.Slot) outcome.SiteSet {
	set := ch.book.At(key(t, n))
	if set == nil {
		return 0
	}
	return evidence.Rank(*set, ch.activeInput(n)).Losers()
}

// PassedOver returns the sites that will not send slot n, if a copy ranks below another: all but the winners.
func (ch *Channel) PassedOver(t *slots.Track, n timeline.Slot) outcome.SiteSet {
	sites := ch.Losers(t, n)
	for site := range outcome.Site(outcome.Sites) {
		if sites != 0 && !ch.book.Of(key(t, n), site).Stated() {
			sites = sites.With(site)
		}
	}
	return sites
}

// HasSuspect reports whether some site's evidence speaks against its copy of slot n, so that this site's may be needed.
func (ch *Channel) HasSuspect(t *slots.Track, n timeline.Slot) bool {
	c := ch.caseOf(t, n)
	if c == nil {
		return false
	}
	a, b := ch.Site.Others()
	beatsAnother := c.Beats(ch.Site, a) || c.Beats(ch.Site, b)
	return beatsAnother || c.Suspect(0) || c.Suspect(1) || c.Suspect(2)
}

// Close counts the comparisons that are over, and returns how many of those this site lost.
func (ch *Channel) Close() (lost int64) {
	if !ch.HasAnyEvidence() {
		return 0
	}
	lost = ch.book.Close(evidence.Scene{
		Me: ch.Site, Now: ch.Slot(), KeepFrom: ch.keepFrom(), PerSegment: ch.Cfg.Slots(1), Milliseconds: ch.Cfg.Duration().Milliseconds(), Fate: ch.fate,
	})
	if lost > 0 {
		ch.penalty.Impose(ch.Clock.Now.Mono, policy.FirstEjection)
	}
	return lost
}

// keepFrom returns the first slot whose evidence is still needed. One that is undecided needs it however old it is.
func (ch *Channel) keepFrom() timeline.Slot {
	from := ch.ExpiredBelow()
	for _, t := range ch.Tracks {
		if open := t.Open(); len(open) > 0 {
			from = min(from, open[0].From)
		}
	}
	return from
}

// Forget drops the evidence of slots that have been folded. This site's own is in their ranges, and peers repeat theirs with their parts.
func (ch *Channel) Forget(t *slots.Track, folded span.Set[timeline.Slot]) {
	for from, to := range folded.Ranges() {
		ch.book.Forget(int(t.Index), from, to)
	}
}

func (ch *Channel) fate(k evidence.Key) evidence.Fate {
	e := ch.Tracks[k.Track].Decided(k.Slot)
	return evidence.Fate{Active: ch.activeInput(k.Slot), Decided: e != nil, Chosen: e != nil && e.Val.Own() == slots.OwnChosen}
}

// LostLately reports whether this site should eject itself as a sender, so that the winner's bytes cross while they are made.
func (ch *Channel) LostLately() bool { return ch.penalty.Applies(ch.Clock.Now.Mono) }

// Accounts returns one for each track that has evidence in slot n.
func (ch *Channel) Accounts(n timeline.Slot) (accounts []evidence.Account) {
	for _, t := range ch.Tracks {
		c := ch.caseOf(t, n)
		if c != nil {
			accounts = append(accounts, c.Account(int(t.Index)))
		}
	}
	return accounts
}

// Spells returns what has come of the evidence since the store started.
func (ch *Channel) Spells() []evidence.Spell {
	return ch.book.Spells(ch.Cfg.Segment.Into(policy.LongBlank))
}

// HasEvidence reports whether any site has lately stated evidence of the track.
func (ch *Channel) HasEvidence(t *slots.Track) bool { return ch.book.Knows(int(t.Index)) }

// HasAnyEvidence reports whether any has, of any track, since the store started.
func (ch *Channel) HasAnyEvidence() bool { return !ch.book.IsEmpty() }
