package store

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// Nearly every slot is decided in four moves:
//
//  1. The route's sender has synced its copy, and offers it.
//  2. The receiver fetches those bytes and syncs them. It offers them too, which opens ballot 0, and votes once its lease allows.
//  3. The sender hears that, and votes once its lease allows. Two votes decide the slot, so it tells its peers and the packagers.
//  4. The receiver and the third site learn the outcome (outcomes.go).
//
// This straight path makes them without asking the general rules of vote.go. Anything else that happens to a slot, or a wait that
// runs out, hands the same records to those rules for good.
//
// Invariant: it does just what the general rules would have done. The simulator checks that no message changes when it is turned off.

// stepSteadily is step for a slot that is on the straight path. If it returns false, the general rules must take the step.
func (t *track) stepSteadily(sp *slots.Span, before *paxos.Record) bool {
	r := &sp.Val
	route, steady := t.steadyRoute(sp)
	if !steady {
		return false
	}
	scene := t.steadyScene(sp)
	if scene.Own == policy.Missing || !r.KeepsTo(&scene, route) {
		return false
	}

	chosen := r.Records[route.Sender].Offer.Value
	if r.Me == route.Sender {
		chosen = scene.Held[0]
	}
	if !before.Offered() && r.Holds(chosen) {
		scene.Paused = t.followsPause(sp)
		r.OfferHeld(&scene, chosen) // move 1, or 2
	}
	if !r.KeepsTo(&scene, route) { // the two offers may differ in their cues
		return false
	}
	r.Join(&scene) // the vote of move 2, or 3
	if r.KeepsTo(&scene, route); r.Me == route.Receiver {
		if wanted, fetches := r.FetchAlong(&scene, route); fetches {
			t.fetch(sp, wanted, &scene) // move 2 begins
		}
	}

	if t.conclude(sp, before) { // move 3 ends
		return true
	}
	r.Role, r.Supply, r.DueAt = slots.Voter, scene.Own, min(scene.Due, scene.Now+policy.Recheck)
	t.tellPeers(sp, r.Mine() != *before, &scene)
	return true
}

// steadyRoute returns a range's route, if all that the general rules would ask about is as usual.
func (t *track) steadyRoute(sp *slots.Span) (route policy.Route, steady bool) {
	ch, n := t.ch, sp.From
	isUsual := t.Differs && t.IsPlain(sp) && ch.isOnTime(n)
	if !isUsual || ch.s.generalOnly || ch.catchup.LeavesToSender(t.Track) {
		return route, false
	}
	if role, _ := ch.voters.RoleAt(n); role != slots.Voter || ch.Self.Stuck {
		return route, false
	}
	if t.IsLead() && t.awaitsDecree(sp) {
		return route, false
	}
	return ch.routes.SteadyRoute(n)
}

// awaitsDecree reports whether the lead track lacks anything that is decided with it: keys, cues or the marks of a short window.
func (t *track) awaitsDecree(sp *slots.Span) bool {
	return t.ch.keys.Lacking() || t.awaitsCues(sp) || t.ch.catchup.AwaitsSkips(t.Track, sp)
}

// isOnTime reports whether slot n is about to end or has just done so, and began well after the store met the peers that it has.
func (ch *channel) isOnTime(n timeline.Slot) bool {
	late := ch.Late(n)
	for _, p := range ch.MembershipAt(n).Peers {
		if p.Live() && ch.BeganApart(p, late) {
			return false
		}
	}
	return -ch.Segment < late && late < ch.Segment/2
}

// steadyScene is the little of a scene that the four moves need.
func (t *track) steadyScene(sp *slots.Span) policy.Scene {
	scene := policy.Scene{Own: policy.Arriving}
	if !sp.Val.HasCopy() {
		scene.Own = t.supply.Supply(sp)
	}
	t.beginScene(sp, &scene)
	return scene
}
