package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
	"lockstep/internal/protocol/presentation"
)

// Blackouts is a channel's, as draft.ListBlackouts has them.
type Blackouts struct {
	Blackouts []draft.Blackout `json:"blackouts"`
	Now       time.Time        `json:"now,omitzero"` // the channel's own time
	// Unconfirmed says that one was ended sooner or called off, and that the voters have yet to confirm it.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

func (c *call) listBlackouts() (reply, error) {
	return c.readChannel(func(record *state.Channel) (reply, error) {
		nodes, err := c.state.Topology().Parsed()
		if err != nil {
			return reply{}, err
		}
		ch, err := record.Read(nodes)
		if err != nil {
			return reply{}, err
		}
		return reply{body: Blackouts{draft.ListBlackouts(ch, c.now()), ch.TimeAt(c.now()).UTC(), draft.HasUnconfirmedCut(ch.Aired)}}, nil
	})
}

func (c *call) addBlackout() (reply, error) {
	return c.withKeys(new(int), func(d *draft.Draft, blackout document.Keys) error { return d.AddBlackout(c.name(), blackout) })
}

func (c *call) endBlackouts() (reply, error) {
	at, badAt := c.queryTime("at")
	from, badFrom := c.queryTime("from")
	until, badUntil := c.queryTime("until")
	err := cmp.Or(badAt, badFrom, badUntil)
	if err != nil {
		return reply{}, err
	}
	if from.IsZero() && !until.IsZero() {
		return reply{}, malformed("until: it picks a blackout together with `from`; to say when one ends, give `at`")
	}
	outputs := strings.FieldsFunc(c.query("outputs"), func(r rune) bool { return r == ',' })
	which := draft.Blackout{From: from, Until: until, Outputs: outputs}
	return c.changeChannel(new(int), func(d *draft.Draft) error {
		if at.IsZero() {
			return d.EndBlackouts(c.name(), which, d.TimeOf(c.name()))
		}
		return d.EndBlackouts(c.name(), which, at)
	})
}

// queryTime returns the zero time for a parameter that is left out.
func (c *call) queryTime(name string) (time.Time, error) {
	t, err := config.ParseTime(c.query(name))
	if c.query(name) != "" && (err != nil || !isUsual(t)) {
		return t, malformed("%s: expected a time such as 2030-06-01T18:00:00Z", name)
	}
	return t, nil
}

// awaitProlongations returns nil once the log has the voters' word that some channels' blackouts hold until their later ends.
func (c *call) awaitProlongations(channels []string) error {
	if len(channels) == 0 {
		return nil
	}
	ctx, cancel := context.WithDeadline(c.ctx, c.deadline)
	defer cancel()
	channels = slices.Clone(channels)
	for isInTime := true; isInTime; isInTime = timeline.Sleep(ctx, askEndsEvery) {
		plan := draft.New(c.state, Cluster, c.now())
		channels = slices.DeleteFunc(channels, func(name string) bool { return !plan.AwaitsProlongation(name) })
		if len(channels) == 0 {
			return nil
		}
	}
	return failure{http.StatusServiceUnavailable, fmt.Sprintf("the plan has the change, but the stores of two sites have yet to confirm the later `until` of a blackout of %.1000s; "+
		"unless they hear of it in time, the programme is shown from the old one; the call is safe to repeat", fmt.Sprint(channels))}
}

// NoteBlackoutStarts records, in the cluster's own name, the starts on which voters agree. They go on reporting any that it misses.
func (s *Server) NoteBlackoutStarts(ctx context.Context, agreed []presentation.BlackoutReport) error {
	if len(agreed) == 0 {
		return nil
	}
	d := draft.New(s.state, Cluster, s.now())
	for _, report := range agreed {
		for _, start := range report.Starts {
			d.NoteBlackoutStart(report.Channel, report.Edition, start)
		}
	}
	err := s.commitOwn(ctx, d)
	if errors.Is(err, errStale) {
		return nil
	}
	return err
}
