package havoc

import (
	"time"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

// These episodes trouble the streams on which encoders upload. They need Features.RelayUploads.
var uploadEpisodes = []string{"uploads-reset", "uploads-held", "uploads-unanswered", "uploads-cut"}

// reset is not noted. An encoder can connect again at once, so it excuses nothing.
func (s *stage) reset(p *process) error { return s.relays.reset(p.Name) }

// uploadsReset breaks the connections of the only encoder that has the frames: in mid-slot, and around slots' ends.
func uploadsReset(s *stage, a, b, c string) {
	s.dropOn(s.targets(), "", 0, 16*time.Second, b, c)
	for slot := range int64(4) {
		s.after(s.inSlot(2*slot, 0.1, 0.9), s.reset, s.at(a, layout.Encoder)...)
		s.after(s.inSlot(2*slot+1, 0, 0.15), s.reset, s.at(a, layout.Encoder)...)
	}
}

// uploadsHeld loses the packets of every encoder, for a time that may end their streams. That excuses a gap of the slots that end meanwhile, and no lag.
func uploadsHeld(s *stage, a, b, c string) {
	length := s.between(6, 18)
	for _, site := range []string{a, b, c} {
		for _, p := range s.at(site, layout.Encoder) {
			s.hold(0, length, false, []string{p.Name}, []string{site}, record.Fault{Kind: record.Starve, Nodes: []string{p.Name}})
		}
	}
}

// uploadsUnanswered lets uploads through but no answers, and then has the stores crash with those answers unsent.
func uploadsUnanswered(s *stage, a, b, c string) {
	length := s.between(5, 12)
	for _, site := range []string{a, b, c} {
		for _, p := range s.at(site, layout.Encoder) {
			s.hold(0, length, true, []string{site}, []string{p.Name}, record.Fault{Kind: record.Starve, Nodes: []string{p.Name}})
		}
		s.after(length-time.Second, s.kill(s.between(1, 2)), s.at(site, layout.Store)...)
	}
}

// uploadsCut parts one site's encoders from its stores, and needs their copies soon afterwards.
func uploadsCut(s *stage, a, b, c string) {
	length := s.between(3, 14)
	for _, p := range s.at(a, layout.Encoder) {
		s.hold(0, length, false, []string{p.Name}, []string{a}, record.Fault{Kind: record.Pause, Nodes: []string{p.Name}})
	}
	s.dropOn(s.targets(), "", length+2*time.Second, 5*time.Second, b, c)
}
