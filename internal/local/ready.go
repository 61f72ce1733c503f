package local

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/config"
	"lockstep/internal/timeline"
)

const (
	// startsSoon is how far ahead a channel may start and still be waited for.
	startsSoon = time.Minute
	// askedAtOnce is how many channels a packager is asked for at a time. Each answer takes it a
	// round trip to the stores.
	askedAtOnce = 64
)

// AwaitLive returns once every store and packager listens, and every packager lists a new segment of
// each channel that the source is feeding. It fails if a process ends first, or ctx does.
func (c *Cluster) AwaitLive(ctx context.Context) error {
	// Viewers' certificates are for public names, and these are our own children.
	client := &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, MaxIdleConnsPerHost: askedAtOnce,
	}}
	defer client.CloseIdleConnections()

	began := time.Now() // a resumed cluster first lists its earlier life
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range c.Processes.Of("packager") {
		group.Go(func() error {
			asks, ctx := errgroup.WithContext(ctx)
			asks.SetLimit(askedAtOnce)
			asks.Go(func() error { return c.retry(ctx, func() error { return listens(p.Address) }) })
			for _, ch := range c.Config.Channels {
				url := fmt.Sprintf("%s/live/%s/%s/media.m3u8", p.URL, ch.Name, ch.Tracks[0].Name)
				asks.Go(func() error {
					return c.retry(ctx, func() error { return listsMedia(ctx, client, url, ch, began) })
				})
			}
			return asks.Wait()
		})
	}
	for _, p := range c.Processes.Of("store") {
		group.Go(func() error { return c.retry(ctx, func() error { return listens(p.Address) }) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return c.Processes.Failure()
}

func (c *Cluster) retry(ctx context.Context, try func() error) error {
	for {
		err := try()
		if err == nil {
			return nil
		}
		if failure := c.Processes.Failure(); failure != nil {
			return failure
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w while waiting for the cluster to publish: %w", ctx.Err(), err)
		case <-time.After(100 * time.Millisecond):
		}
	}
}

func listens(address string) error {
	conn, err := net.DialTimeout("tcp", address, time.Second)
	if err != nil {
		return err
	}
	return conn.Close()
}

func listsMedia(ctx context.Context, client *http.Client, url string, ch *config.Channel, since time.Time) error {
	if now := time.Now(); ch.External || ch.First > ch.SlotAt(now.Add(startsSoon)) || ch.End <= ch.SlotAt(now) {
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
	if answer.StatusCode != http.StatusOK || newestMedia(answer.Body) < ch.SlotAt(since) {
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
