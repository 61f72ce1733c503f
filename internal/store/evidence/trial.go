package evidence

import (
	"slices"

	"lockstep/internal/outcome"
)

// A site whose timestamps may be wrong states no evidence, since it offers no copies. It still compares its pictures with the others'.

// maxOnTrial is how many slots may wait for the others' evidence. That covers a site which is ten seconds ahead, in the shortest parts.
const maxOnTrial = 128

// trial is of one input.
type trial struct {
	waiting []tried // oldest first
	alike   int     // how many slots in a row have borne the site out
}

type tried struct {
	Key
	own outcome.Evidence
}

// Try takes this site's evidence of a copy that it withholds. One track of pictures speaks for a slot.
func (b *Book) Try(k Key, own outcome.Evidence) {
	if !isOfPictures(own) || int(own.Input) >= len(b.trials) {
		return
	}
	t := &b.trials[own.Input]
	if !slices.ContainsFunc(t.waiting, func(other tried) bool { return other.Slot == k.Slot }) {
		t.waiting = append(t.waiting[max(len(t.waiting)+1-maxOnTrial, 0):], tried{k, own})
	}
}

// IsBorneOut reports whether the withheld pictures of an input have been another site's, slot for slot.
func (b *Book) IsBorneOut(input uint8) bool { return b.trials[input].alike >= unlikeSlots }

// ForgetTrial starts an input's anew.
func (b *Book) ForgetTrial(input uint8) { b.trials[input] = trial{} }

// judgeTrial compares the slots of which both other sites have spoken, or one has and the third is late.
func (b *Book) judgeTrial(t *trial, sc *Scene) {
	t.waiting = slices.DeleteFunc(t.waiting, func(slot tried) bool {
		peer, third := b.Of(slot.Key, (sc.Me+1)%outcome.Sites), b.Of(slot.Key, (sc.Me+2)%outcome.Sites)
		isOld := slot.Slot < sc.Now-lately*sc.PerSegment
		if hasCome := peer.Stated() && third.Stated() || isOld && (peer.Stated() || third.Stated()); !hasCome {
			return false
		}
		b.pictures.compare(slot.Slot, sc.Milliseconds, slot.own, peer, third)
		t.count(slot.own, sc.Milliseconds, peer, third)
		return true
	})
}

// count passes over still pictures, which are alike wherever they are placed.
func (t *trial) count(own outcome.Evidence, milliseconds int64, others ...outcome.Evidence) {
	peers := slices.DeleteFunc(others, func(e outcome.Evidence) bool { return !e.Measured || e.Input != own.Input })
	switch {
	case slices.ContainsFunc(peers, own.SamePayload):
		t.alike = unlikeSlots
	case len(peers) == 0 || !moves(own, milliseconds):
	case slices.ContainsFunc(peers, func(e outcome.Evidence) bool { return Alike(own, e) }):
		t.alike++
	default:
		t.alike = 0
	}
}
