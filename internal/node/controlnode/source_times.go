package controlnode

// This file keeps each channel's own time in the plan.

import (
	"context"
	"net/http"
	"sync"

	"lockstep/internal/base/flight"
	"lockstep/internal/control/api"
	"lockstep/internal/media/timeline"
	"lockstep/internal/transport/mtls"
)

// SourceTimesPath is where a store gives its api.SourceTimes.
const SourceTimesPath = "/source-times"

// noteSourceTimes runs beside the chores, since a silent store holds each round up.
func (m *member) noteSourceTimes(ctx context.Context) {
	var last api.SourceTimes
	var reported string
	timeline.Every(ctx, api.SourceTimesEvery, func() {
		if !m.Status().Leads() {
			return
		}
		times := m.node.askSourceTimes(ctx)
		committing, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		err := flight.Contain(func() error { return m.api.NoteSourceTimes(committing, times, last) })
		if err != nil && ctx.Err() == nil && err.Error() != reported {
			reported = err.Error()
			m.Log.Warn("a source is early or late, and the plan does not show that yet", "cause", err)
		}
		last = times
	})
}

// askSourceTimes asks every store.
func (n *Node) askSourceTimes(ctx context.Context) api.SourceTimes {
	ctx, cancel := context.WithTimeout(ctx, api.SourceTimesEvery)
	defer cancel()
	var asking sync.WaitGroup
	var mu sync.Mutex
	var answers []api.SourceTimes
	for _, store := range n.known().Stores() {
		asking.Go(func() {
			var said api.SourceTimes
			err := mtls.Call(ctx, n.client, http.MethodGet, "http://"+store.Name+SourceTimesPath, nil, &said)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				answers = append(answers, said)
			}
		})
	}
	asking.Wait()
	return api.AgreedSourceTimes(answers, n.known().MaxSourceSkew)
}
