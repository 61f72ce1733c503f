//go:build system

package archive_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/archive/clipapi"
	"lockstep/internal/archive/object"
	"lockstep/internal/encoder/synthetic/picture"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

// proxies stand between the encoders and their stores. While they are cut, they close every connection.
type proxies struct {
	mu      sync.Mutex
	session context.Context //nolint:containedctx // it ends the connections of one time between cuts
	cut     context.CancelFunc
}

func (p *proxies) open(t *testing.T) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.session, p.cut = context.WithCancel(t.Context())
}

func (p *proxies) listen(t *testing.T, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			go p.carry(conn, target)
		}
	}()
	return listener.Addr().String()
}

func (p *proxies) carry(encoder net.Conn, target string) {
	defer encoder.Close()
	p.mu.Lock()
	ctx, end := context.WithCancel(p.session)
	p.mu.Unlock()
	defer end()
	store, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		return
	}
	defer store.Close()
	for _, way := range [][2]net.Conn{{encoder, store}, {store, encoder}} {
		go func() {
			_, _ = io.Copy(way[0], way[1])
			end()
		}()
	}
	<-ctx.Done()
}

// behindProxies gives the encoders a cluster file whose stores are at proxies.
func behindProxies(t *testing.T, c *rig.Cluster) *proxies {
	p, theirs, file := new(proxies), *c.Config, filepath.Join(c.Dir, "encoders.yaml")
	p.open(t)
	for i := range theirs.Sites {
		store := theirs.Sites[i].Stores[0]
		store.Address = p.listen(t, store.Address)
		store.Listen = store.Address
		theirs.Sites[i].Stores = []config.Store{store}
	}
	_, err := local.Save(file, &theirs)
	rig.Must(t, err)
	for _, encoder := range c.Processes.Of("encoder") {
		encoder.Argv[slices.Index(encoder.Argv, c.File)] = file
	}
	return p
}

// sendTrailing is an outside encoder at the first site. Its sound is on time, and its pictures trail by seven segments from their start.
func sendTrailing(ctx context.Context, c *rig.Cluster, ch *config.Channel, slots timeline.Slot) error {
	site := c.Config.Sites[0]
	client := c.Credentials(site.Encoders[0].Name).Client(site.Stores[0].Name)
	var tracks errgroup.Group
	for track, behind := range map[int]timeline.Slot{0: 7, len(ch.Tracks) - 1: 0} {
		tracks.Go(func() error {
			for n := ch.First; n < ch.First+slots; n++ {
				time.Sleep(time.Until(ch.Start(n + 1 + behind)))
				url := fmt.Sprintf("https://%s/ingest/%s/%s/%d.m4s", site.Stores[0].Address, ch.Name, ch.Tracks[track].Name, n)
				req, _ := http.NewRequestWithContext(ctx, http.MethodPut, url, bytes.NewReader(append(picture.Init(ch, track), picture.Segment(ch, track, n, 1, 0)...)))
				resp, err := client.Do(req)
				if err != nil {
					return err
				}
				if resp.Body.Close(); resp.StatusCode != http.StatusOK {
					return fmt.Errorf("%s: %s", url, resp.Status)
				}
			}
			return nil
		})
	}
	return tracks.Wait()
}

