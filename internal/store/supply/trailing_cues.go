package supply

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/gaprule"
	"lockstep/internal/store/slots"
)

// An encoder that makes no progress reports may put a cue, or its cancel, in any track's upload, and a decided break never
// changes. So a site offers a slot of the lead track, or proposes its gap, only once the slot's other tracks have come to some
// site, or will not. No row is listed before then anyway. Subtitles are not waited for, since they wait for the lead.

// cuesToState says whether uploads of the track may yet bring cues here. It is steady while they are pending about now, or keep coming.
func (t *Track) cuesToState() wire.TrackStatus {
	ch, f := t.ch, &t.ch.progressSource
	if t.IsLead() || t.IsText() || f.From != "" || !f.heard || ch.progressSourceGone(false) {
		return wire.TrackStatus{}
	}
	var last timeline.Slot
	if int(t.Index) < len(f.Pending) && len(f.Pending[t.Index]) > 0 {
		pending := f.Pending[t.Index]
		last = pending[len(pending)-1].To - 1
	}
	recent := ch.Slot() - ch.Cfg.Slots(1) - 1
	return wire.TrackStatus{Steady: max(last, t.begun) >= max(recent, 1), Last: last}
}

// cuesProgress reads a site's status, given the source's time there and here when it was last heard. An adapter has up to two
// segments past its own clock pending, and that clock trails with its pictures if it has no sound. So what ends about now is
// counted by this site's clock. What ends earlier is a backlog, or trails by too much to be listed.
func (t *Track) cuesProgress(stated wire.TrackStatus, there, here time.Duration) progress {
	ch := t.ch
	if !stated.Steady {
		return progress{Until: stated.Last + 1}
	}
	until, now := ch.SlotAt(there)+ch.Cfg.Slots(2), ch.SlotAt(here)
	if until >= now-ch.Cfg.Slots(1) {
		until = max(until, now+ch.Cfg.Slots(2))
	}
	return progress{Until: until}
}

// MayBringCues reports whether slot n is still to come from some site's encoder, no site is known to have had it,
// and no two have given it up.
func (t *Track) MayBringCues(n timeline.Slot) bool {
	ch := t.ch
	if t.IsText() || !t.Awaits(n) || !ch.Cfg.Carries(int(t.Index), n) {
		return false
	}
	var records [outcome.Sites]paxos.Record
	own, givenUp := slots.OwnAbsent, 0
	if r := t.Peek(n); r != nil {
		records, own = r.Val.Records, r.Val.Own()
	}
	for _, record := range records {
		if record.Stage == paxos.GivenUp {
			givenUp++
		}
	}
	if own >= slots.OwnComplete || givenUp >= 2 || slices.ContainsFunc(records[:], paxos.Record.Offered) {
		return false
	}
	pendingHere := t.Uploading(n, n+1) || ch.progressSource.owes(t.Index, n, n+1) && !ch.progressSourceGone(n < ch.LiveFrom())
	if own == slots.OwnAbsent && !ch.EncoderReports() && pendingHere {
		return true
	}
	c := gaprule.Case{Me: ch.Site, Slot: gaprule.Slot{Number: n}}
	for site, p := range ch.MembershipAt(n).Peers {
		if p != nil {
			c.Sites[site].Stage, c.Sites[site].Track = records[site].Stage, t.progressOf(p)
		}
	}
	return c.MayBring()
}
