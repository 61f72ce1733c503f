package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"go.yaml.in/yaml/v3"

	"lockstep/internal/control/client"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

type channelCmd struct {
	apiFlags

	List     channelListCmd     `cmd:"" help:"List the channels."`
	Get      channelGetCmd      `cmd:"" help:"Print a channel's keys."`
	State    channelStateCmd    `cmd:"" help:"Say how far a channel has come, and what is wrong with it."`
	Create   channelCreateCmd   `cmd:"" help:"Create a channel. With no start it starts as soon as it can, and with no group it is placed."`
	Set      channelSetCmd      `cmd:"" help:"Change some of a channel's keys."`
	Use      channelUseCmd      `cmd:"" help:"Pin the primary or the backup input of a channel, or leave the choice to the sites."`
	Push     channelPushCmd     `cmd:"" help:"Print where a venue pushes to, and what it last sent."`
	Blackout channelBlackoutCmd `cmd:"" help:"Start, end or list a channel's blackouts."`
	Slate    channelSlateCmd    `cmd:"" help:"Show your own picture in a channel's gaps and blackouts. It needs ffmpeg."`
	End      channelEndCmd      `cmd:"" help:"End a channel as soon as it can. Its recording stays."`
	Delete   channelDeleteCmd   `cmd:"" help:"Delete a channel that has not started, or one that is archived, whose recording is then no longer served."`
}

func (channelCmd) Help() string { return exitCodesHelp }

type channelListCmd struct {
	Stage string `enum:",active,archived" default:"" help:"Only those that are active, or those that only the archives still have."`
	Group string `help:"Only those of this group."`
}

func (c *channelListCmd) Run(ctx context.Context, of *channelCmd) error {
	api, err := of.client()
	if err != nil {
		return err
	}
	channels, err := api.Channels(ctx, c.Stage, c.Group)
	if err != nil {
		return err
	}
	return of.print(document.Keys{"channels": channels}, func() error {
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "CHANNEL\tSTAGE\tGROUP\tSTART\tEND\tSTATE")
		for _, ch := range channels {
			end := "open"
			if !ch.End.IsZero() {
				end = ch.End.Format(time.RFC3339Nano)
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", ch.Name, ch.Stage, ch.Group, ch.Start.Format(time.RFC3339Nano), end, ch.State)
		}
		return table.Flush()
	})
}

type channelName struct {
	Name string `arg:"" help:"The channel."`
}

type changeFlags struct {
	IfMatch string `placeholder:"ETAG" help:"Make the change only if the channel still has this ETag."`
	DryRun  bool   `help:"Only check the change."`
}

// call makes a call about one channel, and prints its keys.
func (c *channelCmd) call(ctx context.Context, method, name, suffix string, body any, flags changeFlags) error {
	err := config.CheckName(name)
	if err != nil {
		return client.Mistake(err)
	}
	api, err := c.client()
	if err != nil {
		return err
	}
	var keys document.Document
	request := client.Request{Method: method, Path: client.ChannelPath(name) + suffix, Body: body, IfMatch: flags.IfMatch, DryRun: flags.DryRun}
	answer, err := api.Do(ctx, request, &keys)
	if err != nil {
		return err
	}
	return c.print(document.Keys{"keys": keys, "etag": answer.ETag, "created": answer.Created, "forecast": answer.Forecast}, func() error {
		if answer.Forecast != "" {
			fmt.Printf("# There is no room for it yet: %s. `lockstep load` says how many machines to add.\n", answer.Forecast)
		}
		switch {
		case flags.DryRun:
			fmt.Println("# Nothing was changed. The cluster would accept this.")
		case method == http.MethodDelete:
			fmt.Printf("Deleted %s.\n", name)
		default:
			fmt.Println("# ETag:", answer.ETag)
		}
		if method == http.MethodDelete {
			return nil
		}
		encoder := yaml.NewEncoder(os.Stdout)
		encoder.SetIndent(2)
		return encoder.Encode(document.Tree(keys.Value()))
	})
}

