package store

import (
	"slices"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/space"
)

// The media log has no index, so a copy whose record cannot be read cannot be found. It is intact all
// the same, and the record may be readable again later. A store whose votes log is damaged, missing or old
// therefore keeps every media file that it had, until it has all that it should from those or from its peers.

// Damaged reports whether the store still keeps those media files, and any damaged files of its votes log.
func (s *Store) Damaged() bool { return s.book.Media.KeptThrough > 0 }

// boundDamage limits what is kept to the files that there are now. That includes the one being written: a store
// whose votes log fails opens that again without stopping, and its newest copies are there.
func (s *Store) boundDamage() {
	media, room := &s.book.Media, s.book.Room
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
	if s.Damaged() && s.self.Started() && !s.lostState && !slices.ContainsFunc(s.channelList, (*channel).incomplete) {
		s.book.Media.KeptThrough = 0
		s.saveDamage()
		s.log.Info("all that its lost records may have named is repaired")
	}
}

// incomplete reports whether the store lacks an outcome or a copy from before its start.
func (ch *channel) incomplete() bool {
	if !ch.Active() {
		return false
	}
	end := min(ch.SlotAt(ch.Now()-ch.Clock.Since(ch.Clock.StartedAt))+1, ch.Cfg.End)
	for _, membership := range ch.Memberships {
		from, to := max(membership.From, ch.LowWatermark.Below), min(membership.To, end)
		if membership.Mine && from < to && slices.ContainsFunc(ch.tracks, func(t *track) bool { return t.LacksOutcome(from, to) }) {
			return true
		}
	}
	return ch.unrepaired > 0
}

// Salvage takes one batch of records from a damaged file. Nothing in it is believed but where copies
// may lie: each becomes a suspect, which the scrub checks against its digest.
func (s *Store) Salvage(records []byte, now timeline.Instant) {
	s.clock.Advance(now)
	old := newStore(s.name, s.site, timeline.Instant{})
	if old.replay(records, 0) != nil {
		return
	}
	for _, was := range old.channelList {
		if was.Fingerprint != 0 {
			s.salvaged[was.ID] = was.Fingerprint
		}
	}
	old.eachTrack(func(was *track) {
		if t := s.sameTrack(was.Track); t != nil {
			t.SalvageInits(was.Track)
		}
	})
	old.book.EachCopy(func(was slots.Place, c Copy) {
		found := slots.Suspect{Place: slots.Place{Track: s.sameTrack(was.Track), Slot: was.Slot}, Copy: c}
		kept := s.book.Room.Has(c.At.File) && c.At.File <= s.book.Media.KeptThrough
		if kept && found.Track != nil {
			s.channels[found.Track.Channel.ID].retention.Salvaged(found)
		}
	})
	s.scrub.alarm(s.clock.Now.Mono)
}

// sameTrack returns the track that one of a damaged file is now. There is none if that had another timeline.
func (s *Store) sameTrack(t *slots.Track) *slots.Track {
	was, ch := s.salvaged[t.Channel.ID], s.channels[t.Channel.ID]
	if ch == nil || was != 0 && was != ch.Fingerprint || int(t.Index) >= len(ch.tracks) {
		return nil
	}
	return ch.Tracks[t.Index]
}

// damageRecord says which media files are kept. The number is a released format.
const damageRecord uint8 = 22

func (s *Store) saveDamage() { s.commits.Save(damageRecord, s.codeDamage) }

func (s *Store) codeDamage(c *codec.Coder) { codec.Uint(c, &s.book.Media.KeptThrough) }
