package drill

import (
	"fmt"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/drill/scenario"
	"lockstep/internal/verify/judge"
	"lockstep/internal/verify/judge/watch"
)

// isRemote reports whether a drill can do a step from any machine, by asking the source or the API.
func isRemote(step scenario.Step) bool {
	return step.Do.Subject() == scenario.Input || step.Do.Subject() == scenario.Plan || step.Do == scenario.Drain
}

// Timetable prints the faults that RunAgainst leaves to the operator, so that they can be scheduled
// beforehand. It returns what the judge must be told if each is done on time.
func (d *Drill) Timetable(c *config.Cluster) (judge.Faults, error) {
	known := judge.Faults{Complete: true}
	steps, err := d.Scenario.Timetable(c)
	if err != nil {
		return known, err
	}
	creds, err := pki.Load(c.Credentials, pki.OperatorName)
	if err != nil {
		return known, err
	}
	h := harm{c, watch.NewTarget(c, creds), config.Fixed(c)}
	for _, step := range steps {
		if isRemote(step) {
			continue
		}
		from := d.Start.Add(step.At).UTC()
		fmt.Fprintf(d.Progress, "%7.1f s  %s  %v\n", step.At.Seconds(), from.Format(time.RFC3339Nano), step)
		outages := h.toLinks(step)
		for _, n := range step.Nodes {
			o := h.toNode(step, n)
			if n.Role != "packager" {
				o.Node, o.Channels = n.Name, nil // it may have others by then, and the observers will know
			}
			outages = append(outages, o)
		}
		for _, o := range outages {
			o.Window = judge.Window{From: from, To: from.Add(d.excusedFor(step, o.Part))}
			if o.Part != "" {
				known.Outages = append(known.Outages, o)
			}
		}
	}
	return known, nil
}

func (d *Drill) excusedFor(step scenario.Step, part judge.Part) time.Duration {
	lasts := step.For
	if step.Do == scenario.Lose {
		lasts = d.Scenario.Duration - step.At
	}
	if step.Mended && part != judge.Packager {
		return min(lasts, mendedWithin)
	}
	return lasts
}

// mendedStores keeps an observer from excusing a store for as long as it does not answer, when others are to take over.
func mendedStores(steps []scenario.Step) map[string]time.Duration {
	excuses := map[string]time.Duration{}
	for _, step := range steps {
		for _, n := range step.Nodes {
			if step.Mended && n.Role == "store" {
				excuses[n.Name] = mendedWithin
			}
		}
	}
	return excuses
}

// lostStores returns when a scenario destroys each store that it does.
func lostStores(steps []scenario.Step, start time.Time) map[string]time.Time {
	lost := map[string]time.Time{}
	for _, step := range steps {
		for _, n := range step.Nodes {
			if step.Do == scenario.Lose && n.Role == "store" {
				lost[n.Name] = start.Add(step.At)
			}
		}
	}
	return lost
}
