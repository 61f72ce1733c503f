package transcoder_test

import (
	"flag"
	"fmt"
	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/cue"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var (
	modelSeeds = flag.Uint64("model-seeds", 8, "how many stories are compared with the naive model")
	modelFirst = flag.Uint64("model-first", 0, "the first seed of TestSlotsAndBreaksAreThoseOfANaiveModel")
)

// story plays two inputs through random faults and cues. It lists breaks as a store would, and keeps what playout meant.
type story struct {
	*sites
	random *rand.Rand
	inputs []*playout
	meant  []*meantBreak // by event

	board  cue.Board
	before outcome.Cues
	closed []cue.Break
	listed map[uint32][]time.Duration // the starts of each event's breaks, since the first slot
}

// meantBreak is the naive model of an event: playout's last word on it.
type meantBreak struct {
	by        *playout
	pictures  [2]int // the one at which it starts, and the other that playout has in mind
	cancelled bool
	jumps     int // of the timestamps, when that was said
}

// say sends the event's present state.
func (s *story) say(event int) {
	m, action := s.meant[event], scte35.Action{Verb: scte35.Out, Event: uint32(event), Duration: frameTicks}
	if m.cancelled {
		action.Verb = scte35.Cancel
	}
	m.jumps = len(m.by.jumps)
	m.by.sections = append(m.by.sections, scte35.Insert(action, m.by.stamp(timeline.PTS(m.pictures[0]*frameTicks))))
}

// cue has playout announce a break, and repeat, move, cancel or restore those that are some seconds off.
func (s *story) cue(p *playout) {
	const notice = 3 * perSlot
	if p.jumps[len(p.jumps)-1].from >= timeline.PTS(p.picture*frameTicks) || p.loses > 0 {
		return
	}
	if s.random.IntN(4) == 0 {
		due := func() int { return p.picture + notice + s.random.IntN(8*perSlot) }
		s.meant = append(s.meant, &meantBreak{by: p, pictures: [2]int{due(), due()}})
		s.say(len(s.meant) - 1)
	}
	for event, m := range s.meant {
		if m.by != p || min(m.pictures[0], m.pictures[1]) < p.picture+notice {
			continue
		}
		switch s.random.IntN(3) {
		case 0:
			m.cancelled = !m.cancelled
		case 1:
			m.pictures = [2]int{m.pictures[1], m.pictures[0]}
		}
		s.say(event)
	}
}

func (s *story) fault(p *playout) {
	const ms = time.Millisecond
	kind := s.random.IntN(6)
	s.t.Logf("frame %d: fault %d of the %s", s.frame, kind, p.input)
	switch kind {
	case 0:
		sizes := []time.Duration{-8400 * ms, -3000 * ms, -600 * ms, 5000 * ms, time.Hour}
		p.jumpIn(keyEvery, sizes[s.random.IntN(len(sizes))])
	case 1:
		p.stalls = 70 + s.random.IntN(30)
	case 2:
		p.loses = 1 + s.random.IntN(2*perSlot)
	case 3:
		p.soundPIDs = []byte{p.soundPIDs[0] + 1}
	case 4:
		use := []config.FeedUse{"", config.UsePrimary, config.UseBackup}[s.random.IntN(3)]
		s.change(func(f *config.Feed) { f.Use = use })
	case 5:
		p.lone[s.random.IntN(outcome.Sites)] = timeline.PTSOf(5000 * ms)
		s.play(4 * perSlot)
		clear(p.lone[:])
	}
}

// play decides each slot's breaks half a slot after its end.
func (s *story) play(frames int) {
	at := func(slot int) time.Duration { return s.cfg.Segment.Times(first + int64(slot)) }
	for range frames {
		s.sites.play(1, s.inputs...)
		if s.frame%perSlot != perSlot/2 {
			continue
		}
		for _, p := range s.at {
			for _, signal := range slices.Concat(p.report.Signals, p.report.Standby) {
				s.board.Hear(signal)
			}
		}
		slot := s.frame/perSlot - 1
		s.board.Follow(cue.TurnsOf(s.cfg, &s.at[0].voter))
		s.board.Await(s.at[0].voter.Slips())
		s.before = s.board.Propose(at(slot), at(slot+1), cue.Neighbours{Before: s.before, Settled: at(slot)})
		s.board.Learn(s.before)
		s.board.Settle(at(slot + 1))
		for _, b := range cue.Unpack(s.before) {
			if b.Opens >= at(slot) {
				s.listed[b.Event] = append(s.listed[b.Event], b.Start-at(0))
			}
			if b.Closed() {
				s.closed = append(s.closed, b)
			}
		}
	}
}

