package source

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Limits of faults.
const (
	maxFaults       = 1024 // at a time
	maxClockChanges = 1 << 18
	maxFor          = 30 * 24 * time.Hour
	maxHold         = 10 * time.Minute
	maxMove         = 30 * 24 * time.Hour
	maxPPM          = 500_000
)

// fault is a Fault on the path that covers the frames due in [from, to).
type fault struct {
	Fault
	from, to time.Duration
	sites    [outcome.Sites]bool
	channels map[*channel]bool // nil for all
	// once is set for a Wild of one frame, and holds where that has been sent.
	once map[path]bool
}

type path struct {
	channel *channel
	site    outcome.Site
}

// effects is what the faults do to one frame.
type effects struct {
	drop, black, double           bool
	late, doubleBy, shift, wildBy time.Duration
}

// Inject starts a fault, or says what is wrong with it.
func (s *Source) Inject(f Fault, now time.Time) (Applied, error) {
	s.Advance(now)
	active, channels, err := s.resolve(f)
	if err == nil {
		err = s.check(f, channels)
	}
	if err != nil {
		return Applied{}, err
	}
	applied := Applied{From: s.started.Add(active.from), To: s.started.Add(active.to)}
	if f.Action == Jump || f.Action == Drift {
		for _, ch := range channels {
			s.changeClock(ch, f)
		}
		s.reschedule()
		return applied, nil
	}
	if f.Action == Wild && f.For == 0 {
		active.once, active.to = map[path]bool{}, active.from+time.Second // no frame is longer
	}
	s.faults = append(s.faults, active)
	return applied, nil
}

// resolve looks up the names in a Fault.
func (s *Source) resolve(f Fault) (fault, []*channel, error) {
	active := fault{Fault: f, from: s.now, to: s.now + f.For}
	for site := range active.sites {
		active.sites[site] = len(f.Sites) == 0
	}
	for _, name := range f.Sites {
		site, ok := s.cluster.SiteNamed(name)
		if sites := &s.cluster.Sites; !ok {
			return active, nil, fmt.Errorf("there is no site %q; the sites are %s, %s and %s", name, sites[0].Name, sites[1].Name, sites[2].Name)
		}
		active.sites[site] = true
	}
	if len(f.Channels) == 0 {
		return active, s.channels, nil
	}
	var channels []*channel
	active.channels = map[*channel]bool{}
	named := make(map[string]*channel, len(s.channels))
	for _, ch := range s.channels {
		named[ch.cfg.Name] = ch
	}
	for _, name := range f.Channels {
		ch := named[name]
		if ch == nil {
			return active, nil, fmt.Errorf("the source feeds no channel %q", name)
		}
		if !active.channels[ch] {
			active.channels[ch], channels = true, append(channels, ch)
		}
	}
	return active, channels, nil
}

func (s *Source) check(f Fault, channels []*channel) error {
	onClock := f.Action == Jump || f.Action == Drift
	switch {
	case !slices.Contains([]Action{Drop, Black, Late, Double, Wild, Shift, Jump, Drift}, f.Action):
		return fmt.Errorf("there is no action %q; use drop, black, late, double, wild, shift, jump or drift", f.Action)
	case f.Kind != "" && f.Kind != config.Video && f.Kind != config.Audio && f.Kind != config.Text:
		return fmt.Errorf("there is no kind %q; use video, audio or text", f.Kind)
	case onClock && (len(f.Sites) > 0 || f.Kind != ""):
		return fmt.Errorf("%s acts on a channel's clock, so it takes no sites and no kind", f.Action)
	case f.For < 0 || f.For > maxFor || f.For == 0 && !onClock && f.Action != Wild:
		return fmt.Errorf("%s must last more than 0s and at most %s", f.Action, maxFor)
	case (f.Action == Late || f.Action == Double) && (f.By < 0 || f.By > maxHold):
		return fmt.Errorf("%s can hold a frame for 0s to %s", f.Action, maxHold)
	case f.By.Abs() > maxMove || f.By == 0 && (f.Action == Wild || f.Action == Jump):
		return fmt.Errorf("%s must move time by more than 0s and at most %s, either way", f.Action, maxMove)
	case f.PPM < -maxPPM || f.PPM > maxPPM:
		return fmt.Errorf("a drift is at most %d ppm either way", maxPPM)
	case len(s.faults) >= maxFaults:
		return fmt.Errorf("%d faults are running already", maxFaults)
	case onClock && len(s.ledger.clocks)+len(channels) > maxClockChanges:
		return errors.New("the record has no room for more changes of clocks; restart the source")
	}
	for _, ch := range channels {
		for _, st := range ch.streams {
			half := (st.Grid.FrameTime(1) - st.Grid.FrameTime(0)) / 2
			if f.Action == Shift && f.covers(st) && f.By.Abs() >= half {
				return fmt.Errorf("a shift must be less than half a frame, which is %s for the %s of %s", half, st.Kind, ch.cfg.Name)
			}
		}
	}
	return nil
}

func (f *Fault) covers(st *stream) bool { return f.Kind == "" || f.Kind == st.Kind }

func (s *Source) changeClock(ch *channel, f Fault) {
	ch.clock = clock{at: s.now, reading: ch.clock.read(s.now), ppm: ch.clock.ppm, changed: true}
	if f.Action == Drift {
		ch.clock.ppm = f.PPM
	} else {
		ch.clock.reading += f.By
		for _, st := range ch.streams {
			s.moveTo(st, st.firstDue(s.now))
		}
	}
	at := s.started.Add(s.now)
	s.ledger.clocks = append(s.ledger.clocks,
		ClockChange{Channel: ch.cfg.Name, At: at, Ahead: ch.clock.reading - at.Sub(ch.cfg.Epoch), PPM: ch.clock.ppm})
}

func (s *Source) effects(st *stream, site outcome.Site, due time.Duration) (e effects) {
	for i := range s.faults {
		f := &s.faults[i]
		if due < f.from || due >= f.to || !f.sites[site] || !f.covers(st) || f.channels != nil && !f.channels[st.channel] {
			continue
		}
		if here := (path{st.channel, site}); f.once != nil {
			if f.once[here] {
				continue
			}
			f.once[here] = true
		}
		switch f.Action {
		case Drop:
			e.drop = true
		case Black:
			e.black = st.Kind == config.Video
		case Late:
			e.late += f.By
		case Double:
			e.double, e.doubleBy = true, f.By
		case Wild:
			e.wildBy = f.By
		case Shift:
			e.shift = f.By
		case Jump, Drift:
		}
	}
	return e
}

func (s *Source) endFaults() {
	s.faults = slices.DeleteFunc(s.faults, func(f fault) bool { return f.to <= s.now })
}
