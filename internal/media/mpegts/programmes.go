package mpegts

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
)

const (
	// watchFor is how long a multiplex is watched to see which of its programmes are really there. It is
	// twice the longest that DVB allows between two copies of a programme's map.
	watchFor = time.Second
	// mostProgrammes bounds the memory of the association table.
	mostProgrammes = 1024
)

// listing is one programme of the association table.
type listing struct {
	mapPID   uint16
	section  byte     // of the table
	body     []byte   // of its map, once that has come
	pictures []uint16 // the identifiers that its map gives for those
}

// multiplex is what is known of a stream's programmes, and which one is read.
//
// Unless one is asked for, it is the only one there is, and stays that. The order of the table never counts: a
// reader that started before a programme was added in front, and one that started after, would differ.
type multiplex struct {
	listed map[uint16]*listing // by number
	tables int                 // sections of it that have been read

	asked  uint16
	chosen uint16 // 0 until there is one
	// heir is a number that has replaced the chosen one as the table's only entry. Its map shows whether it is the same programme.
	heir uint16

	// While several are listed and none is chosen, the stream is watched.
	arriving map[uint16]bool         // identifiers that have had packets
	firstAt  map[uint16]timeline.PTS // the first timestamp of each one's pictures
	rivals   []uint16                // programmes whose pictures have arrived side by side
}

// Programmes is what a Demuxer knows of a stream's programmes, by their numbers.
type Programmes struct {
	Listed []uint16 // in the association table
	Chosen uint16   // the one that is read whenever it is there, or 0
	Rivals []uint16 // those that have come side by side, if that is why none is chosen
}

// Programmes returns what is known of them now.
func (d *Demuxer) Programmes() Programmes {
	return Programmes{Listed: slices.Sorted(maps.Keys(d.listed)), Chosen: d.chosen, Rivals: d.rivals}
}

// WhyNone tells an operator why no programme is being read.
func (p Programmes) WhyNone() string {
	switch {
	case p.Rivals != nil:
		return fmt.Sprintf("the feed has carried the programmes %v side by side, so `program` must name one", p.Rivals)
	case p.Chosen == 0:
		return fmt.Sprintf("the feed lists the programmes %v, and none has brought pictures yet", p.Listed)
	case slices.Contains(p.Listed, p.Chosen):
		return fmt.Sprintf("programme %d is listed, and no map of it with pictures or sound arrives", p.Chosen)
	}
	return fmt.Sprintf("programme %d is not in the feed, which lists %v; `program` names another", p.Chosen, p.Listed)
}

// Tables counts the association tables that have been read. It stands still on bytes that are not a transport stream.
func (d *Demuxer) Tables() int { return d.tables }

// Choose asks for the programme of that number. With 0, the one that is being read stays.
func (d *Demuxer) Choose(number uint16) {
	d.asked = number
	if number != 0 && number != d.chosen {
		d.choose(number)
	}
}

// Resume takes a programme for the one that was being read, as another Demuxer of this stream had chosen it.
func (d *Demuxer) Resume(number uint16) {
	d.Provisional = false
	if number != d.chosen {
		d.choose(number)
	}
}

// choose starts on a programme. None of its streams goes on from another programme's.
func (d *Demuxer) choose(number uint16) {
	d.programme(nil)
	d.chosen, d.heir, d.arriving, d.firstAt, d.rivals = number, 0, nil, nil, nil
	if entry := d.listed[number]; entry != nil && entry.body != nil {
		d.programmeMap(number, entry.body)
	}
}

// association takes one section of the table that lists the programmes.
func (d *Demuxer) association(section, last byte, entries []byte) {
	d.tables++
	before := d.listed
	d.listed = map[uint16]*listing{}
	for number, entry := range before {
		if entry.section != section && entry.section <= last {
			d.listed[number] = entry
		}
	}
	for ; len(entries) >= 4 && len(d.listed) < mostProgrammes; entries = entries[4:] {
		number, id := binary.BigEndian.Uint16(entries), pidAt(entries[2:])
		if number == 0 || id == 0 {
			continue // the network's table
		}
		entry := before[number]
		if entry == nil || entry.mapPID != id {
			entry = &listing{mapPID: id} // the new map says which streams go on
		}
		entry.section, d.listed[number] = section, entry
	}
	if maps.Equal(before, d.listed) {
		return
	}
	d.followMaps()
	var only uint16
	if len(d.listed) == 1 && last == 0 {
		only = d.Programmes().Listed[0]
	}
	d.heir = 0
	switch {
	case d.chosen == 0 && d.rivals != nil: // the one that is left may be the wrong one
	case d.chosen == 0 && only != 0:
		d.choose(only)
	case d.chosen == 0:
		d.arriving, d.firstAt = map[uint16]bool{}, map[uint16]timeline.PTS{}
	case d.listed[d.chosen] != nil:
	case d.asked == 0 && only != 0 && len(before) == 1 && before[d.chosen] != nil:
		d.heir = only
	default:
		d.programme(nil)
	}
}

// followMaps reads the maps of the programmes that are listed, and no others.
func (d *Demuxer) followMaps() {
	before := d.maps
	d.maps = map[uint16]*pid{0: before[0]}
	for _, entry := range d.listed {
		d.maps[entry.mapPID] = before[entry.mapPID]
		if before[entry.mapPID] == nil {
			d.maps[entry.mapPID] = &pid{}
		}
	}
}

// programmeMap takes the map of a programme that is listed.
func (d *Demuxer) programmeMap(number uint16, body []byte) {
	entry, table := d.listed[number], body[min(4+lengthAt(body[2:]), len(body)):]
	if !bytes.Equal(body, entry.body) {
		entry.body, entry.pictures = slices.Clone(body), nil
		for _, s := range streamsOf(table) {
			if s.Kind == Pictures {
				entry.pictures = append(entry.pictures, s.PID)
			}
		}
	}
	if number == d.heir {
		// A head end may give its only programme another number. Its pictures are then where they were.
		d.heir = 0
		renumbered := slices.ContainsFunc(d.streams, func(s *Stream) bool { return s.Kind == Pictures && slices.Contains(entry.pictures, s.PID) })
		if !renumbered {
			d.programme(nil)
		}
		if renumbered || d.Provisional {
			d.chosen = number
		}
	}
	if number == d.chosen {
		d.clockPID = pidAt(body)
		d.programme(table)
	}
}

// watch takes each packet while no programme is chosen. A gateway may pass one programme of a multiplex and leave
// the tables as they were, so only those count whose pictures arrive. The pictures' timestamps tell the time.
func (d *Demuxer) watch(p []byte) {
	id, pes := pidAt(p[1:]), payloadOf(p)
	d.arriving[id] = true
	startsPictures := p[1]&0xc0 == 0x40 && len(pes) >= 14 && bytes.HasPrefix(pes, startCode) && pes[3]>>4 == 0xe
	if !startsPictures || pes[7]&0x80 == 0 {
		return
	}
	now := timestamp(pes[9:])
	first, seen := d.firstAt[id]
	if !seen {
		d.firstAt[id] = now
	}
	if !seen || Between(first, now).Abs() < watchFor {
		return
	}
	var there []uint16
	for _, number := range d.Programmes().Listed {
		if slices.ContainsFunc(d.listed[number].pictures, func(id uint16) bool { return d.arriving[id] }) {
			there = append(there, number)
		}
	}
	switch len(there) {
	case 0:
		clear(d.firstAt)
	case 1:
		d.choose(there[0])
	default:
		d.arriving, d.firstAt, d.rivals = nil, nil, there
	}
}
