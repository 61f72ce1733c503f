package store

import (
	"fmt"

	"lockstep/internal/codec"
	"lockstep/internal/config"
	"lockstep/internal/span"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

// load replays a disk in the order that it was written: the ledgers are older than the snapshot,
// but need its floors.
func (s *Store) load(saved Saved) error {
	c, later := &s.commits, saved.Batches
	if len(later) > 0 {
		if err := s.replay(later[0], 0); err != nil {
			return fmt.Errorf("the votes log's snapshot: %w", err)
		}
		later = later[1:]
	}
	for _, ledger := range saved.Ledgers {
		c.ledgerNumber = max(c.ledgerNumber, ledger.Number+1)
		if err := s.replay(ledger.Records, ledger.Number); err != nil {
			return fmt.Errorf("ledger %d: %w", ledger.Number, err)
		}
	}
	c.ledgerNumber = max(c.ledgerNumber, 1)
	number, position := c.ledgerNumber, s.history.Now.Position
	for i, records := range later {
		if err := s.replay(records, number); err != nil {
			return fmt.Errorf("write %d of the votes log: %w", i+1, err)
		}
		c.ledgerNumber = number
	}
	s.history.Now.Position = position + uint64(len(later))
	for _, ch := range s.channelList {
		for _, t := range ch.tracks {
			t.open.Delete(0, ch.floor.Below)
			t.ledger.Delete(0, ch.floor.Below)
			t.countFiles()
		}
	}
	return nil
}

// replay applies records whose entries belong to the given ledger file.
func (s *Store) replay(records []byte, file uint32) error {
	c := codec.Reader(records)
	for c.More() {
		record := c.Buf
		var kind uint8
		switch codec.Uint(c, &kind); kind {
		case selfRecord:
			var version uint8
			var name string
			if codec.Uint(c, &version); version != recordsVersion {
				return fmt.Errorf("records have version %d; this build reads %d", version, recordsVersion)
			}
			if s.codeSelf(c, &name); name != "" && name != s.name {
				return fmt.Errorf("this disk is store %s's", name)
			}
		case stampRecord:
			var name string
			codec.Bytes(c, &name)
			s.peer(name).stamp.Code(c)
		case channelRecord:
			s.readChannel(c).code(c)
		case fingerprintRecord:
			codec.Fixed(c, &s.readChannel(c).fingerprint)
		case initsRecord:
			t := s.readTrack(c)
			if t.inits.code(c); t.inits.decided != nil {
				t.open.Delete(wire.InitSlot, wire.InitSlot+1)
			}
		case runRecord:
			t := s.readTrack(c)
			r := span.Span[run]{Val: t.newRun()}
			codeRun(c, &r)
			c.Check(len(t.ledger.Within(r.From, r.To)) == 0, "a slot is open after it was decided")
			t.open.Set(r.From, r.To, r.Val)
		case entryRecord:
			s.readTrack(c).replayEntry(c, file)
			if file == s.commits.ledgerNumber {
				s.commits.ledger = append(s.commits.ledger, record[:len(record)-len(c.Buf)]...)
			}
		default:
			c.Check(false, "a record's kind is unknown")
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

func (t *track) replayEntry(c *codec.Coder, file uint32) {
	var from, to timeline.Slot
	e := entry{file: file}
	codeEntry(c, &from, &to, &e)
	if from = max(from, t.ch.floor.Below); from < to && c.Err() == nil {
		if len(t.open) > 0 {
			t.open.Delete(from, to)
		}
		t.set(from, to, e)
	}
}

func (t *track) countFiles() {
	files := &t.ch.s.files
	for i := range t.ledger {
		e := &t.ledger[i]
		count(files.ledgers, e.Val.file, e.To-e.From)
		if e.Val.held {
			files.countMedia(e.Val.at, 1)
		}
	}
	for _, r := range t.open[t.open.Search(0):] {
		for _, c := range r.Val.copies {
			if !c.IsGap() {
				files.countMedia(c.At, 1)
			}
		}
	}
}
