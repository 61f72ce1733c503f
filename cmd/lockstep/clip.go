package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/google/renameio/v2"

	"lockstep/internal/archive/clip"
	"lockstep/internal/archive/reader"
	"lockstep/internal/base/when"
	"lockstep/internal/control/client"
)

const clipTime = "2006-01-02T15:04:05.000Z07:00"

type clipCmd struct {
	clusterFlags
	Origin  string   `placeholder:"URL" help:"Read what viewers get from this packager or cache (default: the recording, from any packager that answers)."`
	Secret  string   `env:"LOCKSTEP_CDN_SECRET" help:"For --origin: one of the secrets of the output live, if it has any."`
	Channel string   `required:"" help:"The channel."`
	Start   instant  `required:"" placeholder:"TIME" help:"RFC 3339 or POSIX seconds. The clip holds the whole slots that overlap the range."`
	End     instant  `required:"" placeholder:"TIME" help:"RFC 3339 or POSIX seconds. The command waits for an end that is up to 10 minutes ahead."`
	Video   string   `placeholder:"TRACK" help:"The video track (default: the highest bitrate)."`
	Audio   []string `placeholder:"TRACK" help:"The audio tracks (default: all). Players start with the first."`
	Output  string   `short:"o" required:"" type:"path" placeholder:"FILE" help:"The MP4 file to write. It appears only once it is whole."`
	Force   bool     `help:"Replace the file if it exists."`

	Doubted      bool `help:"Fill gaps that have no other late copy from an encoder whose clock seemed slow. Those may show a later time."`
	MixedLayouts bool `help:"Allow sound that changes between layouts such as 5.1 and 7.1. Browsers cannot play that."`
}

// instant is a flag that takes a time in any spelling that start= does.
type instant struct{ at time.Time }

func (i *instant) UnmarshalText(text []byte) (err error) {
	if i.at, err = when.Parse(string(text)); err != nil {
		return fmt.Errorf("%q %w", text, err)
	}
	return nil
}

func (c *clipCmd) Run(ctx context.Context) error {
	archives := c.archives()
	origin, err := c.origin()
	if err != nil {
		return err
	}
	if err := c.checkOutput(); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(c.Output, renameio.WithPermissions(0o666))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // of its temporary name

	request := clip.Request{
		Origin: origin, Secret: c.Secret, Channel: c.Channel, Start: c.Start.at, End: c.End.at, Video: c.Video, Audio: c.Audio,
		Doubted: c.Doubted, MixedLayouts: c.MixedLayouts, Archives: archives, Progress: clipProgress(),
		Waiting: func() { fmt.Fprintln(os.Stderr, "Waiting for the end of the range to be published.") },
	}
	if c.Origin == "" {
		err = c.useRecordings(ctx, &request)
		if err != nil {
			fmt.Fprintf(os.Stderr, "Reading what viewers get, in which a blackout is a gap, since the recording cannot be read: %v\n", err)
		}
	}
	result, err := clip.Export(ctx, request, file)
	if answer, ok := errors.AsType[*clip.OriginError](err); ok && answer.Status == http.StatusNotFound {
		return client.NotFound(err)
	}
	if errors.Is(err, clip.ErrEncrypted) {
		return fmt.Errorf("%w; give --config and an operator's credential, and no --origin", err)
	}
	if errors.Is(err, clip.ErrDoubted) {
		return fmt.Errorf("%w; give --doubted to use them", err)
	}
	if errors.Is(err, clip.ErrOnlyGaps) && archives == nil {
		return fmt.Errorf("%w; give --config to look for late copies", err)
	}
	if err != nil {
		return err
	}
	if err := c.publish(file); err != nil {
		return err
	}
	fmt.Printf("%s: %s from %s to %s, %s\n", c.Output, strings.Join(result.Tracks, " and "),
		result.Start.UTC().Format(clipTime), result.End.UTC().Format(clipTime), humanize.IBytes(uint64(result.Bytes)))
	printGaps(result, archives != nil)
	return nil
}

func (c *clipCmd) checkOutput() error {
	if info, err := os.Stat(c.Output); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not an ordinary file", c.Output)
	} else if err == nil && !c.Force {
		return fmt.Errorf("%s exists; give --force to replace it", c.Output)
	}
	return nil
}

