package store

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store/space"
)

// The media log has no index, so a copy whose record cannot be read cannot be found. It is intact all
// the same, and the record may be readable again later. A store whose votes log is damaged, missing or old
// therefore keeps every media file that it had, until it has all that it should from those or from its peers.

// Damaged reports whether the store still keeps those media files, and any damaged files of its votes log.
func (s *Store) Damaged() bool { return s.files.media.KeptThrough > 0 }

// boundDamage limits what is kept to the files that there are now. That includes the one being written: a store
// whose votes log fails opens that again without stopping, and its newest copies are there.
func (s *Store) boundDamage() {
	media, room := &s.files.media, s.disk.room
	if media.KeptThrough != space.Unlisted || room.Files == nil {
		return
	}
	media.KeptThrough = 0
	for _, number := range room.All() {
		media.KeptThrough = max(media.KeptThrough, number)
	}
	s.saveDamage()
}

func (s *Store) endDamage() {
	if s.Damaged() && s.started() && !s.lostState && !slices.ContainsFunc(s.channelList, (*channel).incomplete) {
		s.files.media.KeptThrough = 0
		s.saveDamage()
		s.log.Info("all that its lost records may have named is repaired")
	}
}

// incomplete reports whether the store lacks an outcome or a copy from before its start.
func (ch *channel) incomplete() bool {
	if !ch.active() {
		return false
	}
	end := min(ch.slotAt(ch.now()-ch.s.since(ch.s.startedAt))+1, ch.cfg.End)
	for _, membership := range ch.memberships {
		from, to := max(membership.from, ch.lowWatermark.Below), min(membership.to, end)
		if membership.mine && from < to && slices.ContainsFunc(ch.tracks, func(t *track) bool { return t.lacksOutcome(from, to) }) {
			return true
		}
	}
	return ch.unrepaired > 0
}

func (t *track) lacksOutcome(from, to timeline.Slot) bool {
	start, end := t.ledger.Hole(from, to)
	return start < end
}

// Salvage takes one batch of records from a damaged file. Nothing in it is believed but where copies
// may lie: each becomes a suspect, which the scrub checks against its digest.
func (s *Store) Salvage(records []byte, now timeline.Instant) {
	s.advance(now)
	old := &Store{name: s.name, site: s.site, peers: map[string]*peer{}, channels: map[uint64]*channel{}, files: newFiles(), disk: newKeeping()}
	if old.replay(records, 0) != nil {
		return
	}
	for _, was := range old.channelList {
		if was.fingerprint != 0 {
			s.disk.salvaged[was.id] = was.fingerprint
		}
	}
	old.eachTrack(func(was *track) {
		if t := s.sameTrack(was); t != nil {
			for _, init := range was.inits.known {
				t.inits.add(init.digest, was.inits.find(init.digest))
				t.saveInit(init.digest)
			}
		}
	})
	old.eachCopy(func(was place, c Copy) {
		found := suspect{place{s.sameTrack(was.t), was.slot}, c}
		kept := s.disk.room.Has(c.At.File) && c.At.File <= s.files.media.KeptThrough
		if kept && found.t != nil && !found.needless() {
			s.suspect(found)
		}
	})
	s.scrub.alarm(s.now.Mono)
}

// sameTrack returns the track that one of a damaged file is now. There is none if that had another timeline.
func (s *Store) sameTrack(t *track) *track {
	was := s.disk.salvaged[t.ch.id]
	if ch := s.channels[t.ch.id]; ch != nil && (was == 0 || was == ch.fingerprint) {
		return ch.track(t.index)
	}
	return nil
}