// The first channel is plain and the second has parts. Their encoders differ, and are all cut off for 30 s by closed connections.
// The third has an outside encoder whose pictures come too late from the start.
func TestGapsThatTimeWonAreWholeInClips(t *testing.T) {
	t.Parallel()
	c := rig.New(t, rig.Options{Channels: 3, Differ: true, Edit: func(c *config.Cluster) {
		inParts, err := c.Channels[1].InParts(timeline.NewRatio(1, 1))
		rig.Must(t, err)
		c.Channels[1], c.ArchiveSpan = inParts, 2
		c.Channels[2].External = true
		c.Channels[2].First += 5
	}})
	plain, inParts, outside := c.Config.Channels[0], c.Config.Channels[1], c.Config.Channels[2]
	encoders := behindProxies(t, c)
	rig.Must(t, c.Processes.Start())
	var trailing errgroup.Group
	trailing.Go(func() error { return sendTrailing(t.Context(), c, outside, 6) })
	first := awaitMedia(t, c, plain)

	time.Sleep(time.Until(plain.Start(first + 2).Add(1300 * time.Millisecond))) // in a segment's second part
	encoders.cut()
	time.Sleep(30 * time.Second)
	encoders.open(t)
	end := plain.SlotAt(time.Now()) + 1
	rig.Must(t, trailing.Wait())

	expectWholeClip(t, c, plain, plain.Start(first+1), plain.Start(end), 20*time.Second)
	expectWholeClip(t, c, inParts, plain.Start(first+1), plain.Start(end), 20*time.Second)
	expectWholeClip(t, c, outside, outside.Start(outside.First), outside.Start(outside.First+6), 4*time.Second)

	rig.Eventually(t, 20*time.Second, func() error { return storesHoldNoLateCopy(t, c) })
	lost := first + 8
	url := fmt.Sprintf("%s/live/%s/%s/%d.m4s", c.Viewers(1), plain.Name, plain.Tracks[0].Name, plain.Tracks[0].Grid.Name(lost))
	if status, _, err := rig.Get(t, http.DefaultClient, url); err != nil || status != http.StatusGone {
		t.Errorf("a viewer who asks for the gap gets %d: %v", status, err)
	}
	// Each region has the same objects, and they play by themselves.
	var objects [][]byte
	for _, region := range c.Config.Regions {
		var path string
		var b []byte
		rig.Eventually(t, 20*time.Second, func() (err error) {
			paths, _ := filepath.Glob(filepath.Join(region.Archive.Dir, object.LateCopies.From(plain, lost)+"_"+plain.Tracks[0].Name+".*"))
			if len(paths) != len(c.Config.Sites) {
				return fmt.Errorf("%s has %v, and not each site's copy", region.Name, paths)
			}
			path = paths[0]
			b, err = os.ReadFile(path)
			return err
		})
		objects = append(objects, b)
		if frames := len(decode(t, path, "v")); int64(frames) != plain.Tracks[0].Grid.Frames(lost) || !bytes.Equal(b, objects[0]) {
			t.Errorf("%s has %d frames, or other bytes than the first region's", path, frames)
		}
	}
	if output := c.Run("archive", "verify", "--region", c.Config.Regions[0].Name); !strings.Contains(output, "late copies") {
		t.Errorf("verify says: %s", output)
	}
}

func TestEncodersWhoseConnectionsAreClosedLeaveNoGapIfTheChannelWaits(t *testing.T) {
	t.Parallel()
	c := rig.New(t, rig.Options{Channels: 1, Differ: true, Edit: func(c *config.Cluster) { c.Channels[0].WaitForEncoder = time.Minute }})
	ch, encoders := c.Config.Channels[0], behindProxies(t, c)
	rig.Must(t, c.Processes.Start())
	awaitMedia(t, c, ch)

	encoders.cut()
	start := ch.Start(ch.SlotAt(time.Now()))
	time.Sleep(10 * time.Second)
	encoders.open(t)

	url := fmt.Sprintf("%s/live/%s/%s/media.m3u8?start=%d&end=%d", c.Viewers(0), ch.Name, ch.Tracks[0].Name, start.Unix(), start.Unix()+10)
	var text []byte
	rig.Eventually(t, time.Minute, func() (err error) {
		if _, text, err = rig.Get(t, http.DefaultClient, url); err == nil && !bytes.Contains(text, []byte("#EXT-X-ENDLIST")) {
			err = fmt.Errorf("the cut is not listed: %s", text)
		}
		return err
	})
	if bytes.Contains(text, []byte("#EXT-X-GAP")) {
		t.Errorf("the cut left gaps:\n%s", text)
	}
}

