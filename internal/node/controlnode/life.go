package controlnode

// This file takes encoders' word on their inputs to the members, and runs the leader's rounds that act on it.

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"sync"
	"time"

	"lockstep/internal/base/flight"
	"lockstep/internal/control/api"
	"lockstep/internal/control/inputs"
	"lockstep/internal/control/load"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const (
	inputsPath = Prefix + "inputs"
	// maxInputs is the most bytes of an encoder's report as JSON.
	maxInputs = 16 << 20
)

// KeepReportingInputs tells every member of an encoder's inputs, each second and whenever one comes or goes. A report is never changed.
func (n *Node) KeepReportingInputs(ctx context.Context, report func() inputs.Report) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var sent inputs.Report
	var sentAt time.Time
	timeline.Every(ctx, api.InputsEvery/2, func() {
		r := report()
		isNews := !maps.EqualFunc(r, sent, func(a, b inputs.Input) bool { return a.Up == b.Up })
		if len(r) == 0 || !isNews && time.Since(sentAt) < load.ReportEvery {
			return
		}
		sent, sentAt = r, time.Now()
		for _, member := range MembersOf(n.known()) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, load.SilentAfter)
				defer cancel()
				_ = raftlog.CallJSON(ctx, n.client, member, inputsPath, r, &struct{}{}) // the next may get through
			})
		}
	})
}

func (m *member) serveInputs(w http.ResponseWriter, r *http.Request) {
	var report inputs.Report
	if raftlog.Decode(w, r, maxInputs, &report) {
		m.api.Inputs.Hear(pki.Peer(r).Name, report, m.Now())
		mtls.Reply(w, struct{}{})
	}
}

// followLives gives each round a goroutine, since some wait for nodes that may be dead.
func (m *member) followLives(ctx context.Context) {
	var rounds sync.WaitGroup
	defer m.webhooks.Wait()
	defer rounds.Wait()
	keep := func(every time.Duration, round func(context.Context) error) {
		var reported string
		timeline.Every(ctx, every, func() {
			if !m.Current() || !m.Status().Leads() || !m.writes(outcome.Recorded) {
				return
			}
			err := flight.Contain(func() error { return round(ctx) })
			if err != nil && !errors.Is(err, raftlog.ErrNoQuorum) && ctx.Err() == nil && err.Error() != reported {
				reported = err.Error()
				m.Log.Warn("what has happened to a channel could not be recorded; that will be tried again", "cause", err)
			}
		})
	}
	rounds.Go(func() { keep(api.InputsEvery, m.api.FollowInputs) })
	rounds.Go(func() { keep(api.ProgressEvery, m.api.FollowLeads) })
	rounds.Go(func() { keep(api.ProgressEvery, m.api.NoteProgress) })
	rounds.Go(func() { keep(api.RecordedEvery, m.api.NoteRecorded) })
	keep(api.InputsEvery, func(ctx context.Context) error { m.webhooks.Send(ctx); return nil })
}
