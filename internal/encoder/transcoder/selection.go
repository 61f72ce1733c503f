package transcoder

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// An encoder that restarts while its programme or a sound is away would take another for it. So the voters record what
// each input's tracks are made from, and a feed reads nothing until a store has said what that is.

const (
	// unreadFor is how much of a feed waits for the store's first answer, which usually comes within a quarter of a second.
	unreadFor = 3 * time.Second
	// mostUnread is that many datagrams of 100 Mbit/s.
	mostUnread = 30_000
)

// arrival is bytes that came before that answer.
type arrival struct {
	bytes []byte
	at    timeline.Instant
}

func (ch *Channel) setAside(p []byte) {
	ch.unread = append(ch.unread, arrival{slices.Clone(p), ch.now})
	for len(ch.unread) > mostUnread || ch.now.Mono-ch.unread[0].at.Mono > unreadFor {
		ch.unread = ch.unread[1:]
	}
}

// startReading takes the voters' record, if it is of this source, and then reads what has waited for it.
func (ch *Channel) startReading() {
	if ch.reading {
		return
	}
	ch.reading = true
	recorded := ch.follower.Recorded(ch.which)
	if recorded.Source == ch.sourceDigest() && recorded.Program != 0 && cmp.Or(ch.source.Program, recorded.Program) == recorded.Program {
		ch.recorded = recorded
		ch.demuxer.Resume(recorded.Program)
	}
	now := ch.now
	for _, a := range ch.unread {
		ch.now = a.at
		ch.receive(a.bytes)
	}
	ch.now, ch.unread = now, nil
}

// sourceDigest is the same at every site, and changes when the plan gives the input another address.
func (ch *Channel) sourceDigest() uint32 {
	addresses := ch.cfg.Feed.Inputs
	if ch.which == anchor.Backup {
		addresses = ch.cfg.Feed.Backups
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
func (ch *Channel) recall(c *choice, track int) (own *mpegts.Stream) {
	if c.hasPlayed || track >= len(ch.recorded.PIDs) || ch.recorded.PIDs[track] == 0 {
		return nil
	}
	c.taken = ch.recorded.PIDs[track]
	for _, s := range ch.streams {
		if s.PID == c.taken {
			own = s
		} else if slices.Contains(ch.recorded.Listed, listingOf(s)) {
			c.others[s] = labelOf(s)
		}
	}
	return own
}

// reportSelection tells the store what the tracks are made from.
func (ch *Channel) reportSelection() {
	if ch.replacedBy != nil || len(ch.streams) == 0 {
		return
	}
	taken := anchor.Selection{Source: ch.sourceDigest(), Program: ch.demuxer.Programmes().Chosen}
	for i, t := range ch.cfg.Tracks {
		if t.Kind == config.Video {
			taken.PIDs = append(taken.PIDs, ch.pictures.taken)
		} else {
			taken.PIDs = append(taken.PIDs, ch.sounds[i].taken)
		}
	}
	for _, s := range ch.streams {
		taken.Listed = append(taken.Listed, listingOf(s))
	}
	slices.SortFunc(taken.Listed, func(a, b anchor.Stream) int { return cmp.Compare(a.PID, b.PID) })
	ch.follower.Select(ch.which, taken)
}
