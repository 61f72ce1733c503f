package scrub

import (
	"lockstep/internal/base/codec"
	"lockstep/internal/store/slots"
	"lockstep/internal/store/space"
)

// The media log has no index, so a copy whose record cannot be read cannot be found. It is intact all
// the same, and the record may be readable again later. A store whose votes log is damaged, missing or old
// therefore keeps every media file that it had, until it has all that it should from those or from its peers.

// DamageRecord says which media files are kept. The number is a released format.
const DamageRecord uint8 = 22

// Damaged reports whether the store still keeps those media files.
func (s *Scrubber) Damaged() bool { return s.book.Media.KeptThrough > 0 }

// BeginDamage keeps every file. It also raises the alarm, since what is left of the records may name copies that are gone.
func (s *Scrubber) BeginDamage() {
	s.book.Media.KeptThrough = space.Unlisted
	s.Alarm()
}

// BoundDamage limits what is kept to the files that there are now. That includes the one being written: a store
// whose votes log fails opens that again without stopping, and its newest copies are there.
func (s *Scrubber) BoundDamage() {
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

// EndDamage lets the files go that nothing is known to need.
func (s *Scrubber) EndDamage() {
	s.book.Media.KeptThrough = 0
	s.saveDamage()
}

func (s *Scrubber) saveDamage() { s.book.Commits.Save(DamageRecord, s.CodeDamage) }

// CodeDamage covers a DamageRecord.
func (s *Scrubber) CodeDamage(c *codec.Coder) { codec.Uint(c, &s.book.Media.KeptThrough) }

// Salvage takes what some damaged records came to. Each copy that they name becomes a suspect, to be checked against its digest.
func (s *Scrubber) Salvage(old *slots.Book) {
	for _, was := range old.Channels() {
		if was.Fingerprint != 0 {
			s.salvaged[was.ID] = was.Fingerprint
		}
	}
	for was := range old.AllTracks {
		if t := s.sameTrack(was); t != nil {
			t.SalvageInits(was)
		}
	}
	old.EachCopy(func(was slots.Place, c slots.Copy) {
		found := slots.Suspect{Place: slots.Place{Track: s.sameTrack(was.Track), Slot: was.Slot}, Copy: c}
		kept := s.book.Room.Has(c.At.File) && c.At.File <= s.book.Media.KeptThrough
		if kept && found.Track != nil {
			s.disk.Of(found.Track.Channel.ID).Salvaged(found)
		}
	})
	s.Alarm()
}

// sameTrack returns the track that one of a damaged file is now. There is none if that had another timeline.
func (s *Scrubber) sameTrack(t *slots.Track) *slots.Track {
	was, ch := s.salvaged[t.Channel.ID], s.disk.Of(t.Channel.ID)
	if ch == nil || was != 0 && was != ch.Fingerprint || int(t.Index) >= len(ch.Tracks) {
		return nil
	}
	return ch.Tracks[t.Index]
}
