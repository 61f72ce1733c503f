package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"lockstep/internal/plan/config"
)

// Step is one occurrence of a Fault, with nothing left to chance. Its At includes repeats and jitter.
type Step struct {
	Fault
	Nodes    []config.Node
	Paths    []Path
	Sites    []string // whose input is hit; all if empty
	Channels []string // all if empty
	Events   []Event
	Seed     uint64
}

// Timetable returns the steps in order. One seed always gives the same ones.
func (s *Scenario) Timetable(c *config.Cluster) (steps []Step, err error) {
	var mistakes []error
	ended := map[string]bool{}
	for i, f := range s.Faults {
		draw := cast{c, rand.New(rand.NewPCG(s.Seed, uint64(i))), ended}
		for n, at := 0, f.At; n < max(f.Times, 1) || f.Times == 0 && f.Every > 0; n, at = n+1, at+f.Every {
			if at+f.Jitter+f.For > s.Duration {
				if f.Times > 0 {
					mistakes = append(mistakes, f.blame(fmt.Errorf("its last time must be over by the end of the drill, at %v", s.Duration)))
				}
				break
			}
			step, err := draw.step(f, at)
			if err != nil {
				mistakes = append(mistakes, f.blame(err))
				break
			}
			steps = append(steps, draw.spells(step)...)
		}
	}
	slices.SortStableFunc(steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	return steps, errors.Join(mistakes...)
}

func (c cast) step(f Fault, at time.Duration) (step Step, err error) {
	f.At = at + time.Duration(c.random.Int64N(int64(f.Jitter)+1)).Truncate(time.Millisecond)
	step = Step{Fault: f, Seed: c.random.Uint64()}
	if step.Channels, err = c.channels(f.Channels); err != nil {
		return step, err
	}
	switch usage := usages[f.Do]; usage.subject {
	case Nodes:
		if f.Role != "" && (usage.roles == nil || slices.Contains(usage.roles, f.Role)) {
			usage.roles = []string{f.Role}
		} else if f.Role != "" {
			return step, fmt.Errorf("%s is for a role in %v", f.Do, usage.roles)
		}
		step.Nodes, err = c.nodes(f.To, usage.roles)
	case Paths:
		if step.Paths, err = c.paths(f.To, f.From); !f.OneWay {
			for _, path := range step.Paths {
				if back := path.Back(); !slices.Contains(step.Paths, back) {
					step.Paths = append(step.Paths, back)
				}
			}
		}
	case Plan:
		step.Events, err = c.events(step)
	case KeyServer:
		if c.cluster.KeyServers == nil {
			err = errors.New("no channel has a key server; give protect: {speke: true}")
		}
	case Input:
		step.Sites, err = c.places(f.To, nil)
		if slices.ContainsFunc(step.Sites, func(p string) bool { return !slices.Contains(c.sites(), p) }) {
			err = errors.New("only sites have input")
		}
		if f.Do == Black && !measuresInput(c.cluster) {
			err = errors.New("black needs every encoder to have the habit `measures`")
		}
	}
	return step, err
}

// Hits reports whether the named node is one of the step's.
func (s Step) Hits(node string) bool {
	return slices.ContainsFunc(s.Nodes, func(n config.Node) bool { return n.Name == node })
}

func (s Step) String() string {
	var hit []string
	for _, node := range s.Nodes {
		hit = append(hit, node.Name)
	}
	for _, path := range s.Paths {
		if s.OneWay {
			hit = append(hit, path.String())
		} else if path.From < path.To {
			hit = append(hit, path.From+"<>"+path.To)
		}
	}
	if hit = append(hit, s.Sites...); len(s.Channels) > 0 {
		hit = append(hit, fmt.Sprintf("on %d channels", len(s.Channels)))
	}
	if s.Count != 0 {
		hit = append(hit, fmt.Sprintf("%d channels", s.Count))
	}
	if s.By != 0 {
		hit = append(hit, "by", s.By.String())
	}
	if s.Cores != 0 && s.Share == 0 {
		hit = append(hit, fmt.Sprintf("to %g cores", s.Cores))
	}
	if s.Share != 0 {
		hit = append(hit, fmt.Sprintf("to %.3g%% of the time", 100*s.Share))
	}
	if s.For != 0 {
		hit = append(hit, "for", s.For.String())
	}
	return strings.Join(append([]string{string(s.Do)}, hit...), " ")
}
