package store

import (
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/routes"
	"lockstep/internal/store/slots"
)

// beginScene fills in what every step needs, given the scene's Own: the time, the site's copies, its lease, and what it would propose.
func (t *track) beginScene(sp *slots.Span, scene *policy.Scene) {
	ch, last := t.ch, sp.To-1
	now, late, leasedFor := ch.Clock.Running(), ch.Late(last), ch.leases.LeasedFor(last)
	scene.Now, scene.Due, scene.Segment, scene.RepairAfter = now, now+policy.IdleRecheck, ch.Segment, ch.Cluster.RepairAfter
	scene.Number, scene.Late, scene.Overdue = sp.From, ch.Late(sp.From), late >= ch.Deadline()
	scene.Held, scene.Leased, scene.Slack = t.Usable(sp), leasedFor > 0, ch.Slack(sp.From)
	for _, in := range [...]time.Duration{leasedFor, ch.supply.ShortFrom() - late, ch.Deadline() - late} {
		if in > 0 {
			scene.Due = min(scene.Due, now+in)
		}
	}
	scene.Marks, scene.Cues = t.MarksAt(&sp.Val, last)|ch.catchup.ResumeMarks(t.Track, sp), ch.cues.CuesOf(t.Track, sp)
	if scene.Marks.Has(outcome.Resumes) {
		scene.Cues = ch.cues.WithLeadIn(scene.Cues, sp.From)
	}
	t.formats.Present(sp, scene)
}

// followsPause reports whether the track trails by so much that a range's media is marked for it.
func (t *track) followsPause(sp *slots.Span) bool {
	return t.Awaits(sp.To - 1 - t.ch.Cfg.Slots(outcome.PauseSlots))
}

// scene gathers all that the general rules need to know of a range.
func (t *track) scene(sp *slots.Span) policy.Scene {
	ch, s, last := t.ch, t.ch.s, sp.To-1
	scene := policy.Scene{
		Sites: ch.routes.SitesOf(t.Track, sp.From), Own: t.supply.Supply(sp), Old: last < ch.LiveFrom(), Paused: t.followsPause(sp),
		WaitForSite: max(s.cluster.WaitForSite, ch.Cfg.WaitForEncoder), Busy: s.clock.Saturated, OnStandby: s.cluster.Standby,
		InLine: sp.Val.Queued[policy.CatchUpFetch],
	}
	t.beginScene(sp, &scene)
	late := ch.Late(last)
	if late >= ch.Segment/2 && ch.AllOverloaded(sp.From) || ch.catchup.LeavesToSender(t.Track) {
		scene.MarkOverloaded()
	}
	if late >= ch.Segment {
		ch.routes.MarkFetchFailing(&scene.Sites, sp.From)
	}
	scene.Rank()
	ch.routes.NoteFlows(&scene, sp.From)
	ch.retention.NoteRoom(sp, ch.opened, &scene)
	for site, p := range sp.Val.Lenders {
		scene.Peers[site].Lends = p.Live()
	}
	ch.comparison.AddTo(&scene, t.Track, sp)
	scene.Unmatched = routes.Unmatched(t.Track, &scene.Sites)
	scene.Aged = t.IsAged(sp)
	scene.Passed = scene.Late <= -ch.Cfg.Duration() && t.MediaEnd(sp.To) > sp.To
	ahead := min(-scene.Late, ch.Cfg.Segment.Times(sp.From+1)-ch.HostNow())
	scene.Early = ahead > ch.Segment && !scene.Passed && !t.IsText() // subtitles may be made in advance
	t.supply.HurryText(sp, &scene)
	if scene.MayGiveUp(&sp.Val.Contest) || scene.Subtitles {
		scene.Statuses = t.supply.Statuses(sp.From)
		timeMayWin := scene.Overdue && !scene.Aged && !scene.Unpaired
		scene.LiveIsLate = timeMayWin && ch.supply.LiveIsLate()
	}
	return scene
}
