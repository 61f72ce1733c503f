package drill

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"lockstep/internal/control/client"
	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/media/timeline"
	"lockstep/internal/verify/drill/relay"
	"lockstep/internal/verify/drill/scenario"
	"lockstep/internal/verify/judge"
	"lockstep/internal/verify/judge/watch"
)

const (
	// aftermath is how long a fault's window runs on after the fault.
	aftermath     = 10 * time.Second
	sourceTimeout = 5 * time.Second
)

// director carries out a timetable, and writes down what was out of order when.
type director struct {
	stage *stage // nil if the nodes are on other machines
	harm
	control  *client.Client
	start    time.Time
	duration time.Duration
	progress io.Writer
	fail     func(error)

	mu       sync.Mutex
	faults   judge.Faults
	mendings []Mending
}

func now() time.Time { return time.Unix(0, watch.Now()) }

func (d *director) await(ctx context.Context, at time.Duration) bool {
	return timeline.Sleep(ctx, time.Until(d.start.Add(at)))
}

// run returns once every step that began has been undone. When ctx ends, that is at once.
func (d *director) run(ctx context.Context, steps []scenario.Step) {
	var all sync.WaitGroup
	for _, step := range steps {
		all.Go(func() { d.perform(ctx, step) })
		if d.stage != nil && step.Do != scenario.Drain {
			for _, node := range step.Nodes {
				all.Go(func() { d.hitNode(ctx, step, d.stage.actors[node.Name]) })
			}
		}
	}
	all.Wait()
}

// perform announces a step, and does it if it is to links or input.
func (d *director) perform(ctx context.Context, step scenario.Step) {
	if !d.await(ctx, step.At) {
		return
	}
	outside := d.stage == nil && !isRemote(step)
	d.mu.Lock()
	if outside {
		fmt.Fprintf(d.progress, "%7.1f s  left to you: %v\n", step.At.Seconds(), step)
	} else {
		fmt.Fprintf(d.progress, "%7.1f s  %v\n", step.At.Seconds(), step)
	}
	if step.For < d.duration { // or every other window would be lost in it
		d.faults.Windows = append(d.faults.Windows, judge.Window{From: now(), To: now().Add(step.For + aftermath), Name: step.String()})
	}
	d.mu.Unlock()
	switch {
	case step.Mended:
		d.timeMending(ctx, step)
	case outside:
	case step.Do == scenario.Drain:
		d.drain(ctx, step)
	case step.Do.Subject() == scenario.Paths:
		d.hitPaths(ctx, step)
	case step.Do.Subject() == scenario.Input:
		d.hitInput(ctx, step)
	case step.Do.Subject() == scenario.KeyServer:
		d.silenceKeys(ctx, step)
	case step.Do.Subject() == scenario.Plan:
		d.changePlan(ctx, step)
	}
}

func (d *director) hitPaths(ctx context.Context, step scenario.Step) {
	from := now()
	trouble := relay.Trouble{Cut: step.Do == scenario.Cut, Delay: step.By, Loss: step.Loss, Rate: step.Rate(d.cluster)}
	var ends []func() error
	for _, path := range step.Paths {
		end, err := d.stage.network.Add(path.String(), trouble)
		ends = append(ends, end)
		d.fail(err)
	}
	d.await(ctx, step.At+step.For)
	for _, end := range ends {
		d.fail(end())
	}
	for _, outage := range d.toLinks(step) {
		d.note(from, outage)
	}
}

// hitInput leaves it to the source's own record to say what each site missed.
func (d *director) hitInput(ctx context.Context, step scenario.Step) {
	fault := source.Fault{
		Action: source.Action(step.Do), Sites: step.Sites, Channels: step.Channels, Kind: step.Kind, For: step.For, By: step.By, PPM: step.PPM,
	}
	if step.Do == scenario.Drift && step.For > 0 {
		fault.For = 0
		d.inject(ctx, step, fault)
		d.await(ctx, step.At+step.For)
		fault.PPM = 0
	}
	from := now()
	if d.inject(ctx, step, fault); step.Do == scenario.Late {
		d.await(ctx, step.At+step.For+step.By)
		d.noteLateSites(from, step)
	}
}

// noteLateSites counts a site as unhealthy on the channels whose input is over a segment late. Its
// deadlines follow that input, so it cannot take part in a slot in time.
func (d *director) noteLateSites(from time.Time, step scenario.Step) {
	among := func(names []string, name string) bool { return len(names) == 0 || slices.Contains(names, name) }
	hit := map[string]bool{}
	for _, ch := range d.cluster.Channels {
		hit[ch.Name] = among(step.Channels, ch.Name) && step.By > ch.SegmentDuration()
	}
	for _, site := range d.cluster.Sites {
		if among(step.Sites, site.Name) {
			d.note(from, d.target.ShareOutage(site.Name, judge.Store, func(channel string) bool { return hit[channel] }))
		}
	}
}

func (d *director) inject(ctx context.Context, step scenario.Step, fault source.Fault) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sourceTimeout)
	defer cancel()
	if _, err := d.target.Source.Inject(ctx, fault); err != nil {
		d.fail(fmt.Errorf("could not %v at %v: %w", step, step.At, err))
	}
}

// note records an outage that ends now.
func (d *director) note(from time.Time, o judge.Outage) { d.noteBetween(from, now(), o) }

func (d *director) noteBetween(from, to time.Time, o judge.Outage) {
	o.Window = judge.Window{From: from, To: to}
	if o.Part != "" {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.faults.Outages = append(d.faults.Outages, o)
	}
}
