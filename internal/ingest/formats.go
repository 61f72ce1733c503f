package ingest

import (
	"bytes"
	"fmt"
	"slices"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/store"
)

// An encoder is held to its track's declared format, and in all that is not declared to what is on air or what two sites send.
// It is refused only for what players could not cross, and as soon as it shows that, so that no takeover finds out too late.

// checkFormat refuses an encoding that misses a declaration, or that players could not cross to from its rivals.
// contested is whether the other sites need to hear of it.
func (e *encoding) checkFormat(declared config.Format, rivals store.RivalInits) (contested bool, err error) {
	if misfit := presentation.Misfit(&e.Init, declared); misfit != "" {
		return false, refuse(ErrInit, "this one's %s, which the cluster file declares", misfit)
	}
	// A declaration that has changed outranks those that are still in the format before.
	if missesDeclared(rivals.OnAir, declared) {
		rivals.OnAir = nil
	}
	rivals.Sites = slices.DeleteFunc(slices.Clone(rivals.Sites), func(init []byte) bool { return missesDeclared(init, declared) })
	return e.checkRivals(rivals)
}

func missesDeclared(init []byte, declared config.Format) bool {
	if declared == (config.Format{}) {
		return false
	}
	parsed, err := cmaf.ParseInit(init)
	return err == nil && presentation.Misfit(&parsed, declared) != ""
}

// checkInit is checkFormat for an init segment alone, which does not say what slots it is for. It may come ahead of a change
// of format, or with a backlog from before one, so any of the track's declarations will do. Its media is checked slot by slot.
func (e *encoding) checkInit(ref store.Ref, rivals store.RivalInits, now timeline.Instant) (contested bool, err error) {
	ch := ref.Channel
	contested, err = e.checkFormat(ch.FormatAt(ref.Track, ch.SlotAt(now.Wall)), rivals)
	if err == nil {
		return contested, nil
	}
	for _, declared := range ch.Formats(ref.Track) {
		otherContested, otherErr := e.checkFormat(declared, rivals)
		if otherErr == nil {
			return otherContested, nil
		}
	}
	return contested, err
}

// checkDelay refuses a complete part that is presented with another delay than its track's. Parts of one segment would
// overlap or leave a hole, where whole segments are each given their own time in the manifests.
func (t *Track) checkDelay(a *assembly, c Copy) error {
	ch := a.ref.Channel
	if c.Verdict != Complete || !ch.External || !ch.HasParts() || a.passed {
		return nil
	}
	own := delayOf(c.Init)
	differs := func(wanted int64, why string) error {
		return refuse(ErrInit, "slot %d is presented %s late; expected %s, %s; the parts of a segment must all have one delay",
			a.ref.Slot, describeDelay(a.track, own), describeDelay(a.track, wanted), why)
	}
	if declared := ch.FormatAt(a.ref.Track, a.ref.Slot); declared.HasDelay {
		if wanted := a.track.DelayTicks(declared); own != wanted {
			return differs(wanted, "which the cluster file declares")
		}
		return nil
	}
	var refusal error
	_ = a.incarnation.Do(func(s Store, now timeline.Instant) error { // a store that has failed refuses the copy itself
		rivals := s.RivalInits(ch, a.ref.Track)
		contested := rivals.OnAir != nil && delayOf(rivals.OnAir) != own
		if contested || slices.ContainsFunc(rivals.Delays, func(other int64) bool { return other != own }) {
			s.AnnounceDelay(a.ref, own, now)
		}
		fellows := t.fellows(s, a.ref)
		switch {
		case a.ref.Slot != ch.SegmentStart(a.ref.Slot) && len(fellows) > 0 && haveDelay(fellows, c.Init): // it finishes its segment
		case contested && !slices.Contains(rivals.Delays, own):
			refusal = differs(delayOf(rivals.OnAir), "which is on air")
		case len(rivals.Delays) == outcome.Sites-1 && rivals.Delays[0] == rivals.Delays[1] && rivals.Delays[0] != own:
			refusal = differs(rivals.Delays[0], "as both other sites send")
		}
		return nil
	})
	return refusal
}

// haveDelay reports whether init segments all state the delay that one does.
func haveDelay(inits [][]byte, like []byte) bool {
	return !slices.ContainsFunc(inits, func(init []byte) bool {
		return init != nil && !bytes.Equal(init, like) && delayOf(init) != delayOf(like)
	})
}

func delayOf(init []byte) int64 {
	parsed, _ := cmaf.ParseInit(init) // it is canonical
	return parsed.Delay
}

// describeDelay gives ticks in the unit of the cluster file's `delay`.
func describeDelay(track *config.Track, ticks int64) string {
	if track.Kind == config.Video {
		return fmt.Sprint(ticks/track.Grid.FrameTicks, " frames")
	}
	return fmt.Sprint(ticks, " ticks")
}
