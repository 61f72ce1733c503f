package store

import (
	"errors"
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/catchup"
	"lockstep/internal/store/commit"
	"lockstep/internal/store/health"
	"lockstep/internal/store/late"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// Package late decides and tracks the late copies of gaps. This file shows it each slot's Scene, and carries out its Actions.
// The copies lie in the media log like any other, so they are served, moved and suspected by the same code: see slots.Track.CopiesOf.

// ErrNoRoomForLate refuses a late copy, which may be sent again.
var ErrNoRoomForLate = errors.New("the slot is a gap, and the store has no room for its late copy just now")

// lateRecord holds a late.Record. The number is a released format.
const lateRecord uint8 = 52

// lateEffort is the most slots that one tick looks at, for their timers and for their fetches.
const lateEffort = 64

// LateCounts is how many late copies a store is working on.
type LateCounts = late.Counts

func (p place) lateKey() late.Key { return p.t.LateKey(p.slot) }

func (p place) isGap() bool { return p.t.IsGap(p.slot) }

func (s *Store) placeOf(key late.Key) place {
	return place{s.channels[key.Channel].tracks[key.Track], key.Slot}
}

// IsGap reports whether a slot is a gap, so that an upload of it is a late copy, which nothing waits for.
func (s *Store) IsGap(ref Ref) bool {
	t, err := s.trackOf(ref.Channel, ref.Track)
	return err == nil && t.IsGap(ref.Slot)
}

// takesLate reports whether the slot is a gap inside the retention.
func (p place) takesLate() bool { return p.isGap() && p.slot >= p.t.ch.ExpiredBelow() }

// beginLate answers Begin for a slot that takesLate.
func (p place) beginLate() (keep bool, err error) {
	s, book, key := p.t.ch.s, &p.t.ch.LateCopies, p.lateKey()
	switch {
	case !book.Lacks(key), !s.hasRoomForLate() && !book.Awaits(key):
		return false, nil
	case book.HasRoom(key) && (s.hasRoomForLate() || s.loans.Wants(p.t.Track, p.slot)):
		return true, nil
	case p.resendsLate():
		return false, ErrNoRoomForLate
	}
	if s.loans.Of(p.t.Track, p.slot) == nil && book.IsNowhere(key) {
		book.NoteLost(s.clock.Running())
	}
	return false, nil
}

// resendsLate reports whether the encoder is Lockstep's. Another that is refused might go on trying, and send nothing live meanwhile.
func (p place) resendsLate() bool { return !p.t.ch.Cfg.External || p.t.ch.Cfg.Feed != nil }

// LateRefusal returns an error if an upload is a late copy that may not go to the disk. It may still be lent.
func (s *Store) LateRefusal(ref Ref) error {
	if !s.hasRoomForLate() && s.IsGap(ref) {
		return ErrNoRoomForLate
	}
	return nil
}

// lendLate tells the other sites of the slot's loan, if it has one.
func (p place) lendLate() {
	if p.t.ch.s.loans.Of(p.t.Track, p.slot) != nil {
		p.carryOut(p.t.ch.LateCopies.Lend(p.lateKey(), p.lateScene()))
	}
}

// listGaps adds to a reply those of the track's slots in Done that are worth sending as late copies.
func (t *track) listGaps(reply *wire.Reply) {
	for _, done := range reply.Done[t.Index] {
		for n := done.From; n < done.To; n++ {
			p := place{t, n}
			if !p.takesLate() || !t.ch.LateCopies.Lacks(p.lateKey()) {
				continue
			}
			if reply.Gaps == nil {
				reply.Gaps = make([][]wire.Pending, len(reply.Done))
			}
			reply.Gaps[t.Index] = catchup.AppendSlot(reply.Gaps[t.Index], n)
		}
	}
}

// hasRoomForLate leaves the last of the disk to slots that can still be published. A disk that is merely under pressure makes room.
func (s *Store) hasRoomForLate() bool {
	return !s.book.Room.Urgent && s.book.Room.Fullness <= wire.Pressed
}

// keepLate takes a durable copy of a gap, if its init segment is here.
func (p place) keepLate(c Copy, isOwn bool) {
	origin, s := late.Origin{Own: isOwn, Doubted: isOwn && p.t.pace.Doubts(p.slot)}, p.t.ch.s
	if isOwn {
		origin.Flawed = p.t.ch.comparison.TakeLateFlaws(p.t.Track, p.slot)
	}
	if p.t.Init(c.Init) != nil && c.At != (Location{}) {
		p.carryOut(s.book.LateCopies.Take(p.lateKey(), late.Copy(c), origin, p.lateScene()))
	}
}

// keepLosers takes what the store holds of the slots [from, to), which have just been decided to be gaps.
func (t *track) keepLosers(from, to timeline.Slot) {
	ranges := t.Open().Within(from, to)
	for i := range ranges {
		r := &ranges[i]
		place{t, r.From}.lendLate()
		usable := t.Usable(r)
		for _, c := range r.Val.Copies() {
			if !c.IsGap() && slices.Contains(usable[:], c.Value) {
				place{t, r.From}.keepLate(c, c.Value == r.Val.OwnValue())
			}
		}
	}
}

func (p place) lateScene() late.Scene {
	ch, s, n := p.t.ch, p.t.ch.s, p.slot
	scene := late.Scene{Now: s.clock.Running(), Me: s.site, Patience: s.cluster.WaitForSite}
	if !ch.Active() {
		scene.Expired = ch.retention.LongGone()
		return scene
	}
	membership := ch.MembershipAt(n)
	for site, peer := range membership.Peers {
		if peer != nil {
			scene.Voters[site] = peer.Name
		}
		if ch.Cfg.Trusts(outcome.Site(site), n) {
			scene.Trusted = scene.Trusted.With(outcome.Site(site))
		}
	}
	// A store drops the voter sets below its low watermark, and then cannot tell who votes there.
	first := ch.voters.VoterSets()[0]
	knowsVoters := first.Number == 0 || first.From <= n
	role, _ := ch.voters.RoleAt(n)
	order := s.cluster.Preference(ch.Cfg, n)
	// Nothing is chosen while a release without late copies may run: its store would drop a vote, and its packager would not erase them.
	scene.Gated = !s.Writes(outcome.Presented)
	scene.VoterSet, scene.Votes = membership.VoterSet, knowsVoters && role == slots.Voter && !scene.Gated
	scene.Verdict = p.t.pace.Verdict(n, scene.Now, ch.Segment)
	s.loans.Show(p.t.Track, n, &scene)
	scene.Rank, scene.Expired = slices.Index(order[:], s.site), n < ch.ExpiredBelow()
	return scene
}

func (p place) carryOut(do late.Actions) {
	ch, s := p.t.ch, p.t.ch.s
	for _, c := range do.Retain {
		p.t.Retain(p.slot, Copy(c))
	}
	for _, c := range do.Free {
		s.book.Free(Copy(c))
	}
	for _, r := range do.Save {
		s.commits.Records = commit.Append(s.commits.Records, lateRecord, r.Code)
	}
	for _, m := range do.Tell {
		if to := s.peers.Named(m.To); to.Live() && !to.Next.Crowded() {
			ch.Tell(to, &m.Late)
		}
	}
}

// hearLate passes over a slot whose outcome this store has yet to learn. The sender will repeat itself.
func (ch *channel) hearLate(from *health.Peer, m *wire.Late) {
	t := ch.track(m.Track)
	if t == nil {
		return
	}
	p := place{t, m.Slot}
	if p.isGap() || !t.Awaits(m.Slot) && t.Open().At(m.Slot) == nil && t.Ledger().At(m.Slot) == nil {
		p.carryOut(ch.LateCopies.Hear(p.lateKey(), from.Name, from.Site, m, p.lateScene()))
	}
}

// tickLate gives late copies the time that is left over.
func (s *Store) tickLate() {
	if !s.self.Started() || s.clock.Overworked() {
		return
	}
	for range lateEffort {
		key, due := s.book.LateCopies.NextDue(s.clock.Running())
		if !due {
			break
		}
		p := s.placeOf(key)
		p.carryOut(s.book.LateCopies.Visit(key, p.lateScene()))
	}
	for effort := 0; effort < lateEffort && s.hasRoomForLate() && s.fetchNextLate(); effort++ {
	}
}

// fetchNextLate gives one slot its turn, and reports whether it did. Its fetch counts as a repair, and gets only the room that those leave.
func (s *Store) fetchNextLate() bool {
	key, waits := s.book.LateCopies.FirstInLine()
	if !waits {
		return false
	}
	p := s.placeOf(key)
	wanted, some := s.book.LateCopies.Source(key, p.lateScene())
	from := s.peers.Named(wanted.From)
	if !some || !p.t.ch.Active() || !from.Live() {
		s.book.LateCopies.LeaveLine()
		s.book.LateCopies.FetchEnded(key, s.clock.Running())
		return true
	}
	if !s.fetches.HasRoom(policy.RepairFetch, from) {
		return false
	}
	s.book.LateCopies.LeaveLine()
	p.t.transfer.FetchLate(key.Slot, wanted.Value, from)
	return true
}

// LateChannels returns the names of the channels that have a late copy which a region's archive has not reported.
func (s *Store) LateChannels(region string, archive uint64) (names []string) {
	for _, id := range s.book.LateCopies.ChannelsDueTo(late.Archive{Region: region, ID: archive}) {
		if ch := s.channels[id]; ch.Active() {
			names = append(names, ch.Cfg.Name)
		}
	}
	return names
}

// LateCopies takes a region's report on a channel, and returns the next late copies that it has not reported.
// The answer may leave only after the next sync.
func (s *Store) LateCopies(cfg *config.Channel, region string, r wire.LateReport, now timeline.Instant) []wire.LateCopy {
	s.clock.Advance(now)
	ch := s.channels[cfg.ID()]
	if ch == nil || !ch.Active() || ch.Fingerprint != r.Fingerprint || r.Archive == 0 {
		return nil
	}
	archive, retentions := late.Archive{Region: region, ID: r.Archive}, ch.retention.Archives.LongestRetentions()
	keeps := ch.retention.Archives.KeepsLate(region, r.Keeps)
	need := late.Need{Archives: len(retentions), Longest: retentions[0], Second: retentions[len(retentions)-1]}
	for _, c := range r.Has {
		if t := ch.track(c.Track); t != nil {
			p := place{t, c.Slot}
			p.carryOut(s.book.LateCopies.Archived(ch.ID, c, archive, keeps, need, p.lateScene()))
		}
	}
	return s.book.LateCopies.DueTo(archive, ch.ID, r.After)
}

// takeDownLate frees the late copies of [from, to) at once: no viewer or archive will ever ask for them.
func (ch *channel) takeDownLate(from, to timeline.Slot) {
	for _, key := range ch.LateCopies.Unfinished(ch.ID, from, to) {
		p := ch.s.placeOf(key)
		p.carryOut(ch.LateCopies.Finish(key, p.lateScene()))
	}
}

// abstainFromLate follows a recovery. Which late copies the store voted for is not among what it has recalled.
func (ch *channel) abstainFromLate() {
	if ch.voters.IsBound() {
		place{t: ch.lead()}.carryOut(ch.LateCopies.Abstain(ch.ID, max(ch.Top(), ch.Slot())))
	}
}

func (s *Store) appendLate(b []byte) []byte {
	s.book.LateCopies.Snapshot(func(r late.Record) { b = commit.Append(b, lateRecord, r.Code) })
	return b
}

func (s *Store) replayLate(c *codec.Coder) {
	var r late.Record
	r.Code(c)
	c.Check(r.Track < config.MaxTracks, "a track's number is too high")
	if c.Err() == nil {
		s.channel(r.Channel).grow(int(r.Track) + 1)
		s.book.LateCopies.Replay(r)
	}
}

// notePace follows an outside encoder's uploads, and reports whether they show that its clock is slow. Lockstep's encoders state their time.
func (t *track) notePace(n timeline.Slot, isOld bool) (isSlow bool) {
	ch, now := t.ch, t.ch.Clock.Running()
	if ch.Cfg.Feed != nil || ch.supply.EncoderReports() {
		t.pace = late.Pace{}
		return false
	}
	t.pace.Note(late.Upload{Slot: n, Behind: ch.HostNow() - ch.Cfg.Segment.Times(n), IsOld: isOld, At: now, Segment: ch.Segment, Parts: ch.Cfg.Slots(1)})
	return t.pace.Verdict(n, now, ch.Segment) == late.SlowClock
}
