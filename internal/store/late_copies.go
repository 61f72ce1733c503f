package store

import (
	"errors"
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/late"
)

// Package late decides and tracks the late copies of gaps. This file shows it each slot's Scene, and carries out its Actions.
// The copies lie in the media log like any other, so they are served, moved and suspected by the same code: see place.copies.

// ErrNoRoomForLate refuses a late copy, which may be sent again.
var ErrNoRoomForLate = errors.New("the slot is a gap, and the store has no room for its late copy just now")

// lateRecord holds a late.Record. The number is a released format.
const lateRecord uint8 = 52

// lateEffort is the most slots that one tick looks at, for their timers and for their fetches.
const lateEffort = 64

// LateCounts is how many late copies a store is working on.
type LateCounts = late.Counts

func (p place) lateKey() late.Key {
	return late.Key{Channel: p.t.ch.id, Track: p.t.index, Slot: p.slot}
}

func (s *Store) placeOf(key late.Key) place {
	return place{s.channels[key.Channel].tracks[key.Track], key.Slot}
}

// isGap reports whether the slot is known to be a gap in pictures or sound. Its late copy may outlast its outcome.
func (p place) isGap() bool {
	e := p.t.ledger.At(p.slot)
	return e != nil && e.Val.IsLost() || p.t.ch.s.late.Knows(p.lateKey())
}

// lateCopy returns the slot's, if it has one.
func (p place) lateCopy() (Copy, bool) {
	c, held := p.t.ch.s.late.Held(p.lateKey())
	return Copy(c), held
}

// IsGap reports whether a slot is a gap, so that an upload of it is a late copy, which nothing waits for.
func (s *Store) IsGap(ref Ref) bool {
	t, err := s.trackOf(ref.Channel, ref.Track)
	return err == nil && place{t, ref.Slot}.isGap()
}

// takesLate reports whether the slot is a gap inside the retention.
func (p place) takesLate() bool { return p.isGap() && p.slot >= p.t.ch.expiredBelow() }

// beginLate answers Begin for a slot that takesLate. With no room, only Lockstep's encoders are asked to try again.
// Another might go on trying, and send nothing live meanwhile.
func (p place) beginLate() (keep bool, err error) {
	s, cfg := p.t.ch.s, p.t.ch.cfg
	switch key := p.lateKey(); {
	case !s.late.Lacks(key):
		return false, nil
	case s.hasRoomForLate() && s.late.HasRoom(key):
		return true, nil
	case cfg.External && cfg.Feed == nil:
		return false, nil
	}
	return false, ErrNoRoomForLate
}

// listGaps adds to a reply those of the track's slots in Done that are worth sending as late copies.
func (t *track) listGaps(reply *wire.Reply) {
	for _, done := range reply.Done[t.index] {
		for n := done.From; n < done.To; n++ {
			p := place{t, n}
			if !p.takesLate() || !t.ch.s.late.Lacks(p.lateKey()) {
				continue
			}
			if reply.Gaps == nil {
				reply.Gaps = make([][]wire.Pending, len(reply.Done))
			}
			reply.Gaps[t.index] = appendSlot(reply.Gaps[t.index], n)
		}
	}
}

// hasRoomForLate leaves the last of the disk to slots that can still be published.
func (s *Store) hasRoomForLate() bool {
	return s.disk.room.Spare >= 0 && s.disk.room.Fullness == wire.Roomy
}

// keepLate takes a durable copy of a gap, if its init segment is here.
func (p place) keepLate(c Copy, isOwn bool) {
	origin, s := late.Origin{Own: isOwn}, p.t.ch.s
	if isOwn {
		r, noted := p.t.open.At(p.slot), p.t.flawed[s.site]
		origin.Flawed = r != nil && r.Val.Flaws[s.site] != 0 || noted.Slot == p.slot && noted.Flaws != 0
		p.t.flawed[s.site] = wire.Flawed{}
	}
	if p.t.inits.find(c.Init) != nil {
		p.carryOut(s.late.Take(p.lateKey(), late.Copy(c), origin, p.lateScene()))
	}
}

