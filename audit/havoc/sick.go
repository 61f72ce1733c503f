package havoc

import (
	"time"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

// These episodes leave sites running, but too slow to be of use. If it is one, the other two must not notice.

// sickLink leaves two sites a link of a twentieth of the bitrate. Each still reaches the third, so it excuses nothing.
func sickLink(s *stage, a, b, c string) {
	s.throttle(s.between(18, 22), 0.05, a, b)
	s.dropOn(s.targets(), "", s.between(4, 8), blip, c)
	s.dropOn(s.targets(), "", s.between(10, 14), blip, a)
}

// starved lets a store run for a twentieth of the time, in slices too short for its links to time out.
func starved(s *stage, a, b, _ string) {
	s.again(20*time.Second, s.between(0.01, 0.02), s.pause(s.between(0.2, 0.4)), s.at(a, layout.Store)...)
	s.dropOn(s.targets(), "", s.between(4, 12), blip, b)
}

// starvedEncoders gives all encoders no time for some seconds, twice. That excuses a gap of the slots that end meanwhile, and no lag.
func starvedEncoders(s *stage, a, b, c string) {
	for _, site := range []string{a, b, c} {
		s.after(0, s.halt(record.Starve, 3*time.Second), s.at(site, layout.Encoder)...)
		s.after(12*time.Second, s.halt(record.Starve, 8*time.Second), s.at(site, layout.Encoder)...)
	}
}
