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
		if step.Do.Subject() == scenario.Input {
			continue
		}
		from := d.Start.Add(step.At).UTC()
		fmt.Fprintf(d.Progress, "%7.1f s  %s  %v\n", step.At.Seconds(), from.Format(time.RFC3339Nano), step)
		outages := h.toLinks(step)
		for _, n := range step.Nodes {
			outages = append(outages, h.toNode(step, n))
		}
		for _, o := range outages {
			if o.Window = (judge.Window{From: from, To: from.Add(step.For)}); o.Part != "" {
				known.Outages = append(known.Outages, o)
			}
		}
	}
	return known, nil
}