type channelGetCmd struct{ channelName }

func (c *channelGetCmd) Run(ctx context.Context, of *channelCmd) error {
	return of.call(ctx, http.MethodGet, c.Name, "", nil, changeFlags{})
}

type keyFlags struct {
	Pairs []string `arg:"" optional:"" sep:"none" name:"key=value" help:"Keys as a cluster file has them, such as ladder=hd or feed.input=udp://:5000. An empty value takes a key out."`
	File  string   `type:"existingfile" help:"A YAML or JSON file with keys."`
}

func (f *keyFlags) keys() (document.Keys, error) {
	keys := document.Keys{}
	if f.File != "" {
		text, err := config.ReadFile(f.File)
		if err != nil {
			return nil, err
		}
		value, err := config.Plain(text)
		if keys, _ = value.(document.Keys); err != nil || keys == nil {
			return nil, client.Mistake(fmt.Errorf("%s: expected a channel's keys: %w", f.File, cmp.Or(err, errors.New("it has none"))))
		}
	}
	for _, pair := range f.Pairs {
		err := setPair(keys, pair)
		if err != nil {
			return nil, client.Mistake(err)
		}
	}
	return keys, nil
}

// setPair sets a key from text such as feed.use=backup. A value is YAML only if it is a list, a mapping, a number or a flag.
func setPair(keys document.Keys, pair string) error {
	path, text, isPair := strings.Cut(pair, "=")
	if !isPair {
		return fmt.Errorf("expected key=value, found %.80q", pair)
	}
	value, err := config.Plain([]byte(text))
	switch _, isText := value.(string); {
	case text == "":
		value = nil
	case strings.ContainsAny(text[:1], "[{"):
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	case err != nil || isText || document.Text(value) != text:
		value = text
	}
	names := strings.Split(path, ".")
	for _, name := range names[:len(names)-1] {
		inner, _ := keys[name].(document.Keys)
		if inner == nil {
			inner = document.Keys{}
		}
		keys[name], keys = inner, inner
	}
	keys[names[len(names)-1]] = value
	return nil
}

type channelCreateCmd struct {
	channelName
	keyFlags
	DryRun bool `help:"Only check it."`
}

func (c *channelCreateCmd) Run(ctx context.Context, of *channelCmd) error {
	keys, err := c.keys()
	if err != nil {
		return err
	}
	return of.call(ctx, http.MethodPut, c.Name, "", keys, changeFlags{DryRun: c.DryRun})
}

type channelSetCmd struct {
	channelName
	keyFlags
	changeFlags
}

func (c *channelSetCmd) Run(ctx context.Context, of *channelCmd) error {
	keys, err := c.keys()
	if err != nil {
		return err
	}
	return of.call(ctx, http.MethodPatch, c.Name, "", keys, c.changeFlags)
}

type channelUseCmd struct {
	channelName
	Input string `arg:"" enum:"primary,backup,auto" help:"primary, backup or auto."`
	changeFlags
}

func (c *channelUseCmd) Run(ctx context.Context, of *channelCmd) error {
	var use any = c.Input
	if c.Input == "auto" {
		use = nil // which takes the key out
	}
	return of.call(ctx, http.MethodPatch, c.Name, "", document.Keys{"feed": document.Keys{"use": use}}, c.changeFlags)
}

type channelEndCmd struct {
	channelName
	changeFlags
}

func (c *channelEndCmd) Run(ctx context.Context, of *channelCmd) error {
	return of.call(ctx, http.MethodPost, c.Name, "/end", nil, c.changeFlags)
}

type channelDeleteCmd struct {
	channelName
	changeFlags
}

func (c *channelDeleteCmd) Run(ctx context.Context, of *channelCmd) error {
	return of.call(ctx, http.MethodDelete, c.Name, "", nil, c.changeFlags)
}
