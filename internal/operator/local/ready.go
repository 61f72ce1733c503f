package local

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const (
	// startsSoon is how far ahead a channel may start and still be waited for.
	startsSoon = time.Minute
	// askedAtOnce is how many channels a packager is asked for at a time. Each answer takes it a
	// round trip to the stores.
	askedAtOnce = 64
	// tellEvery is how often a wait says what it is for.
	tellEvery = 10 * time.Second
)

// AwaitLive returns once every store and packager has started, and every packager lists a new segment of
// each of its owner channels that the source is feeding. It fails if a process ends first, or ctx does.
// If the output "live" has secrets, a filter or a delay, it takes the packagers' word that a new slot is listed.
func (c *Cluster) AwaitLive(ctx context.Context) error {
	// Viewers' certificates are for public names, and these are our own children.
	client := &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, MaxIdleConnsPerHost: askedAtOnce,
	}}
	defer client.CloseIdleConnections()

	creds, err := pki.Load(c.Config.Credentials, pki.OperatorName)
	if err != nil {
		return err
	}

	began := time.Now() // a resumed cluster first lists its earlier life
	c.told.Store(&began)
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range c.Processes.Of("packager") {
		group.Go(func() error {
			if err := c.retry(ctx, func() error { return hasStarted(ctx, creds, p) }); err != nil {
				return err
			}
			// A packager keeps renewing leases for a channel that it was asked for. To ask for thousands
			// would load the cluster more than its viewers do.
			own := c.Config.ShareOf(p.Name).Channels
			if !showsEverything(c.Config) {
				_, err := c.awaitEdges(ctx, creds, p, own, began)
				return err
			}
			first := min(len(own), askedAtOnce)
			if err := c.awaitPlaylists(ctx, client, p, own[:first], began); err != nil {
				return err
			}
			doubtful, err := c.awaitEdges(ctx, creds, p, own[first:], began)
			if err != nil {
				return err
			}
			return c.awaitPlaylists(ctx, client, p, doubtful, began)
		})
	}
	for _, p := range c.Processes.Of("store") {
		group.Go(func() error { return c.retry(ctx, func() error { return hasStarted(ctx, creds, p) }) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return c.Processes.Failure()
}

// showsEverything reports whether anyone may ask /live/ for any track's newest segment.
func showsEverything(c *config.Cluster) bool {
	live, served := c.Output(config.LiveOutput)
	return served && reflect.DeepEqual(live, config.Output{Name: live.Name, Window: live.Window})
}

func (c *Cluster) awaitPlaylists(ctx context.Context, client *http.Client, p *Process, channels []*config.Channel, since time.Time) error {
	asks, ctx := errgroup.WithContext(ctx)
	asks.SetLimit(askedAtOnce)
	for _, ch := range channels {
		url := fmt.Sprintf("%s/live/%s/%s/media.m3u8", p.URL, ch.Name, ch.Tracks[0].Name)
		asks.Go(func() error {
			return c.retry(ctx, func() error { return listsMedia(ctx, client, url, ch, since) })
		})
	}
	return asks.Wait()
}

// awaitEdges waits until a packager's status has a new edge for each channel. It returns those with a
// gap in their window, since the new slot may be that gap.
func (c *Cluster) awaitEdges(ctx context.Context, creds *pki.Credentials, p *Process, channels []*config.Channel, since time.Time) (doubtful []*config.Channel, err error) {
	if len(channels) == 0 {
		return nil, nil
	}
	client := creds.Client(p.Name)
	defer client.CloseIdleConnections()
	err = c.retry(ctx, func() error {
		var status struct{ Channels []edge }
		if err := mtls.Call(ctx, client, http.MethodGet, "https://"+p.Address+"/status", nil, &status); err != nil {
			return err
		}
		edges := map[string]edge{}
		for _, e := range status.Channels {
			edges[e.Name] = e
		}
		doubtful = nil
		missing := 0
		for _, ch := range channels {
			e := edges[ch.Name]
			if fed(ch) && (!e.Listed || e.Edge < ch.SlotAt(since)) {
				missing++
			} else if e.Gaps > 0 {
				doubtful = append(doubtful, ch)
			}
		}
		if missing > 0 {
			return fmt.Errorf("%s lists no new slot of %d channels yet", p.Name, missing)
		}
		return nil
	})
	return doubtful, err
}

// edge is what a packager's status says of a channel.
type edge struct {
	Name   string
	Listed bool
	Edge   timeline.Slot
	Gaps   int
}

// fed reports whether the source is feeding a channel, or soon will be.
func fed(ch *config.Channel) bool {
	now := time.Now()
	return ch.FromSource() && ch.First <= ch.SlotAt(now.Add(startsSoon)) && ch.SlotAt(now) < ch.End
}

func (c *Cluster) retry(ctx context.Context, try func() error) error {
	for {
		asked := time.Now()
		err := try()
		if err == nil {
			return nil
		}
		if failure := c.Processes.Failure(); failure != nil {
			return failure
		}
		c.tell(err)
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w while waiting for the cluster to publish: %w", ctx.Err(), err)
		case <-time.After(100*time.Millisecond + min(time.Since(asked), time.Second)): // a busy node is asked less often
		}
	}
}

// tell passes on why a wait goes on, unless that was done lately.
func (c *Cluster) tell(why error) {
	last, now := c.told.Load(), time.Now()
	if c.Waiting != nil && now.Sub(*last) >= tellEvery && c.told.CompareAndSwap(last, &now) {
		fmt.Fprintf(c.Waiting, "Still waiting: %v.\n", why)
	}
}

// hasStarted asks for the status, since a store listens while it still waits for the plan.
func hasStarted(ctx context.Context, creds *pki.Credentials, p *Process) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	client := creds.Client(p.Name)
	defer client.CloseIdleConnections()
	return mtls.Call(ctx, client, http.MethodGet, "https://"+p.Address+"/status", nil, &struct{}{})
}

func listsMedia(ctx context.Context, client *http.Client, url string, ch *config.Channel, since time.Time) error {
	if !fed(ch) {
		return nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	answer, err := client.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK || newestMedia(answer.Body) < ch.SegmentOf(ch.SlotAt(since)) {
		return fmt.Errorf("%s lists no new segment yet (%s)", url, answer.Status)
	}
	return nil
}

// newestMedia returns the newest slot that a playlist lists with a segment, or -1.
func newestMedia(playlist io.Reader) timeline.Slot {
	newest, slot, gap := timeline.Slot(-1), timeline.Slot(0), false
	for lines := bufio.NewScanner(playlist); lines.Scan(); {
		line := lines.Text()
		if number, ok := strings.CutPrefix(line, "#EXT-X-MEDIA-SEQUENCE:"); ok {
			slot, _ = strconv.ParseInt(number, 10, 64) // our own packager wrote it
		} else if line == "#EXT-X-GAP" {
			gap = true
		} else if line != "" && !strings.HasPrefix(line, "#") {
			if !gap {
				newest = slot
			}
			slot, gap = slot+1, false
		}
	}
	return newest
}
