package transcoder_test

import (
	"bytes"
	"encoding/binary"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"slices"
	"testing"
	"time"
)

// playout is a head end that numbers its pictures and its sound, for sites that have no senders.
type playout struct {
	input   anchor.Input
	picture int // the next
	sound   int
	trail   timeline.PTS // by which sound follows its pictures in the multiplex; it leads if this is negative
	jumps   []jump

	lone      [outcome.Sites]timeline.PTS // is added at one site
	recoded   [outcome.Sites]bool         // a site's pictures have other bytes
	stalls    int                         // frames for which it stands still
	loses     int                         // pictures that reach no site
	mute      bool                        // its tables still list the sound
	splices   int                         // it is 2 before a picture that states no length and fills its packet, and 1 before the signalled splice after that
	programme byte
	angles    []byte   // the low bytes of the PIDs of its pictures
	soundPIDs []byte   // their low bytes
	sections  [][]byte // of SCTE-35, to be sent next
	stalledAt []int
	cuesSent  int
	muxers    [outcome.Sites]mpegts.Muxer
}

// jump moves the timestamps from some time of the programme on.
type jump struct{ from, by timeline.PTS }

func newPlayout(input anchor.Input) *playout {
	p := &playout{input: input, programme: 1, angles: []byte{0}, soundPIDs: []byte{1}, jumps: []jump{{0, firstPTS + timeline.PTS(input)*987_654_321}}}
	for i := range p.muxers {
		p.muxers[i].AppendTables(nil, nil)
	}
	return p
}

// jumpIn has them jump after so many pictures.
func (p *playout) jumpIn(pictures int, by time.Duration) {
	p.jumps = append(p.jumps, jump{timeline.PTS((p.picture + pictures) * frameTicks), timeline.PTSOf(by)})
}

func (p *playout) stamp(at timeline.PTS) timeline.PTS {
	stamp := at
	for _, j := range p.jumps {
		if j.from <= at {
			stamp += j.by
		}
	}
	return stamp & (timeline.PTSWrap - 1)
}

func (p *playout) tables(count int) (packets []byte) {
	table := []byte{2, 0xb0, 0, 0, p.programme, 0xc1, 0, 0, 0xff, 0xff, 0xf0, 0, 0x86, 0xe3, 0, 0xf0, 0}
	for _, pid := range p.angles {
		table = append(table, 0x1b, 0xe2, pid, 0xf0, 0)
	}
	for _, pid := range p.soundPIDs {
		table = append(table, 0x0f, 0xe1, pid, 0xf0, 0)
	}
	for i, section := range [][]byte{{0, 0xb0, 0, 0, 1, 0xc1, 0, 0, 0, p.programme, 0xe0, 0x21}, table} {
		section[2] = byte(len(section) + 1)
		packets = append(packets, packetOf(i*0x21, count, binary.BigEndian.AppendUint32(section, mpegts.CRC(section)))...)
	}
	for _, section := range p.sections {
		packets, p.cuesSent = append(packets, packetOf(0x300, p.cuesSent, section)...), p.cuesSent+1
	}
	p.sections = nil
	return packets
}

// send gives each site one frame's worth.
func (p *playout) send(all *sites) {
	if p.stalls > 0 {
		p.stalls, p.stalledAt = p.stalls-1, append(p.stalledAt, all.frame)
		return
	}
	var units []mpegts.Unit
	add := func(pid uint16, at int, head []byte, number int) {
		data, stamp := binary.BigEndian.AppendUint32(head, uint32(p.input+1)<<28|uint32(number)), p.stamp(timeline.PTS(at))
		units = append(units, mpegts.Unit{Stream: &mpegts.Stream{PID: pid}, Timed: true, PTS: stamp, DTS: stamp, Data: append(data, 0xff)})
	}
	head := []byte{0, 0, 1, 1, 0x80, 0xff}
	if p.picture%keyEvery == 0 {
		head[3] = 5
	}
	for _, pid := range p.angles {
		if p.loses == 0 {
			add(0x200+uint16(pid), p.picture*frameTicks, head, p.picture)
		}
	}
	for ; p.sound*soundTicks <= p.picture*frameTicks-int(p.trail); p.sound++ {
		for _, pid := range p.soundPIDs {
			if !p.mute {
				add(0x100+uint16(pid), p.sound*soundTicks, []byte{0xff, 0xf1, 0x4c, 0x80, 0x01, 0x9f, 0xfc}, p.sound)
			}
		}
	}
	tables := p.tables(p.picture)
	p.picture, p.loses = p.picture+1, max(p.loses-1, 0)
	address, _ := config.ParseFeedAddress([]string{primary, second}[p.input])
	for i, site := range all.at {
		packets := slices.Clone(tables)
		for _, u := range units {
			if p.recoded[i] && u.Stream.PID >= 0x200 {
				u.Data = slices.Clone(u.Data)
				u.Data[len(head)-1]--
			}
			if p.splices > 0 && u.Stream.PID >= 0x200 {
				packets = append(packets, aroundSplice(&p.muxers[i], u, p.splices == 2)...)
				continue
			}
			packets = p.muxers[i].AppendUnit(packets, u, p.lone[i])
		}
		site.Transcoder.Receive(address, packets, all.now(i))
	}
	p.splices = max(p.splices-1, 0)
}

// play goes on for so many frames.
func (all *sites) play(frames int, from ...*playout) {
	for range frames {
		for _, p := range from {
			p.send(all)
		}
		all.run(0, all.frame+1)
	}
}

// media is where a complete slot of a track starts, in its input's programme.
type media struct {
	input anchor.Input
	from  time.Duration
}

// media also demands that the slot's frames follow each other.
func (p *place) media(t *testing.T, track, slot int) (m media, complete bool) {
	t.Helper()
	chunks := p.copies[track][first+int64(slot)]
	if chunks == nil {
		return m, false
	}
	samples, _ := cmaf.Samples(bytes.Join(chunks[1:], nil), cmaf.Init{TrackID: 1})
	opening := int(binary.BigEndian.Uint32(samples[0].Data))
	for i, sample := range samples {
		if got := int(binary.BigEndian.Uint32(sample.Data)); got != opening+i {
			t.Errorf("slot %d of track %d starts with %x, and its frame %d is %x", slot, track, opening, i, got)
			break
		}
	}
	ticks := []int{frameTicks, soundTicks}[track]
	return media{anchor.Input(opening>>28 - 1), mpegts.Between(0, timeline.PTS(opening%(1<<28)*ticks))}, true
}

// expectInStep demands that all copies of each slot which are from one input show the same moment. It returns how many sites have made both tracks of each.
func (all *sites) expectInStep() (whole []int) {
	all.t.Helper()
	whole = make([]int, all.frame/perSlot)
	for slot := range whole {
		moments := map[anchor.Input]time.Duration{}
		for i, p := range all.at {
			tracks := 0
			for track := range 2 {
				m, complete := p.media(all.t, track, slot)
				if !complete {
					continue
				}
				if others, known := moments[m.input]; known && (m.from-others).Abs() > 2*frameTime {
					all.t.Errorf("site %d starts slot %d of track %d at %v of the %s, and others at %v", i, slot, track, m.from, m.input, others)
				}
				moments[m.input], tracks = m.from, tracks+1
			}
			whole[slot] += tracks / 2
		}
	}
	return whole
}