// publish gives the finished clip its name, which another file may have taken meanwhile. A link replaces nothing, but not every
// file system has links.
func (c *clipCmd) publish(file *renameio.PendingFile) error {
	if err := file.Sync(); err != nil {
		return err
	}
	if os.Link(file.Name(), c.Output) == nil {
		return nil
	}
	if err := c.reserveOutput(); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

// reserveOutput takes the name with an empty file, so that of two clips that finish together only one gets it.
func (c *clipCmd) reserveOutput() error {
	if err := c.checkOutput(); err != nil || c.Force {
		return err
	}
	empty, err := os.OpenFile(c.Output, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return empty.Close()
}

// archives returns the way to the channel's late copies, or nil if the command was given --origin without --config.
func (c *clipCmd) archives() func() (clip.Archives, error) {
	if c.Origin != "" && c.Config == "" {
		return nil
	}
	return sync.OnceValues(func() (clip.Archives, error) {
		cluster, creds, err := c.operator(c.Channel)
		if err != nil {
			return clip.Archives{}, err
		}
		ch := cluster.Channel(c.Channel)
		if ch == nil {
			return clip.Archives{}, c.errNoChannel(c.Channel)
		}
		return clip.Archives{Cluster: cluster, Channel: ch, Regions: reader.Others(cluster, "", "", creds)}, nil
	})
}

// useRecordings makes the request read from the first packager that admits the user.
func (c *clipCmd) useRecordings(ctx context.Context, request *clip.Request) error {
	cluster, creds, err := c.offline()
	if err != nil {
		return err
	}
	var first error
	for _, p := range cluster.PackagersFor(cluster.Channel(c.Channel)) {
		err := request.UseRecordings(ctx, p.Address, creds.Client(p.Name))
		if err == nil {
			return nil
		}
		first = cmp.Or(first, err)
	}
	return first
}

func (c *clipCmd) origin() (*url.URL, error) {
	text := c.Origin
	if text == "" {
		cluster, err := c.load()
		if err != nil {
			return nil, fmt.Errorf("%w, or --origin", err)
		}
		text = cluster.Packagers()[0].ViewerURL()
	}
	origin, err := url.Parse(text)
	if err != nil || origin.Scheme != "http" && origin.Scheme != "https" || origin.Host == "" {
		return nil, errors.New("--origin must be a URL such as http://127.0.0.1:8040")
	}
	return origin, nil
}

// clipProgress prints a line about once a second, which suits a terminal and a log alike.
func clipProgress() func(done, slots int, bytes int64) {
	var last time.Time
	return func(done, slots int, bytes int64) {
		if done == slots || time.Since(last) >= time.Second {
			last = time.Now()
			fmt.Fprintf(os.Stderr, "%3d%%  %d of %d slots, %s\n", 100*done/slots, done, slots, humanize.IBytes(uint64(bytes)))
		}
	}
}

func printGaps(result clip.Result, triedLate bool) {
	printStretches("late copy", result.Late, result)
	printStretches("gap", result.Gaps, result)
	switch {
	case len(result.Gaps) == 0:
		fmt.Println("no gaps")
	case !triedLate:
		fmt.Fprintln(os.Stderr, "Give --config to fill gaps from any late copies that the archives have.")
	case errors.Is(result.LateUnknown, clip.ErrDoubted):
		fmt.Fprintf(os.Stderr, "Give --doubted to fill more: %v\n", result.LateUnknown)
	case result.LateUnknown != nil:
		fmt.Fprintf(os.Stderr, "These gaps may have late copies that could not be read: %v\n", result.LateUnknown)
	}
}

func printStretches(what string, stretches []clip.Gap, result clip.Result) {
	for _, s := range stretches {
		where := fmt.Sprintf("at %s in the clip", s.Start.Sub(result.Start).Round(time.Millisecond))
		if s.Start.Before(result.Start) {
			where = "before the clip's first frame"
		} else if !s.Start.Before(result.End) {
			where = "after the clip's last frame"
		}
		fmt.Printf("%s in %s: %s from %s, %s\n", what, s.Track, s.End.Sub(s.Start).Round(time.Millisecond), s.Start.UTC().Format(clipTime), where)
	}
}
