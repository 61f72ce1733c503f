package drill

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/control/client"
	"lockstep/internal/plan/document"
	"lockstep/internal/verify/drill/scenario"
)

// bookedLadder is the name of the ladder that created channels have.
const bookedLadder = "booked"

// create books channels through the API, at an even rate, as a scheduler would. Nothing feeds them, and they are not judged.
func (d *director) create(ctx context.Context, step scenario.Step) {
	tracks := []document.Keys{{"name": "audio", "kind": "audio", "rate": "375/8", "bitrate": 64_000}}
	for _, height := range []int{360, 432, 540, 720, 1080} {
		tracks = append(tracks, document.Keys{"name": fmt.Sprint(height, "p"), "kind": "video", "rate": 50, "width": height * 16 / 9, "height": height, "bitrate": 100 * height})
	}
	put := func(path string, body any) error {
		_, err := d.control.Do(context.WithoutCancel(ctx), client.Request{Method: http.MethodPut, Path: path, Body: body}, new(any))
		return err
	}
	var calls errgroup.Group
	err := put("ladders/"+bookedLadder, tracks)
	for i := 0; err == nil && i < step.Count && d.await(ctx, step.At+step.For*time.Duration(i)/time.Duration(step.Count)); i++ {
		keys := document.Keys{"ladder": bookedLadder, "external": true}
		if step.By > 0 {
			keys["start"] = time.Now().Add(step.By).UTC().Format(time.RFC3339)
		}
		calls.Go(func() error {
			return put(client.ChannelPath(fmt.Sprintf("booked-%08x-%d", uint32(step.Seed), i)), keys)
		})
	}
	if err == nil {
		err = calls.Wait()
	}
	if err != nil {
		d.fail(fmt.Errorf("could not %v at %v: %w", step, step.At, err))
	}
}
