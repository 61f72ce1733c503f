package havoc

import (
	"slices"
	"time"

	"lockstep/audit/layout"
)

// These episodes make one store depend on another's copy. Their faults are timed within slots.

const blip = 300 * time.Millisecond

// inSlot is the delay until a drawn part of a slot, counted from the first slot that starts after the episode did.
func (s *stage) inSlot(slot int64, low, high float64) time.Duration {
	ch := s.Cluster.Channels[0]
	part := low + s.random.Float64()*(high-low)
	return time.Until(ch.Start(ch.SlotAt(s.began)+1+slot)) + time.Duration(part*float64(ch.Segment()))
}

// targets are the large channels and a tenth of all.
func (s *stage) targets() []string {
	names := s.someChannels(s.random, max(2, len(s.Cluster.Channels)/10))
	for _, ch := range s.Cluster.Channels[:min(s.large, len(s.Cluster.Channels))] {
		names = append(names, ch.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// rest keeps the next episode away for a time.
func (s *stage) rest(length time.Duration) {
	s.group.Go(func() error { wait(s.ctx, length); return nil })
}

// twoLeft has drop-outs at the two sites that are left, before and after they stop waiting for the third.
func twoLeft(s *stage, a, b, c string) {
	s.after(0, s.kill(s.inSlot(16, 0, 1)), s.at(a)...)
	channels := s.targets()
	for round, pair := range [][2]string{{b, c}, {c, b}} {
		slot, one, other := int64(8*round), pair[0], pair[1]
		s.dropOn(channels, "", s.inSlot(slot, 0.2, 0.6), blip, one)
		s.dropOn(channels, "", s.inSlot(slot+1, 0.87, 0.93), blip, one) // over the slot's end
		both := s.inSlot(slot+4, 0.2, 0.5)
		s.dropOn(channels, "", both, blip, one)
		s.dropOn(channels, "", both+blip/2, blip, other)
		end := s.inSlot(slot+5, 0.87, 0.9) // one slot is at one site, and the next at none
		s.dropOn(channels, "", end, 2*blip, one)
		s.dropOn(channels, "", end+blip*3/2, blip, other)
		s.dropOn(channels, "", s.inSlot(slot+7, 0.05, 0.75), blip, other)
	}
}

// supplierFails stops the only site that has a slot's frames, while the other is copying them: first its store, then
// its encoder, then both.
func supplierFails(stop func(*stage, time.Duration) fault) func(s *stage, a, b, c string) {
	return func(s *stage, a, b, c string) {
		s.after(0, s.kill(s.inSlot(16, 0, 1)), s.at(a)...)
		channels := s.targets()
		for round, roles := range [][]string{{layout.Store}, {layout.Encoder}, nil} {
			slot := int64(1 + 5*round)
			s.dropOn(channels, "", s.inSlot(slot, 0.1, 0.25), blip, b)
			s.after(s.inSlot(slot, 0.6, 1.05), stop(s, s.between(0.2, 2)), s.at(c, roles...)...)
		}
	}
}

// deadEncoder has a store live on its one peer's uploads, and interrupts each of the two in mid-slot.
func deadEncoder(s *stage, a, b, c string) {
	s.after(0, s.kill(s.inSlot(16, 0, 1)), s.at(a)...)
	s.after(s.inSlot(0, 0.3, 0.8), s.kill(s.inSlot(14, 0, 1)), s.at(b, layout.Encoder)...)
	s.dropOn(s.targets(), "", s.inSlot(3, 0.3, 0.7), blip, c)
	s.after(s.inSlot(6, 0.3, 0.9), s.kill(s.between(0, 1)), s.at(c, layout.Store)...)
	s.after(s.inSlot(11, 0.3, 0.9), s.kill(s.between(0, 1)), s.at(b, layout.Store)...)
}

// rotThenLoss damages one of a segment's two copies, and loses the other 20 s later. Only a scrub can save it, so the
// audit reads no old segment in between.
func rotThenLoss(s *stage, a, b, c string) {
	const between = 20 * time.Second
	s.dropOn(s.targets(), "", 0, 6*time.Second, c)
	s.after(9*time.Second, s.corrupt(between), s.at(a, layout.Store)...)
	s.after(9*time.Second+between, s.emptyDisk(time.Second), s.at(b, layout.Store)...)
	s.rest(16*time.Second + between)
}

// supplierEmptied loses the disk of the only site that had some slots' frames, and leaves time to see the refill.
func supplierEmptied(s *stage, a, b, c string) {
	s.dropOn(s.targets(), "", 0, 6*time.Second, b, c)
	s.after(s.between(8, 10), s.emptyDisk(time.Second), s.at(a, layout.Store)...)
	s.rest(30 * time.Second)
}

// longPause stops two sites for over twice the live window, and brings one back, over a link of so many times the
// channels' bitrate. It must fetch the whole backlog, in which the survivor lacks some slots: one that the absent site
// has, and one that it might have for all that the others know.
func longPause(times float64) func(s *stage, a, b, c string) {
	return func(s *stage, a, b, c string) {
		const pause, stillAway = 45 * time.Second, 22 * time.Second
		stop, channels := s.inSlot(2, 0.05, 0.15), s.targets()
		s.after(0, s.kill(stop+pause), s.at(a)...)
		s.after(stop, s.kill(pause+stillAway), s.at(b)...)
		s.dropOn(channels, "", s.inSlot(1, 0.7, 0.8), blip, c)
		s.dropOn(channels, "", s.inSlot(4, 0.2, 0.6), blip, c)
		s.throttle(stop+pause+stillAway, times, a, c)
	}
}

// reserve restarts a store just after a slot's end, when only its site has the frames and it may hold them in memory
// alone. The other two lose the slot's last frames, so they learn late that they need it.
func reserve(s *stage, a, b, c string) {
	channels := s.someChannels(s.random, len(s.Cluster.Channels))
	for round := range int64(4) {
		s.dropOn(channels, "", s.inSlot(4*round, 0.8, 0.9), blip/2, a, b)
		s.after(s.inSlot(4*round, 0.99, 1.1), s.kill(0), s.at(c, layout.Store)...)
	}
}

// lastCopy stops two sites for longer than the live window, and the third's store for part of it. Only the third's
// encoder has those slots, and the other two meet without its store.
func lastCopy(s *stage, a, b, c string) {
	stop := s.inSlot(0, 0.9, 1)
	s.after(stop, s.kill(s.between(28, 30)), slices.Concat(s.at(a), s.at(b))...)
	s.after(s.inSlot(0, 1.02, 1.2), s.kill(s.between(42, 44)), s.at(c, layout.Store)...)
}

// oneKind makes gaps in the sound alone, in the pictures alone, and in both by turns.
func oneKind(s *stage, a, b, c string) {
	channels := s.targets()
	s.dropOn(channels, "audio", s.inSlot(0, 0.2, 0.6), blip, a, b, c)
	s.dropOn(channels, "video", s.inSlot(2, 0.2, 0.6), 4*time.Second, a, b, c)
	s.dropOn(channels, "audio", s.inSlot(4, 0.2, 0.6), 2*time.Second, a, b, c)
	for slot := range int64(3) { // so short that a half-rate rendition may lose no frame
		s.dropOn(channels, "video", s.inSlot(7+slot, 0.2, 0.6), 15*time.Millisecond, a, b, c)
	}
}

// quickTurns restarts the stores one after another while they decide a slot that every site lost. Two run at every
// moment. The times count from the slot's end, and are those that flap drew with seed 84612, as is the channel.
func quickTurns(s *stage, a, b, c string) {
	const ms = time.Millisecond
	end := s.inSlot(1, 0, 0)
	channel := s.Cluster.Channels[min(8, len(s.Cluster.Channels)-1)]
	s.dropOn([]string{channel.Name}, "", end-352*ms, blip, a, b, c)
	s.after(end-339*ms, s.kill(1650*ms), s.at(a, layout.Store)...)
	s.after(end+1869*ms, s.kill(300*ms), s.at(a, layout.Store)...)
	s.after(end+2913*ms, s.kill(360*ms), s.at(b, layout.Store)...)
	s.after(end+4095*ms, s.kill(560*ms), s.at(a, layout.Store)...)
	s.after(end+6162*ms, s.kill(510*ms), s.at(c, layout.Store)...)
}