// awaitMedia returns a slot from which the encoders have been running.
func awaitMedia(t *testing.T, c *rig.Cluster, ch *config.Channel) (n timeline.Slot) {
	rig.Eventually(t, time.Minute, func() error {
		n = ch.SlotAt(time.Now()) - 1
		url := fmt.Sprintf("%s/live/%s/%s/%d.m4s", c.Viewers(0), ch.Name, ch.Tracks[0].Name, ch.Tracks[0].Grid.Name(n))
		status, _, err := rig.Get(t, http.DefaultClient, url)
		if err == nil && status != http.StatusOK {
			err = fmt.Errorf("%s answers %d", url, status)
		}
		return err
	})
	return n
}

// expectWholeClip checks that viewers have a gap of at least that length in a range, and that the operator's clip has every frame.
func expectWholeClip(t *testing.T, c *rig.Cluster, ch *config.Channel, start, end time.Time, gap time.Duration) {
	t.Helper()
	file := filepath.Join(t.TempDir(), "clip.mp4")
	args := []string{"clip", "--origin", c.Viewers(0), "--channel", ch.Name, "-o", file, "--force", "--start", start.UTC().Format(time.RFC3339Nano), "--end", end.UTC().Format(time.RFC3339Nano)}
	var output string
	export := func() (written []byte) {
		rig.Eventually(t, 30*time.Second, func() (err error) {
			output, err = rig.Lockstep(t, append(args, "--config", c.File)...)
			if err != nil || !strings.Contains(output, "no gaps") {
				return fmt.Errorf("%s: %w\n%s", ch.Name, err, output)
			}
			written, err = os.ReadFile(file)
			return err
		})
		return written
	}
	// A clip changes when a better site's late copy arrives, so the API's is taken between two of the command's that are alike.
	var before, served []byte
	written := export()
	for !bytes.Equal(before, written) {
		before, served = written, c.Clip(clipapi.Query{Channel: ch.Name, Start: start, End: end})
		written = export()
	}
	t.Log(output)
	if !bytes.Equal(served, written) {
		t.Errorf("%s: the API's file is not the command's", ch.Name)
	}
	for stream, track := range map[string]int{"v": 0, "a": len(ch.Tracks) - 1} {
		g := ch.Tracks[track].Grid
		if got, want := len(decode(t, file, stream)), g.FirstFrame(ch.SlotAt(end))-g.FirstFrame(ch.SlotAt(start)); int64(got) != want {
			t.Errorf("%s: the clip has %d frames of %s; want %d", ch.Name, got, ch.Tracks[track].Name, want)
		}
	}
	_, said, _ := strings.Cut(output, "late copy in "+ch.Tracks[0].Name+": ")
	length, _, _ := strings.Cut(said, " ")
	if late, err := time.ParseDuration(length); err != nil || late < gap {
		t.Errorf("%s: clip should name a late copy of %v or more", ch.Name, gap)
	}
	playlist := fmt.Sprintf("%s/live/%s/%s/media.m3u8?start=%d&end=%d", c.Viewers(0), ch.Name, ch.Tracks[0].Name, start.Unix(), end.Unix())
	_, text, err := rig.Get(t, http.DefaultClient, playlist)
	if gaps := bytes.Count(text, []byte("#EXT-X-GAP")); err != nil || time.Duration(gaps)*ch.SegmentDuration() < gap {
		t.Errorf("%s: viewers have %d gaps: %v\n%s", ch.Name, gaps, err, text)
	}
}

func lateCounts(t *testing.T, c *rig.Cluster, store config.Store) (map[string]int64, error) {
	var status struct {
		Disk struct{ Late map[string]int64 }
	}
	err := mtls.Call(t.Context(), c.Credentials(pki.OperatorName).Client(store.Name), http.MethodGet, "https://"+store.Address+"/status", nil, &status)
	return status.Disk.Late, err
}

func storesHoldNoLateCopy(t *testing.T, c *rig.Cluster) error {
	for _, store := range c.Config.Stores() {
		if late, err := lateCounts(t, c, store); err != nil || len(late) > 0 {
			return fmt.Errorf("%s has %v: %w", store.Name, late, err)
		}
	}
	return nil
}
