package store

import (
	"fmt"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// load replays a disk in the order that it was written: the ledgers are older than the snapshot,
// but need its low watermarks.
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
			t.open.Delete(beforeAll, ch.lowWatermark.Below) // version 1 decided the init segment as slot -1
			t.ledger.Delete(0, ch.ledgerFrom())
			for _, e := range t.ledger {
				count(s.files.ledgers, e.Val.file, e.To-e.From)
			}
		}
	}
	s.eachCopy(func(p place, c Copy) { p.t.retain(p.slot, c) })
	return nil
}

// replay applies records whose entries belong to the given ledger file.
func (s *Store) replay(records []byte, file uint32) error {
	c := codec.Reader(records)
	for c.More() {
		record := c.Buf
		var kind uint8
		var frame codec.Frame
		codec.Uint(c, &kind)
		if c.Version = 1; kind >= framed {
			c.Version, frame = 0, c.BeginFrame()
		}
		switch kind % framed {
		case selfRecord:
			var version outcome.Version
			var name string
			if codec.Uint(c, &version); version > outcome.Newest {
				return fmt.Errorf("records have version %d; this build reads %d", version, outcome.Newest)
			}
			if s.codeSelf(c, &name); name != "" && name != s.name {
				return fmt.Errorf("this disk is store %s's", name)
			}
		case stampRecord:
			var name string
			codec.Bytes(c, &name)
			s.peer(name).code(c)
		case channelRecord:
			s.readChannel(c).code(c)
		case fingerprintRecord:
			codec.Fixed(c, &s.readChannel(c).fingerprint)
		case onlyInitRecord:
			s.readTrack(c).inits.readOnlyInit(c)
		case initRecord:
			s.readTrack(c).inits.code(c, outcome.Digest{})
		case runInitsRecord:
			s.readTrack(c).inits.runs.code(c)
		case rangeRecord:
			t := s.readTrack(c)
			r := openSpan{Val: t.newRange()}
			codeRange(c, &r)
			c.Check(len(t.ledger.Within(r.From, r.To)) == 0, "a slot is open after it was decided")
			t.open.Set(r.From, r.To, r.Val)
		case entryRecord:
			s.readTrack(c).replayEntry(c, file)
		case archivesRecord:
			s.readChannel(c).archives.code(c)
		case suspectRecord:
			s.readTrack(c).replaySuspect(c)
		case signalsRecord:
			s.readChannel(c).board().Code(c)
		case lateRecord:
			s.replayLate(c)
		case damageRecord:
			s.codeDamage(c)
		case linesRecord:
			s.lines.replay(c)
		default: // a later release's, which has a length
			c.Check(kind >= framed, "a record's kind is unknown")
		}
		if kind >= framed {
			c.EndFrame(frame)
		}
		if kind%framed == entryRecord && file == s.commits.ledgerNumber {
			s.commits.ledger = append(s.commits.ledger, record[:len(record)-len(c.Buf)]...)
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
	t.ch.s.files.recorded[file]++
	if from = max(from, t.ch.ledgerFrom()); from < to && c.Err() == nil {
		if len(t.open) > 0 {
			t.open.Delete(from, to)
		}
		t.set(from, to, e)
	}
}

// eachCopy visits every copy that the records name.
func (s *Store) eachCopy(visit func(place, Copy)) {
	s.eachTrack(func(t *track) {
		for _, e := range t.ledger {
			if e.Val.held {
				visit(place{t, e.From}, Copy{e.Val.Value, e.Val.at})
			}
		}
		for _, r := range t.open[t.open.Search(0):] {
			for _, c := range r.Val.copies {
				if !c.IsGap() {
					visit(place{t, r.From}, c)
				}
			}
		}
	})
	for _, ch := range s.channelList {
		ch.eachLateCopy(visit)
	}
	for _, u := range s.disk.suspects.queue {
		visit(u.place, u.Copy)
	}
}