// keepLosers takes what the store holds of the slots [from, to), which have just been decided to be gaps.
func (t *track) keepLosers(from, to timeline.Slot) {
	ranges := t.open.Within(from, to)
	for i := range ranges {
		r := &ranges[i]
		usable := t.usable(r)
		for _, c := range r.Val.copies {
			if !c.IsGap() && slices.Contains(usable[:], c.Value) {
				place{t, r.From}.keepLate(c, c.Value == r.Val.ownValue)
			}
		}
	}
}

func (p place) lateScene() late.Scene {
	ch, s, n := p.t.ch, p.t.ch.s, p.slot
	scene := late.Scene{Now: s.running(), Me: s.site, Patience: s.cluster.WaitForSite}
	if !ch.active() {
		scene.Expired = s.since(ch.namedAt) > s.cluster.Retention
		return scene
	}
	membership := ch.membershipAt(n)
	for site, peer := range membership.peers {
		if peer != nil {
			scene.Voters[site] = peer.name
		}
		if ch.cfg.Trusts(outcome.Site(site), n) {
			scene.Trusted = scene.Trusted.With(outcome.Site(site))
		}
	}
	// A store drops the voter sets below its low watermark, and then cannot tell who votes there.
	first := ch.voterSets[0]
	knowsVoters := first.Number == 0 || first.From <= n
	role, _ := ch.roleAt(n)
	order := s.cluster.Preference(ch.cfg, n)
	// Nothing is chosen while a release without late copies may run: its store would drop a vote, and its packager would not erase them.
	scene.VoterSet, scene.Votes = membership.voterSet, knowsVoters && role == voter && s.Writes(outcome.Presented)
	scene.Rank, scene.Expired = slices.Index(order[:], s.site), n < ch.expiredBelow()
	return scene
}

func (p place) carryOut(do late.Actions) {
	ch, s := p.t.ch, p.t.ch.s
	for _, c := range do.Retain {
		p.t.retain(p.slot, Copy(c))
	}
	for _, c := range do.Free {
		s.free(Copy(c))
	}
	for _, r := range do.Save {
		s.commits.next.records = appendRecord(s.commits.next.records, lateRecord, r.Code)
	}
	for _, m := range do.Tell {
		if to := s.peers[m.To]; s.live(to) && !to.next.Crowded() {
			ch.tell(to, &m.Late)
		}
	}
}

// hearLate passes over a slot whose outcome this store has yet to learn. The sender will repeat itself.
func (ch *channel) hearLate(from *peer, m *wire.Late) {
	t := ch.track(m.Track)
	if t == nil {
		return
	}
	p := place{t, m.Slot}
	if p.isGap() || !t.awaits(m.Slot) && t.open.At(m.Slot) == nil && t.ledger.At(m.Slot) == nil {
		p.carryOut(ch.s.late.Hear(p.lateKey(), from.name, from.site, m, p.lateScene()))
	}
}

// tickLate gives late copies the time that is left over.
func (s *Store) tickLate() {
	if !s.started() || s.overworked() {
		return
	}
	for range lateEffort {
		key, due := s.late.NextDue(s.running())
		if !due {
			break
		}
		p := s.placeOf(key)
		p.carryOut(s.late.Visit(key, p.lateScene()))
	}
	for effort := 0; effort < lateEffort && s.hasRoomForLate() && s.fetchNextLate(); effort++ {
	}
}

