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
// for wait_for_site, and only if live does not need the range.

// backlog is what one encoder last said that it owes of a channel.
type backlog struct {
	report    ProgressReport
	heardAt   time.Duration // running time
	dismissed bool          // it has hung up, or posted again without the channel
}

// noteBacklog takes the pending slots of a report that an encoder has made itself.
func (ch *Channel) noteBacklog(st *ProgressReport) {
	if st.From == "" {
		return
	}
	ch.backlogs = slices.DeleteFunc(ch.backlogs, func(b backlog) bool {
		return b.report.From == st.From || ch.Clock.RanSince(b.heardAt) >= ch.Cluster.WaitForSite
	})
	ch.backlogs = append(ch.backlogs, backlog{report: ProgressReport{From: st.From, Pending: st.Pending}, heardAt: ch.Clock.Running()})
}

func (ch *Channel) dismissBacklog(encoder string) {
	for i := range ch.backlogs {
		if b := &ch.backlogs[i]; b.report.From == encoder {
			b.dismissed = true
		}
	}
}

// hasBacklog reports whether an encoder other than the progress source meets a condition.
func (t *Track) hasBacklog(meets func(*backlog) bool) bool {
	for i := range t.ch.backlogs {
		if b := &t.ch.backlogs[i]; b.report.From != t.ch.progressSource.From && meets(b) {
			return true
		}
	}
	return false
}

// comesFromFormer reports whether an encoder that no longer cuts the channel is speaking, and owes some of a range.
func (t *Track) comesFromFormer(sp *slots.Span) bool {
	return t.hasBacklog(func(b *backlog) bool {
		return b.report.owes(t.Index, sp.From, sp.To) && !b.dismissed && t.ch.Clock.RanSince(b.heardAt) < policy.Patience(t.ch.Segment, false)
	})
}

// missedInPause reports whether an encoder was speaking until the store's last pause, and so may have made a slot that it never listed.
// A report that is read just after the pause may be as old as the pause.
func (ch *Channel) missedInPause(b *backlog, n timeline.Slot) bool {
	resumedAt := ch.Clock.ResumedAt()
	return resumedAt > 0 && (b.heardAt-resumedAt).Abs() < policy.Comeback && ch.Late(n) >= ch.Clock.RanSince(resumedAt)
}

// mayBeLeftOnDisk reports whether a range waits for an encoder that is away: one that owed it when it last spoke or may have made it in a pause,
// or one that may have cut the channel before the store's start.
func (t *Track) mayBeLeftOnDisk(sp *slots.Span) bool {
	ch, last := t.ch, sp.To-1
	owed := t.hasBacklog(func(b *backlog) bool {
		mayOwe := b.report.owes(t.Index, sp.From, sp.To) || ch.missedInPause(b, last)
		return mayOwe && ch.Clock.RanSince(b.heardAt) < ch.Cluster.WaitForSite && (!b.dismissed || !ch.shared.hasSpoken(b.report.From))
	})
	unknown := ch.Clock.Running() < ch.Cluster.WaitForSite && ch.Late(last) >= ch.Clock.Uptime() && len(ch.Cluster.Sites[ch.Site].Encoders) > 1
	if !owed && !unknown || !t.isWorthWaitingFor(sp) {
		return false
	}
	if last >= ch.WindowFrom() || t.HoldsUpPeriod(sp) {
		return unknown && ch.Clock.Running() < policy.Comeback && ch.awaitsFormer()
	}
	return owed || ch.awaitsFormer()
}

// awaitsFormer reports whether an encoder that may have had the channel has yet to speak.
// One that is drained gets only the time to connect: it is stopped once it has no backlog, and outputs would wait for it in vain.
func (ch *Channel) awaitsFormer() bool {
	mayConnect := ch.Clock.Running() < policy.Patience(ch.Segment, true)
	return slices.ContainsFunc(ch.Cluster.Sites[ch.Site].Encoders, func(e config.Encoder) bool {
		return (!e.Drain || mayConnect) && !ch.shared.hasSpoken(e.Name) && ch.Cluster.MayHaveCut(ch.Site, ch.Cfg, &e)
	})
}
