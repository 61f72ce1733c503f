package supply

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// An encoder that has gone without hanging up may only be cut off, however long that lasts. It then still makes segments,
// and drops each when it is older than its keep. A gap is final, so the store gives each slot up no sooner,
// unless another site's encoder is back. From then on it is waited for as an absent site is.

// unheardEncoder returns the channel's encoder, if that is cut off and has yet to speak of the channel: the store has
// restarted, or the channel is new. The adapter's word does not count at first, since uploads may be back before progress reports.
func (ch *Channel) unheardEncoder() string {
	f := &ch.progressSource
	if len(ch.shared.lines.silent) == 0 || !ch.Cfg.IsCutByCluster() || f.From != "" || f.heard && ch.Clock.RanSince(f.firstAt) >= policy.FirstProgressReport {
		return ""
	}
	if encoder := ch.Cluster.EncoderOf(ch.Site, ch.Cfg); ch.shared.isCutOff(encoder) {
		return encoder
	}
	return ""
}

// ResentFrom returns the first slot that an encoder which is gone but has not hung up may still have, if there is such an encoder.
func (ch *Channel) ResentFrom() (from timeline.Slot, cutOff bool) {
	encoder := ch.unheardEncoder()
	if ch.progressSource.isConnected() && ch.progressSourceGone(true) {
		encoder = ch.progressSource.From
	} else if encoder == "" {
		return 0, false
	}
	keep := policy.StalledProgressSource
	for _, e := range ch.Cluster.Sites[ch.Site].Encoders {
		if e.Name == encoder {
			keep = cmp.Or(e.Keep, keep)
		}
	}
	return ch.SlotAt(ch.Now()-keep) - ch.Cfg.Slots(2), true // it rounds its keep up, and its clock is not the store's
}

// mayBeKept reports whether such an encoder is still waited for. It is not once another site has media for
// the range, so one that has gone for good costs nothing while the others deliver.
func (t *Track) mayBeKept(sp *slots.Span) bool {
	from, cutOff := t.ch.ResentFrom()
	return (cutOff && sp.To > from || t.mayBeSpooled(sp)) && !sp.Val.DisownedElsewhere && t.isWorthWaitingFor(sp)
}

// isWorthWaitingFor reports whether a copy from an encoder that is away could still spare a range its gap.
func (t *Track) isWorthWaitingFor(sp *slots.Span) bool {
	if t.IsText() && t.ch.Lead().Ledger().At(sp.To-1) != nil || t.relieved(sp) {
		return false
	}
	others := sp.Val.Others()
	return !slices.ContainsFunc(others[:], func(site outcome.Site) bool { return sp.Val.Records[site].Offered() })
}

// mayBeSpooled reports whether a range is from before the store's start, and may be on the disk of an encoder that has yet to
// start too. That one is waited for as an absent site is: for wait_for_site, and only if live does not need the range.
func (t *Track) mayBeSpooled(sp *slots.Span) bool {
	ch, last := t.ch, sp.To-1
	if ch.progressSource.heard || !ch.Cfg.IsCutByCluster() || ch.Clock.Running() >= ch.Cluster.WaitForSite || ch.Late(last) < ch.Clock.Uptime() {
		return false
	}
	encoder := ch.Cluster.Encoder(ch.Site, ch.Cluster.EncoderOf(ch.Site, ch.Cfg))
	willSpeak := encoder != nil && !encoder.Habits.NoProgressReports // that habit stands for an outside encoder
	return willSpeak && !ch.shared.hasSpoken(encoder.Name) && last < ch.WindowFrom() && !t.HoldsUpPeriod(sp)
}

// WatchRelief keeps count of how long the channel has had an encoder on time at another site, without a break.
func (ch *Channel) WatchRelief() {
	f := &ch.progressSource
	relief, c := time.Duration(0), ch.encodersCase(ch.Slot(), nil)
	if _, onTime := c.OnTimeSites(); onTime != 0 {
		relief = f.reliefFor + min(ch.Clock.RanSince(f.reliefAt), policy.IdleChores) // a store with no membership has not been looking
	}
	f.reliefFor, f.reliefAt = relief, ch.Clock.Running()
}

// relieved reports whether that has lasted for wait_for_site, and every such site lacks the range. One that is
// still working off a backlog would be written off as soon as this site said "no copy".
func (t *Track) relieved(sp *slots.Span) bool {
	ch := t.ch
	c := ch.encodersCase(ch.Slot(), &sp.Val)
	_, pending := c.OnTimeSites()
	return ch.progressSource.reliefFor >= ch.Cluster.WaitForSite && pending == 0
}