// shownIn returns the input of a slot's pictures, which is the active one if any site has that.
func (s *story) shownIn(slot int) (source cue.Source) {
	active := s.activeAt(time.Duration(slot) * perSlot * frameTime)
	for _, p := range s.at {
		if m, complete := p.media(s.t, 0, slot); complete && (source == 0 || m.input == active) {
			source = cue.SourceOf(m.input)
		}
	}
	return source
}

// takesOverAt reports whether an input's pictures air from a time on, with no break, until it has become the active one.
func (s *story) takesOverAt(input anchor.Input, since time.Duration) bool {
	for slot := int(s.cfg.Segment.Into(since)); s.shownIn(slot) == cue.SourceOf(input); slot++ {
		if s.activeAt(time.Duration(slot)*perSlot*frameTime) == input {
			return true
		}
	}
	return false
}

// showings returns when each picture of an input has been on air, in the slots that are that input's.
func (s *story) showings(input anchor.Input) map[int][]time.Duration {
	shown := map[int][]time.Duration{}
	for slot := range s.frame / perSlot {
		m, complete := s.at[0].media(s.t, 0, slot)
		for i := 0; complete && m.input == input && s.activeAt(time.Duration(slot)*perSlot*frameTime) == input && i < perSlot; i++ {
			picture := int(m.from/frameTime) + i
			shown[picture] = append(shown[picture], time.Duration(slot*perSlot+i)*frameTime)
		}
	}
	return shown
}

func (s *story) activeAt(since time.Duration) anchor.Input {
	return s.at[0].voter.Decision().Switches.At(first + s.cfg.Segment.Into(since))
}

// expectBreaks returns how many it could compare with their pictures.
func (s *story) expectBreaks() (compared int) {
	shown := []map[int][]time.Duration{s.showings(anchor.Primary), s.showings(anchor.Backup)}
	for event, m := range s.meant {
		listed, due := s.listed[uint32(event)], shown[m.by.input][m.pictures[0]]
		// A cue that a jump overtakes keeps its time, which is only as exact as the new anchor.
		overtaken := m.jumps < len(m.by.jumps) && m.by.jumps[m.jumps].from <= timeline.PTS(m.pictures[0]*frameTicks)
		atItsPicture := func(at time.Duration) bool { return len(listed) == 1 && (listed[0]-at).Abs() < frameTime }
		switch {
		case len(listed) > 1, len(listed) == 1 && m.cancelled:
			s.t.Errorf("event %d, %+v, is listed at %v", event, m, listed)
		case len(listed) == 1 && s.activeAt(listed[0]) != m.by.input && s.activeAt(listed[0]+time.Second) != m.by.input &&
			!s.takesOverAt(m.by.input, listed[0]) && !s.takesOverAt(m.by.input, listed[0]+time.Second):
			s.t.Errorf("event %d is listed at %v, when the %s is off air", event, listed, m.by.input)
		case m.cancelled || len(due) == 0 || overtaken:
		case len(listed) == 1 && slices.Contains(m.by.stalledAt, int(listed[0]/frameTime)): // it fell due before anyone could tell the stall from a loss
		case !slices.ContainsFunc(due, atItsPicture):
			s.t.Errorf("event %d of the %s is listed at %v, and its picture airs at %v", event, m.by.input, listed, due)
		default:
			compared++
		}
	}
	return compared
}

// checkStory plays a seed's story against the naive model, and returns how many breaks it could compare with their pictures.
func checkStory(t *testing.T, seed uint64) (compared int) {
	s := &story{sites: newSites(t, withBackup), random: rand.New(rand.NewPCG(seed, 1)), listed: map[uint32][]time.Duration{}}
	for input := range anchor.Inputs {
		s.inputs = append(s.inputs, newPlayout(input))
		s.inputs[input].trail = timeline.PTS(s.random.IntN(28)-10) * frameTicks
	}
	s.play(4 * perSlot)
	for range 6 {
		s.fault(s.inputs[s.random.IntN(3)/2])
		for range 12 {
			s.cue(s.inputs[s.random.IntN(2)])
			s.play(1 + s.random.IntN(40))
		}
	}
	s.play(12 * perSlot)
	s.play(max(0, perSlot/2-s.frame%perSlot)) // until the last slot that has aired is decided
	if whole := s.expectInStep(); slices.Min(whole[len(whole)-6:len(whole)-2]) != outcome.Sites {
		t.Errorf("so many sites made each slot: %v", whole)
	}
	return s.expectBreaks()
}

