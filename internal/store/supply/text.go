package supply

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/agenda"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// A row is listed once it is decided on every track, so subtitles that do not come would hold the pictures
// until the deadline. A text track is therefore decided as any other, but gives up after its declared wait. These
// rules only say when a site has "no copy", which binds nothing, so they cannot bring about two outcomes.

// OpenText starts a range for each text slot that is nearly over, since no copy or offer may come to start one.
func (ch *Channel) OpenText() {
	due := min(ch.SlotAt(ch.Now()-ch.ShortFrom()), ch.Cfg.End)
	for _, t := range ch.tracks {
		for n := max(ch.OverdueBelow(), ch.Cfg.First); t.IsText() && n < due; n++ {
			if ch.Cfg.Carries(int(t.Index), n) {
				t.Undecided(n, due)
			}
		}
	}
}

// picturesDecidedAt returns the running time at which the pictures and sound of [from, to) were decided, or notDue.
func (ch *Channel) picturesDecidedAt(from, to timeline.Slot) time.Duration {
	at := health.Never
	for _, t := range ch.tracks {
		if t.IsText() {
			continue
		}
		if t.LacksOutcome(from, to) {
			return agenda.NotDue
		}
		at = max(at, t.Decided(to-1).Val.LearnedAt())
	}
	return at
}

func (t *Track) wait() time.Duration { return t.ch.Cfg.Tracks[t.Index].TextWait() }

// outwaited reports whether the pictures and sound of [from, to) have been decided for the text track's wait.
func (t *Track) outwaited(from, to timeline.Slot) bool {
	return t.IsText() && t.ch.picturesDecidedAt(from, to) <= t.ch.Clock.Running()-t.wait()
}

// owesPictures reports whether this site's progress source owes any pictures or sound of [from, to).
func (ch *Channel) owesPictures(from, to timeline.Slot) bool {
	return slices.ContainsFunc(ch.tracks, func(t *Track) bool { return !t.IsText() && ch.progressSource.owes(t.Index, from, to) })
}

// textMissing reports whether this site will wait no longer for subtitles.
// Subtitles that the store could not take are not late: they come with the encoder's backlog, in any order.
// After a refusal that holds even if nothing is pending, since an encoder may resend and make no progress reports.
// Nor are subtitles late if their encoder has stalled, and has said nothing since the pictures were decided.
func (t *Track) textMissing(sp *slots.Span, late time.Duration, pending bool) bool {
	ch := t.ch
	if !t.outwaited(sp.From, sp.To) || t.Uploading(sp.From, sp.To) {
		return false
	}
	storeIsToBlame := late >= ch.Deadline() || ch.Clock.Overloaded() || ch.Self.Starting()
	stalled := ch.progressSource.heardAt <= ch.picturesDecidedAt(sp.From, sp.To)
	excused := ch.Refusing() || pending && (storeIsToBlame || stalled)
	return !excused
}

// sawPictures reports whether this store ran through [from, to), and its encoder brought the lead track. Subtitles
// that did not come then were late or absent. Otherwise they may have been lost with an outage, and another site may have them.
func (ch *Channel) sawPictures(from, to timeline.Slot) bool {
	if !ch.RanThrough(from) {
		return false
	}
	for from < to && ch.Lead().Completed(from) {
		from++
	}
	return from == to
}

// HurryText adds to the scene of a text track what lets it do without the sites that pictures would wait for.
func (t *Track) HurryText(sp *slots.Span, scene *policy.Scene) {
	if !t.IsText() {
		return
	}
	scene.Subtitles, scene.PicturesDecided = true, t.outwaited(sp.From, sp.To)
	scene.SawPictures = scene.Aged && t.ch.sawPictures(sp.From, sp.To)
	if scene.Late >= 0 && scene.Late < outcome.PauseSlots*scene.Segment && !scene.PicturesDecided {
		scene.Due = min(scene.Due, scene.Now+policy.Tick) // nothing else says when the pictures are decided
	}
}
