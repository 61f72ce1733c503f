package supply

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// Lockstep's encoder keeps what it owes on disk. So its backlog outlasts its process, and its place as the channel's encoder.
// One that is sending such a backlog is waited for as the progress source is. One that is away is waited for as an absent site is:
// for wait_for_site, and only if live does not need the range. So is any other former holder that the plan has; see config.Former.

// backlog is what one encoder last said that it owes of a channel.
type backlog struct {
	from      string
	pending   [][]Slots
	heardAt   time.Duration // running time
	dismissed bool          // it has posted again without the channel
}

// noteBacklog takes the pending slots of a report that an encoder has made itself.
func (ch *Channel) noteBacklog(st *ProgressReport) {
	if st.From == "" {
		return
	}
	ch.backlogs = slices.DeleteFunc(ch.backlogs, func(b backlog) bool {
		return b.from == st.From || ch.Clock.RanSince(b.heardAt) >= ch.Cluster.WaitForSite
	})
	ch.backlogs = append(ch.backlogs, backlog{from: st.From, pending: st.Pending, heardAt: ch.Clock.Running()})
}

func (ch *Channel) dismissBacklog(encoder string) {
	for i := range ch.backlogs {
		if b := &ch.backlogs[i]; b.from == encoder {
			b.dismissed = true
		}
	}
}

// hasBacklog reports whether an encoder meets a condition, other than the progress source while that speaks.
func (t *Track) hasBacklog(meets func(*backlog) bool) bool {
	for i := range t.ch.backlogs {
		if b := &t.ch.backlogs[i]; (b.from != t.ch.progressSource.From || t.ch.progressSourceSilent(false)) && meets(b) {
			return true
		}
	}
	return false
}

// comesFromFormer reports whether an encoder that no longer cuts the channel is speaking, and owes some of a range.
func (t *Track) comesFromFormer(sp *slots.Span) bool {
	return t.hasBacklog(func(b *backlog) bool {
		return owes(b.pending, t.Index, sp.From, sp.To) && !b.dismissed && t.ch.Clock.RanSince(b.heardAt) < policy.Patience(t.ch.Segment, false)
	})
}

// missedInPause reports whether an encoder was speaking until the store's last pause, and so may have made a slot that it never listed.
// A report that is read just after the pause may be as old as the pause.
func (ch *Channel) missedInPause(b *backlog, n timeline.Slot) bool {
	resumedAt := ch.Clock.ResumedAt()
	return resumedAt > 0 && (b.heardAt-resumedAt).Abs() < policy.Comeback && ch.Late(n) >= ch.Clock.RanSince(resumedAt)
}

// mayBeLeftOnDisk reports whether a range waits for a node of this site that is away.
func (t *Track) mayBeLeftOnDisk(sp *slots.Span) bool {
	ch := t.ch
	if !t.IsAged(sp) {
		return ch.Clock.Running() < policy.Comeback && t.awaitsFormerEncoder(sp) && t.isWorthWaitingFor(sp)
	}
	return (t.wasOwed(sp) || t.awaitsFormerEncoder(sp) || t.awaitsFormerStore(sp)) && t.isWorthWaitingFor(sp)
}

// wasOwed reports whether an encoder that is away owed a range when it last spoke, or may have made it in a pause of the store.
func (t *Track) wasOwed(sp *slots.Span) bool {
	ch := t.ch
	return t.hasBacklog(func(b *backlog) bool {
		mayOwe := owes(b.pending, t.Index, sp.From, sp.To) || ch.missedInPause(b, sp.To-1)
		return mayOwe && !b.dismissed && ch.Clock.RanSince(b.heardAt) < ch.Cluster.WaitForSite
	})
}

// awaitsFormerEncoder reports whether a range is from before the store's start, and an encoder that may have made it has yet to speak.
func (t *Track) awaitsFormerEncoder(sp *slots.Span) bool {
	ch := t.ch
	isSilent := func(node string) bool { return ch.Cluster.Encoder(ch.Site, node) != nil && !ch.shared.hasSpoken(node) }
	isUnrecorded := func(e config.Encoder) bool {
		return ch.Cluster.MayBeUnrecorded(ch.Site, ch.Cfg, &e) && isSilent(e.Name)
	}
	return ch.awaitsStarters(sp) && (ch.hasFormer(sp, isSilent) || slices.ContainsFunc(ch.Cluster.Sites[ch.Site].Encoders, isUnrecorded))
}

// awaitsStarters reports whether a range is from before the store's start, and the site's other nodes still have time to start too.
func (ch *Channel) awaitsStarters(sp *slots.Span) bool {
	return ch.Clock.Running() < ch.Cluster.WaitForSite && ch.Late(sp.To-1) >= ch.Clock.Uptime()
}

// awaitsFormerStore reports whether a store that has missed its move may have confirmed a range. It lends that once it is in reach.
func (t *Track) awaitsFormerStore(sp *slots.Span) bool {
	ch := t.ch
	isOtherStore := func(node string) bool { return node != ch.Store && ch.Cluster.Store(node) != nil }
	if !ch.hasFormer(sp, isOtherStore) || !ch.MembershipAt(sp.From).Named {
		return false
	}
	from := ch.progressSource.OnlyHereFrom
	sentOnlyHere := from != 0 && sp.From >= from
	together, _ := ch.Together()
	return !sentOnlyHere && together < ch.Cluster.WaitForSite
}

// hasFormer reports whether a former holder at this site that may have some of a range meets a condition.
func (ch *Channel) hasFormer(sp *slots.Span, meets func(node string) bool) bool {
	return slices.ContainsFunc(ch.Cfg.Assigned.Former, func(f config.Former) bool {
		return f.Site == ch.Site && f.Overlaps(sp.From, sp.To) && meets(f.Node)
	})
}
