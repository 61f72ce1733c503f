package store

import (
	"fmt"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store/blackouts"
	"lockstep/internal/store/commit"
	"lockstep/internal/store/cues"
	"lockstep/internal/store/health"
	"lockstep/internal/store/keyring"
	"lockstep/internal/store/late"
	"lockstep/internal/store/latecopy"
	"lockstep/internal/store/report"
	"lockstep/internal/store/retention"
	"lockstep/internal/store/scrub"
	"lockstep/internal/store/slots"
)

// load replays a disk in the order that it was written: the ledgers are older than the snapshot,
// but need its low watermarks.
func (s *Store) load(saved Saved) error {
	c, later := &s.commits, saved.Batches
	if len(later) > 0 {
		if err := s.replay(later[0], 0, saved.Ledgers...); err != nil {
			return fmt.Errorf("the votes log's snapshot: %w", err)
		}
		later = later[1:]
	}
	for _, ledger := range saved.Ledgers {
		if err := s.replay(ledger.Records, ledger.Number); err != nil {
			return fmt.Errorf("ledger %d: %w", ledger.Number, err)
		}
	}
	// Until here it was the snapshot's, so a channel that the snapshot lacks has taken nothing from the ledgers before it.
	for _, ledger := range saved.Ledgers {
		c.LedgerNumber = max(c.LedgerNumber, ledger.Number+1)
	}
	c.LedgerNumber = max(c.LedgerNumber, 1)
	number, position := c.LedgerNumber, s.history.Now.Position
	for i, records := range later {
		if err := s.replay(records, number); err != nil {
			return fmt.Errorf("write %d of the votes log: %w", i+1, err)
		}
		c.LedgerNumber = number
	}
	s.history.Now.Position = position + uint64(len(later))
	for _, ch := range s.channelList {
		ch.retention.Loaded()
	}
	s.book.EachCopy(func(p slots.Place, c Copy) { p.Track.Retain(p.Slot, c) })
	if len(s.book.Suspects.All()) > 0 {
		s.scrub.Alarm() // at the usual pace, hundreds would take minutes to try
	}
	return nil
}

// replay applies records whose entries belong to the given ledger file. A snapshot's may name pages in others.
func (s *Store) replay(records []byte, file uint32, ledgers ...Ledger) error {
	c := codec.Reader(records)
	for c.More() {
		record := c.Buf
		var kind uint8
		var frame codec.Frame
		codec.Uint(c, &kind)
		if c.Version = 1; kind >= commit.Framed {
			c.Version, frame = 0, c.BeginFrame()
		}
		switch kind % commit.Framed {
		case selfRecord:
			var version outcome.Version
			var name string
			if codec.Uint(c, &version); version > outcome.Newest {
				return fmt.Errorf("records have version %d; this build reads %d", version, outcome.Newest)
			}
			if s.codeSelf(c, &name); name != "" && name != s.name {
				return fmt.Errorf("this disk is store %s's", name)
			}
		case health.StampRecord:
			s.peers.Replay(c)
		case channelRecord:
			s.readChannel(c).code(c)
		case slots.FingerprintRecord:
			s.readChannel(c).ReplayFingerprint(c, file)
		case slots.OnlyInitRecord, slots.InitRecord, slots.RunInitsRecord, slots.RangeRecord, slots.EntryRecord, slots.SuspectRecord, slots.OldGapsRecord:
			t := s.readTrack(c)
			t.Replay(kind%commit.Framed, c, file, t.ch.retention.Archives.LedgerFrom(t.ch.LowWatermark.Below))
		case slots.PagePlaceRecord:
			s.readTrack(c).ReplayPage(c, ledgers)
		case report.GapsRecord:
			t := s.readTrack(c)
			t.ch.report.Replay(t.Track, c)
		case retention.Record:
			s.readChannel(c).retention.Archives.Read(c)
		case cues.SignalsRecord:
			s.readChannel(c).cues.Replay(c)
		case keyring.Record:
			s.readChannel(c).keys.Replay(c)
		case blackouts.Record:
			s.readChannel(c).blackouts.Replay(c)
		case blackouts.PastRecord:
			s.readChannel(c).blackouts.CodePast(c)
		case anchorsRecord:
			s.readChannel(c).anchors.Code(c)
		case latecopy.LateRecord:
			s.replayLate(c)
		case scrub.DamageRecord:
			s.scrub.CodeDamage(c)
		default: // a page, a later release's, or the retired kind 31; each has a length
			c.Check(kind >= commit.Framed, "a record's kind is unknown")
		}
		if kind >= commit.Framed {
			c.EndFrame(frame)
		}
		if kind%commit.Framed == slots.EntryRecord && file == s.commits.LedgerNumber {
			s.commits.KeepInLedger(record[:len(record)-len(c.Buf)])
		}
	}
	return c.Err()
}

func (s *Store) readChannel(c *codec.Coder) *channel {
	var id uint64
	codec.Fixed(c, &id)
	return s.channel(id)
}

func (s *Store) readTrack(c *codec.Coder) *track {
	ch := s.readChannel(c)
	var index uint8
	codec.Uint(c, &index)
	c.Check(index < config.MaxTracks, "a track's number is too high")
	index %= config.MaxTracks
	ch.grow(int(index) + 1)
	return ch.tracks[index]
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

// Salvage takes one batch of records from a damaged file. Nothing in it is believed but where copies
// may lie: each becomes a suspect, which the scrub checks against its digest.
func (s *Store) Salvage(records []byte, now timeline.Instant) {
	s.clock.Advance(now)
	old := newStore(s.name, s.site, nil, timeline.Instant{})
	err := old.replay(records, 0)
	if err == nil {
		s.scrub.Salvage(&old.book)
	}
}
