package ingest

import (
	"fmt"
	"slices"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/store"
)

// An encoder is held to its track's declared format, and in all that is not declared to what is on air or what two sites send.
// A track with parts, a slate or a blackout is held instead to the format that it was first published in, until the plan declares another.
// Its gaps name an init segment before any site can know what comes next, so a change that is not declared would make them wrong.
// An encoder is refused only for what players could not cross, and as soon as it shows that, so that no takeover finds out too late.

// checkFormat refuses an encoding that misses a slot's declaration, or that players could not cross to from its rivals.
// contested is whether the other sites need to hear of it.
func (e *encoding) checkFormat(s Store, ref store.Ref) (contested bool, err error) {
	declared := ref.Channel.FormatAt(ref.Track, ref.Slot)
	if misfit := presentation.Misfit(&e.Init, declared); misfit != "" {
		return false, refuse(ErrInit, "this one's %s, which the cluster file declares", misfit)
	}
	if settled := settledInit(s, ref); settled != nil {
		if barrier := e.barrier(settled); barrier != "" {
			return false, refuse(ErrInit, "this one's %s, %s", barrier, asPublished)
		}
		return false, nil
	}
	if hasChangedSince(s, ref) { // what is on air now says nothing of a backlog's time
		return false, e.checkPublished(s, ref)
	}
	rivals := s.RivalInits(ref.Channel, ref.Track)
	// A declaration that has changed outranks those that are still in the format before.
	if missesDeclared(rivals.OnAir, declared) {
		rivals.OnAir = nil
	}
	rivals.Sites = slices.DeleteFunc(slices.Clone(rivals.Sites), func(init []byte) bool { return missesDeclared(init, declared) })
	return e.checkRivals(rivals)
}

// hasChangedSince reports whether a declared change of the track's format has begun after a slot.
func hasChangedSince(s Store, ref store.Ref) bool {
	return slices.ContainsFunc(ref.Channel.FormatChanges, func(change config.FormatChange) bool {
		if change.Track != ref.Track || change.From <= ref.Slot {
			return false
		}
		_, endsIn := s.Booking(store.Ref{Channel: ref.Channel, Track: ref.Track, Slot: change.From})
		return endsIn <= 0
	})
}

// checkPublished refuses an encoding that players could not cross to from the one that its slot is published in, if that is known.
func (e *encoding) checkPublished(s Store, ref store.Ref) error {
	if barrier := e.barrier(s.PublishedInit(ref)); barrier != "" {
		return refuse(ErrInit, "this one's %s, as the track was published before its change of format", barrier)
	}
	return nil
}

const asPublished = "as the track is published; a channel with parts, a slate or a blackout changes its format only by a change that declares the new one"

// settledInit returns the init segment whose format a slot must have, or nil.
func settledInit(s Store, ref store.Ref) []byte {
	ch := ref.Channel
	hasSlate := ch.EverSlate() || slices.ContainsFunc(ch.Blackouts, func(b config.Blackout) bool { return ref.Slot < b.To })
	if ch.IsCutByCluster() || !ch.HasParts() && !hasSlate {
		return nil
	}
	init := s.PublishedInit(ref)
	if missesDeclared(init, ch.FormatAt(ref.Track, ref.Slot)) {
		return nil
	}
	return init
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
func (e *encoding) checkInit(s Store, ref store.Ref, now timeline.Instant) (contested bool, err error) {
	ref.Slot = ref.Channel.SlotAt(now.Wall)
	contested, err = e.checkFormat(s, ref)
	if err == nil {
		return contested, nil
	}
	for _, change := range ref.Channel.FormatChanges {
		if change.Track != ref.Track {
			continue
		}
		for _, ref.Slot = range []timeline.Slot{change.From - 1, change.From} {
			otherContested, otherErr := e.checkFormat(s, ref)
			if otherErr == nil {
				return otherContested, nil
			}
		}
	}
	return contested, err
}

// checkDelay refuses a complete part that is presented with another delay than its track's. Parts of one segment would
// overlap or leave a hole, where whole segments are each given their own time in the manifests.
func (a *assembly) checkDelay(c Copy) error {
	ch := a.ref.Channel
	if c.Verdict != Complete || !ch.External || !ch.HasParts() || a.passed {
		return nil
	}
	own := delayOf(c.Init)
	differs := func(wanted int64, why string) error {
		return refuse(ErrInit, "slot %d is presented %s late; expected a delay of %s, %s",
			a.ref.Slot, describeDelay(a.track, own), describeDelay(a.track, wanted), why)
	}
	if declared := ch.FormatAt(a.ref.Track, a.ref.Slot); declared.HasDelay {
		if wanted := a.track.DelayTicks(declared); own != wanted {
			return differs(wanted, "which the cluster file declares")
		}
		return nil
	}
	return a.incarnation.Do(func(s Store, _ timeline.Instant) error {
		if settled := settledInit(s, a.ref); settled != nil && delayOf(settled) != own {
			return differs(delayOf(settled), asPublished)
		}
		return nil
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
