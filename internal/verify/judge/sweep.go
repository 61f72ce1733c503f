package judge

import "slices"

// sweep tells which outages are in force at each of a rising series of moments. Every observer
// notes each restart for itself, so a large cluster's rolling restart makes thousands of outages,
// of which only a few different ones are in force at a time.
type sweep struct {
	ahead   []Outage // not begun, earliest first
	inForce []Outage // one for each thing that is out, with the latest end
}

func sweepOf(outages []Outage) *sweep {
	ahead := slices.Clone(outages)
	slices.SortFunc(ahead, func(a, b Outage) int { return a.From.Compare(b.From) })
	return &sweep{ahead: ahead}
}

// at returns the outages in force at t. They are valid until the next call, whose t is no earlier.
func (s *sweep) at(t Time) []Outage {
	for ; len(s.ahead) > 0 && s.ahead[0].From.UnixNano() <= t; s.ahead = s.ahead[1:] {
		s.begin(s.ahead[0])
	}
	s.inForce = slices.DeleteFunc(s.inForce, func(o Outage) bool { return o.To.UnixNano() <= t })
	return s.inForce
}

func (s *sweep) begin(o Outage) {
	same := slices.IndexFunc(s.inForce, func(p Outage) bool {
		return p.Part == o.Part && p.Place == o.Place && p.Peer == o.Peer && p.Resent == o.Resent
	})
	if same < 0 {
		s.inForce = append(s.inForce, o)
	} else if o.To.After(s.inForce[same].To) {
		s.inForce[same].To = o.To
	}
}