func TestSlotsAndBreaksAreThoseOfANaiveModel(t *testing.T) {
	t.Parallel()
	compared := 0
	for seed := *modelFirst; seed < *modelFirst+*modelSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { compared += checkStory(t, seed) })
	}
	if compared < int(*modelSeeds) {
		t.Errorf("only %d breaks were compared with their pictures", compared)
	}
}

func TestABreakInAStorysLastSlotIsListed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{7710582, 7710775} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { checkStory(t, seed) })
	}
}

// Both inputs carry each cue, once, under numbers of their own. The primary drops out as some are sent,
// and the last of its own words that arrived is what counts.
func TestBreaksThatBothInputsCarryAreThoseOfANaiveModelThroughDropOuts(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			a, b := newPlayout(anchor.Primary), newPlayout(anchor.Backup)
			s := newStory(t, withBackup, a, b)
			s.random = rand.New(rand.NewPCG(seed, 2))
			for range 4 {
				event, due := len(s.meant), a.picture+7*perSlot+s.random.IntN(perSlot)
				s.meant = append(s.meant, &meantBreak{by: a}, &meantBreak{by: b})
				change, lost := s.random.IntN(3), s.random.IntN(3)
				heard := meantBreak{cancelled: true}
				for word := range min(change, 1) + 1 {
					if word == 1 && change == 2 {
						due += perSlot * (1 + s.random.IntN(3))
					}
					for e := event; e < event+2; e++ {
						s.meant[e].pictures[0], s.meant[e].cancelled = due, word == 1 && change == 1
						s.say(e)
					}
					if word == lost {
						a.loses = 3 + s.random.IntN(12)
						if s.random.IntN(4) > 0 {
							a.sections = nil
						}
					}
					if a.sections != nil {
						heard = *s.meant[event]
					}
					s.play(3 * perSlot)
				}
				s.play(16*perSlot + s.random.IntN(perSlot))
				listed := slices.Concat(s.listed[uint32(event)], s.listed[uint32(event+1)])
				if len(listed) != map[bool]int{false: 1}[heard.cancelled] || len(listed) == 1 && (listed[0]-time.Duration(heard.pictures[0])*frameTime).Abs() > 2*frameTime {
					t.Errorf("with word %d lost, %+v is listed at %v", lost, heard, listed)
				}
			}
		})
	}
}

func TestNoSlotIsLostWhileOnlyTheBackupHasSound(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 5))
			all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
			a.trail = timeline.PTS(random.IntN(28)-10) * frameTicks
			all.play(4*perSlot+random.IntN(perSlot), a, b)
			if a.mute = true; random.IntN(3) == 0 {
				a.soundPIDs = nil
			}
			all.play(perSlot+5+random.IntN(6*perSlot), a, b)
			a.mute, a.soundPIDs = false, []byte{1}
			all.play(6*perSlot, a, b)
			all.expectAired("A+B[AB]+")
		})
	}
}

func TestNoPicturesAreLostWhileTheOnlyInputWithSoundComesAndGoes(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 6))
			all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
			a.soundPIDs, b.trail = nil, timeline.PTS(random.IntN(28)-10)*frameTicks
			for _, longest := range []int{perSlot, 3 * perSlot, 6 * perSlot, 0} {
				b.loses, b.mute = 4*perSlot+random.IntN(perSlot), true
				all.play(b.loses, a, b)
				b.mute = false
				all.play(longest/3+random.IntN(longest*2/3+1), a, b)
			}
			for slot := 1; slot < all.frame/perSlot-1; slot++ {
				if _, complete := all.at[0].media(t, 0, slot); !complete {
					t.Errorf("slot %d has no pictures; those with sound are %s", slot, all.aired())
				}
			}
		})
	}
}
