package drill

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/control/client"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/verify/drill/scenario"
	"lockstep/internal/verify/judge"
)

// bookedLadder is the name of the ladder of created channels that nothing feeds.
const bookedLadder = "booked"

// changePlan creates or ends channels through the API, at an even rate, as a scheduler would.
func (d *director) changePlan(ctx context.Context, step scenario.Step) {
	var err error
	switch {
	case step.Do == scenario.End:
		err = d.end(ctx, step)
	case step.Fed:
		err = d.createFed(ctx, step)
	default:
		err = d.book(ctx, step)
	}
	if err != nil {
		d.fail(fmt.Errorf("could not %v at %v: %w", step, step.At, err))
	}
}

// book creates channels that nothing feeds, and that are not judged.
func (d *director) book(ctx context.Context, step scenario.Step) error {
	tracks := []document.Keys{{"name": "audio", "kind": "audio", "rate": "375/8", "bitrate": 64_000}}
	for _, height := range []int{360, 432, 540, 720, 1080} {
		tracks = append(tracks, document.Keys{"name": fmt.Sprint(height, "p"), "kind": "video", "rate": 50, "width": height * 16 / 9, "height": height, "bitrate": 100 * height})
	}
	err := d.call(ctx, http.MethodPut, "ladders/"+bookedLadder, tracks)
	if err != nil {
		return err
	}
	return d.callEvenly(ctx, step, func(i int) error {
		keys := document.Keys{"ladder": bookedLadder, "external": true}
		if step.By > 0 {
			keys["start"] = time.Now().Add(step.By).UTC().Format(time.RFC3339)
		}
		return d.call(ctx, http.MethodPut, client.ChannelPath(fmt.Sprintf("booked-%08x-%d", uint32(step.Seed), i)), keys)
	})
}

func (d *director) createFed(ctx context.Context, step scenario.Step) error {
	models := map[*config.Channel]document.Keys{}
	for _, e := range step.Events {
		if models[e.Like] == nil {
			keys, err := d.prepareCopies(ctx, e.Like)
			if err != nil {
				for _, never := range step.Events {
					_ = d.noteRefusal(never, err) // it returns err
				}
				return err
			}
			models[e.Like] = keys
		}
	}
	return d.callEvenly(ctx, step, func(i int) error {
		e := step.Events[i]
		keys := maps.Clone(models[e.Like])
		keys["start"] = d.boundaryOf(e)
		return d.noteRefusal(e, d.call(ctx, http.MethodPut, client.ChannelPath(e.Name), keys))
	})
}

// prepareCopies puts a channel's ladder in the plan, and returns the keys of a channel like it that the cluster is to place.
func (d *director) prepareCopies(ctx context.Context, model *config.Channel) (document.Keys, error) {
	alone := *d.cluster
	alone.Channels = []*config.Channel{model}
	file, _, err := document.Split(config.Marshal(&alone), "/")
	if err != nil {
		return nil, err
	}
	keys, ladder := file.Channels[model.Name].Keys(), "like-"+model.Name
	tracks := file.Ladders[document.Text(keys["ladder"])]
	keys["ladder"] = ladder
	keys["epoch"] = model.Epoch.UTC().Format(time.RFC3339Nano) // the judge has been told its slots
	for _, own := range []string{"name", "group", "pinned", "moves", "encoders"} {
		delete(keys, own)
	}
	return keys, d.call(ctx, http.MethodPut, "ladders/"+ladder, tracks)
}

func (d *director) end(ctx context.Context, step scenario.Step) error {
	return d.callEvenly(ctx, step, func(i int) error {
		e := step.Events[i]
		return d.noteRefusal(e, d.call(ctx, http.MethodPatch, client.ChannelPath(e.Name), document.Keys{"end": d.boundaryOf(e)}))
	})
}

// noteRefusal tells the judge if an event's call has failed, and returns the error.
func (d *director) noteRefusal(e scenario.Event, err error) error {
	if err != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		cause := fmt.Sprintf("asked at %.1f s, failed at %.1f s: %v", e.Call.Seconds(), time.Since(d.start).Seconds(), err)
		d.faults.Refusals = append(d.faults.Refusals, judge.Refusal{Channel: e.Name, Cause: cause})
	}
	return err
}

func (d *director) boundaryOf(e scenario.Event) string {
	return e.Like.Start(e.Boundary(d.start)).UTC().Format(time.RFC3339Nano)
}

// callEvenly makes each of a step's calls at its time, whether or not the earlier ones have been answered.
func (d *director) callEvenly(ctx context.Context, step scenario.Step, call func(i int) error) error {
	var calls errgroup.Group
	for i := 0; i < step.Count && d.await(ctx, step.CallAt(i)); i++ {
		calls.Go(func() error { return call(i) })
	}
	return calls.Wait()
}

func (d *director) call(ctx context.Context, method, path string, body any) error {
	_, err := d.control.Do(context.WithoutCancel(ctx), client.Request{Method: method, Path: path, Body: body}, new(any))
	return err
}
