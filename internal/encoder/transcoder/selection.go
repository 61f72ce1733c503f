package transcoder

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// An encoder that restarts while its programme or a sound is away would take another for it. So the voters record what
// each input's tracks are made from, and a feed reads nothing until a store has said what that is.

// arrival is bytes that came before that answer. Those that do not fit in memory are only on the tape.
type arrival struct {
	bytes []byte
	at    timeline.Instant

	endsPush bool
}

func (f *feed) setAside(p []byte) {
	f.unread = append(f.unread, arrival{bytes: slices.Clone(p), at: f.now})
	f.unreadBytes += eventBytes + len(p)
	for len(f.unread) > 0 && f.unreadBytes > mostKept {
		f.spill()
		f.unreadBytes -= eventBytes + len(f.unread[0].bytes)
		f.unread[0] = arrival{}
		f.unread = f.unread[1:]
	}
	f.follower.SetAside(f.which, f.now.Mono)
}

// startReading takes the voters' record, if it is of this source, and then reads what has waited for it.
func (f *feed) startReading() {
	if f.reading {
		return
	}
	f.reading = true
	recorded := f.follower.Recorded(f.which)
	if recorded.Source == f.sourceDigest() && recorded.Program != 0 && cmp.Or(f.source.Program, recorded.Program) == recorded.Program {
		f.recorded = recorded
		f.demuxer.Resume(recorded.Program)
	}
	now, unread := f.now, f.unread
	f.unread, f.unreadBytes = nil, 0
	for _, a := range unread {
		f.now = a.at
		if f.receive(a.bytes); a.endsPush {
			f.endPush()
		}
	}
	f.now = now
}

// sourceDigest is the same at every site, and changes when the plan gives the input another address.
func (f *feed) sourceDigest() uint32 {
	addresses := f.cfg.Feed.Inputs
	if f.which == anchor.Backup {
		addresses = f.cfg.Feed.Backups
	}
	for site, address := range addresses {
		addresses[site] = config.WithoutSecrets(address)
	}
	return crc32.ChecksumIEEE(fmt.Append(nil, addresses))
}

func listingOf(s *mpegts.Stream) anchor.Stream {
	return anchor.Stream{PID: s.PID, Label: fmt.Sprintf("%d %s", s.Purpose, s.Language)}
}

// recall gives a track's choice what an encoder that had not restarted would know. It returns the track's own stream, if that is listed.
func (f *feed) recall(c *choice, track int) (own *mpegts.Stream) {
	if c.hasPlayed || track >= len(f.recorded.PIDs) || f.recorded.PIDs[track] == 0 {
		return nil
	}
	c.taken = f.recorded.PIDs[track]
	for _, s := range f.streams {
		if s.PID == c.taken {
			own = s
		} else if slices.Contains(f.recorded.Listed, listingOf(s)) {
			c.others[s] = labelOf(s)
		}
	}
	return own
}

// followStandby keeps the record of an input that has been on air, and makes no slots now.
func (f *feed) followStandby() {
	f.choosePictures()
	f.chooseSounds()
	f.reportSelection()
}

// reportSelection tells the store what the tracks are made from.
func (f *feed) reportSelection() {
	if f.replacedBy != nil || len(f.streams) == 0 {
		return
	}
	taken := anchor.Selection{Source: f.sourceDigest(), Program: f.demuxer.Programmes().Chosen}
	for i, t := range f.cfg.Tracks {
		if t.Kind == config.Video {
			taken.PIDs = append(taken.PIDs, f.pictures.taken)
		} else {
			taken.PIDs = append(taken.PIDs, f.sounds[i].taken)
		}
	}
	for _, s := range f.streams {
		mayTake := func(c choice) bool { return c.mayMoveTo(s, f.now.Mono) }
		if !mayTake(f.pictures) && !slices.ContainsFunc(f.sounds, mayTake) {
			taken.Listed = append(taken.Listed, listingOf(s))
		}
	}
	slices.SortFunc(taken.Listed, func(a, b anchor.Stream) int { return cmp.Compare(a.PID, b.PID) })
	f.follower.Select(f.which, taken)
}
