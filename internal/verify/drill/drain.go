package drill

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
	"lockstep/internal/plan/document"
	"lockstep/internal/verify/drill/scenario"
)

// drain marks a step's nodes as drained for its length. It excuses nothing, and fails the drill unless they are empty by its end.
func (d *director) drain(ctx context.Context, step scenario.Step) {
	mark := func(drain bool) {
		patch := document.Keys{}
		for _, node := range step.Nodes {
			patch[node.Name] = document.Keys{"drain": drain}
		}
		_, err := d.control.Do(context.WithoutCancel(ctx), client.Request{Method: http.MethodPatch, Path: "nodes", Body: patch}, new(any))
		d.fail(err)
	}
	mark(true)
	defer mark(false)
	for at := time.Second; at <= step.For && d.await(ctx, step.At+at); at += time.Second {
		var load api.Load
		_, err := d.control.Do(ctx, client.Request{Method: http.MethodGet, Path: "load"}, &load)
		if err == nil && !slices.ContainsFunc(load.Nodes, func(n api.NodeLoad) bool { return step.Hits(n.Name) && n.Channels > 0 }) {
			d.mu.Lock()
			fmt.Fprintf(d.progress, "%7.1f s  the drained nodes are empty\n", (step.At + at).Seconds())
			d.mu.Unlock()
			d.await(ctx, step.At+step.For)
			return
		}
	}
	d.fail(fmt.Errorf("%v left channels on them", step))
}