// fetchNextLate gives one slot its turn, and reports whether it did. Its fetch counts as a repair, and gets only the room that those leave.
func (s *Store) fetchNextLate() bool {
	key, waits := s.late.FirstInLine()
	if !waits {
		return false
	}
	p := s.placeOf(key)
	wanted, some := s.late.Source(key, p.lateScene())
	from := s.peers[wanted.From]
	if !some || !p.t.ch.active() || !s.live(from) {
		s.late.LeaveLine()
		s.late.FetchEnded(key, s.running())
		return true
	}
	if !s.hasRoom(repairFetch, from) {
		return false
	}
	s.late.LeaveLine()
	if p.t.inits.find(wanted.Value.Init) == nil {
		p.t.ch.tell(from, &wire.WantInit{Track: key.Track, Digest: wanted.Value.Init})
	}
	s.fetches.flows[repairFetch][from.site].begin(int64(wanted.Value.Size))
	s.fetches.share(repairFetch, from.site, int64(wanted.Value.Size))
	s.counters.Fetches++
	s.env.Fetch(Fetch{
		Ref: Ref{p.t.ch.cfg, int(key.Track), key.Slot}, Value: wanted.Value, From: from.name, Background: true, Bulk: true, Spare: true,
		site: from.site, class: repairFetch, began: s.running(), late: true,
	})
	return true
}

// LateChannels returns the names of the channels that have a late copy which a region's archive has not reported.
func (s *Store) LateChannels(region string, archive uint64) (names []string) {
	for _, id := range s.late.ChannelsDueTo(late.Archive{Region: region, ID: archive}) {
		if ch := s.channels[id]; ch.active() {
			names = append(names, ch.cfg.Name)
		}
	}
	return names
}

// LateCopies takes a region's report on a channel, and returns the next late copies that it has not reported.
// The answer may leave only after the next sync.
func (s *Store) LateCopies(cfg *config.Channel, region string, r wire.LateReport, now timeline.Instant) []wire.LateCopy {
	s.advance(now)
	ch := s.channels[cfg.ID()]
	if ch == nil || !ch.active() || ch.fingerprint != r.Fingerprint || r.Archive == 0 {
		return nil
	}
	archive, keeps := late.Archive{Region: region, ID: r.Archive}, min(upToLasting(r.Keeps), ch.keepsIn(region))
	need := late.Need{Archives: min(len(s.cluster.Regions), archivesNeeded)}
	need.Longest, need.Second = ch.longestRetentions(byFile)
	for _, c := range r.Has {
		if t := ch.track(c.Track); t != nil {
			p := place{t, c.Slot}
			p.carryOut(s.late.Archived(ch.id, c, archive, keeps, need, p.lateScene()))
		}
	}
	return s.late.DueTo(archive, ch.id, r.After)
}

// takeDownLate frees the late copies of [from, to) at once: no viewer or archive will ever ask for them.
func (ch *channel) takeDownLate(from, to timeline.Slot) {
	for _, key := range ch.s.late.Unfinished(ch.id, from, to) {
		p := ch.s.placeOf(key)
		p.carryOut(ch.s.late.Finish(key, p.lateScene()))
	}
}

// abstainFromLate follows a recovery. Which late copies the store voted for is not among what it has recalled.
func (ch *channel) abstainFromLate() {
	if ch.isBound() {
		place{t: ch.lead()}.carryOut(ch.s.late.Abstain(ch.id, max(ch.top(), ch.slot())))
	}
}

// eachLateCopy visits those of a channel.
func (ch *channel) eachLateCopy(visit func(place, Copy)) {
	ch.s.late.EachHeld(ch.id, func(key late.Key, c late.Copy) { visit(ch.s.placeOf(key), Copy(c)) })
}

func (s *Store) appendLate(b []byte) []byte {
	s.late.Snapshot(func(r late.Record) { b = appendRecord(b, lateRecord, r.Code) })
	return b
}

func (s *Store) replayLate(c *codec.Coder) {
	var r late.Record
	r.Code(c)
	c.Check(r.Track < config.MaxTracks, "a track's number is too high")
	if c.Err() == nil {
		s.channel(r.Channel).grow(int(r.Track) + 1)
		s.late.Replay(r)
	}
}
