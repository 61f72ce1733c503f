package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"lockstep/internal/control/api"
	"lockstep/internal/control/client"
	"lockstep/internal/control/draft"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
)

type channelBlackoutCmd struct {
	Start blackoutStartCmd `cmd:"" help:"Show the slate on some outputs or on all, at once or from a time."`
	End   blackoutEndCmd   `cmd:"" help:"End the blackouts that are running on exactly those outputs."`
	List  blackoutListCmd  `cmd:"" help:"List a channel's blackouts, each with its first segment once that is fixed."`
}

type blackoutOutputs struct {
	channelName
	Outputs []string `placeholder:"NAME" help:"The outputs (default: all, which is an operator's slate)."`
}

type blackoutStartCmd struct {
	blackoutOutputs
	From  time.Time     `placeholder:"TIME" help:"When it starts, in RFC 3339 (default: at once)."`
	Until time.Time     `placeholder:"TIME" help:"When it ends (default: when it is told to)."`
	Wait  time.Duration `default:"1m" help:"How long to wait for one that starts at once to have begun. With 0 it does not wait."`
}

func (c *blackoutStartCmd) Run(ctx context.Context, of *channelCmd) error {
	body := struct {
		From    time.Time `json:"from,omitzero"`
		Until   time.Time `json:"until,omitzero"`
		Outputs []string  `json:"outputs,omitzero"`
	}{c.From, c.Until, c.Outputs}
	err := of.callBlackouts(ctx, c.Name, client.Request{Method: http.MethodPost, Body: body}, new(any))
	if err != nil {
		return err
	}
	outputs := slices.Compact(slices.Sorted(slices.Values(c.Outputs)))
	var listed api.Blackouts
	awaited := func(b draft.Blackout) bool {
		now := cmp.Or(listed.Now, time.Now()) // an earlier release gives none
		due := b.From.Sub(now) < config.MinNotice && (b.Until.IsZero() || !b.Until.Before(cmp.Or(c.Until, now)))
		return c.From.IsZero() && c.Wait > 0 && due && b.State == draft.BlackoutPending && slices.Equal(b.Outputs, outputs)
	}
	for deadline := time.Now().Add(c.Wait); ; timeline.Sleep(ctx, time.Second/4) {
		listed = api.Blackouts{}
		err = of.callBlackouts(ctx, c.Name, client.Request{Method: http.MethodGet}, &listed)
		switch {
		case err != nil:
			return fmt.Errorf("the blackout is in the plan, but it is not known to have begun: %w", err)
		case !slices.ContainsFunc(listed.Blackouts, awaited):
			return of.printBlackouts(listed)
		case time.Now().After(deadline):
			return errors.Join(of.printBlackouts(listed), fmt.Errorf("the blackout is in the plan, but it is still pending after %v", c.Wait))
		}
	}
}

type blackoutEndCmd struct {
	blackoutOutputs
	At    string `placeholder:"TIME" help:"When it ends, in RFC 3339 (default: with the present segment)."`
	From  string `placeholder:"TIME" help:"End only the blackout that is listed with this FROM."`
	Until string `placeholder:"TIME" help:"With --from: that blackout's UNTIL, unless it is open."`
}

func (c *blackoutEndCmd) Run(ctx context.Context, of *channelCmd) error {
	query := url.Values{"outputs": {strings.Join(c.Outputs, ",")}, "at": {c.At}, "from": {c.From}, "until": {c.Until}}
	err := of.callBlackouts(ctx, c.Name, client.Request{Method: http.MethodDelete, Query: query}, new(any))
	if err != nil {
		return err
	}
	return (&blackoutListCmd{c.channelName}).Run(ctx, of)
}

type blackoutListCmd struct{ channelName }

func (c *blackoutListCmd) Run(ctx context.Context, of *channelCmd) error {
	var listed api.Blackouts
	err := of.callBlackouts(ctx, c.Name, client.Request{Method: http.MethodGet}, &listed)
	if err != nil {
		return err
	}
	return of.printBlackouts(listed)
}

func (c *channelCmd) callBlackouts(ctx context.Context, name string, request client.Request, answer any) error {
	err := config.CheckName(name)
	if err != nil {
		return client.Mistake(err)
	}
	members, err := c.client()
	if err != nil {
		return err
	}
	request.Path = client.ChannelPath(name) + "/blackouts"
	_, err = members.Do(ctx, request, answer)
	return err
}

func (c *channelCmd) printBlackouts(listed api.Blackouts) error {
	return c.print(listed, func() error {
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "FROM\tUNTIL\tOUTPUTS\tSTATE\tFIRST SEGMENT")
		for _, b := range listed.Blackouts {
			until, first := "open", "-"
			if !b.Until.IsZero() {
				until = b.Until.Format(time.RFC3339Nano)
			}
			if !b.ConfirmedUntil.IsZero() {
				until += ", confirmed only until " + b.ConfirmedUntil.Format(time.RFC3339Nano)
			}
			if b.CalledOff {
				until += ", though it was called off"
			} else if !b.AskedUntil.IsZero() {
				until += fmt.Sprintf(", %s late", b.Until.Sub(b.AskedUntil))
			}
			if b.FirstSegment != nil {
				first = fmt.Sprintf("%d, at %s", *b.FirstSegment, b.Began.Format(time.RFC3339Nano))
			}
			if b.Late && b.FirstSegment != nil && b.LapsedAt.IsZero() {
				first += fmt.Sprintf(", %s late", b.Began.Sub(b.From))
			}
			if !b.LapsedAt.IsZero() {
				first += ", after a lapse from " + b.LapsedAt.Format(time.RFC3339Nano)
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", b.From.Format(time.RFC3339Nano), until, cmp.Or(strings.Join(b.Outputs, ","), "(all)"), b.State, first)
		}
		return table.Flush()
	})
}
