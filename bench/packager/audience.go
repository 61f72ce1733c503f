package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
)

var (
	client   = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1 << 16}}
	sequence = regexp.MustCompile(`#EXT-X-MEDIA-SEQUENCE:(\d+)`)
	segments = regexp.MustCompile(`(?m)^\d+\.m4s$`)
)

// cacheDelay stands for a cache's round trip, between its playlist and its request for the segment.
const cacheDelay = 20 * time.Millisecond

// audience is one viewer for each track, as a cache in front of a packager would be.
type audience struct {
	viewers errgroup.Group

	mu    sync.Mutex
	reads []float64 // milliseconds
}

func watch(ctx context.Context, origin string, channels []local.DescribedChannel) *audience {
	a := new(audience)
	for _, ch := range channels {
		for _, track := range ch.Tracks {
			a.viewers.Go(func() error {
				if err := a.play(ctx, fmt.Sprintf("%s/live/%s/%s/", origin, ch.Name, track.Name)); ctx.Err() == nil {
					return err
				}
				return nil
			})
		}
	}
	return a
}

func (a *audience) play(ctx context.Context, folder string) error {
	var playlist, segment bytes.Buffer
	if err := await(ctx, func() error { return get(ctx, folder+"media.m3u8", &playlist) }); err != nil {
		return err
	}
	for {
		first, _ := strconv.Atoi(string(sequence.FindSubmatch(playlist.Bytes())[1]))
		next := first + len(segments.FindAll(playlist.Bytes(), -1))
		playlist.Reset()
		if err := get(ctx, fmt.Sprint(folder, "media.m3u8?_HLS_msn=", next), &playlist); err != nil {
			return err
		}
		names := segments.FindAll(playlist.Bytes(), -1)
		time.Sleep(cacheDelay)
		began := time.Now()
		segment.Reset()
		url := folder + string(names[len(names)-1])
		header, err := download(ctx, url, &segment)
		took := time.Since(began)
		if err != nil {
			return err
		} else if header.Get("ETag") != strconv.Quote(outcome.ChecksumOf(segment.Bytes()).String()) {
			return fmt.Errorf("%s does not have the checksum that was decided", url)
		}
		a.mu.Lock()
		a.reads = append(a.reads, took.Seconds()*1000)
		a.mu.Unlock()
	}
}

// firstReads waits for the viewers to leave.
func (a *audience) firstReads() (median, p99 float64, err error) {
	if err := a.viewers.Wait(); err != nil || len(a.reads) == 0 {
		return 0, 0, err
	}
	slices.Sort(a.reads)
	return a.reads[len(a.reads)/2], a.reads[len(a.reads)*99/100], nil
}

func get(ctx context.Context, url string, into io.Writer) error {
	_, err := download(ctx, url, into)
	return err
}

func download(ctx context.Context, url string, into io.Writer) (http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", url, response.Status)
	}
	_, err = io.Copy(into, response.Body)
	return response.Header, err
}
