// Package inputs tests what becomes of faults in contribution feeds, with real ffmpeg at three sites. Its rig is
// a cluster whose channels each have a Sender. What they publish is decoded, down to each picture's number.
package inputs

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/test/rig"
)

const backupDelay = 130 * time.Millisecond

// Channel describes one of a Broadcast.
type Channel struct {
	Name          string
	Primary       Programme
	Backup        *Programme            // its timestamps are unrelated, and it comes a little later
	Offset        bool                  // the plan gives the one that fits the primary
	Others        []Programme           // that the test will send, so that they are encoded beforehand
	Unfed         bool                  // its primary starts stopped
	Edit          func(*config.Channel) // may be nil
	MaxSourceSkew time.Duration         // unless 0, the whole cluster's
}

// Broadcast is a running cluster whose channels have feeds. Its methods count slots from the first that began after Start.
type Broadcast struct {
	*rig.Cluster
	Feeds map[string]*Feed

	first    timeline.Slot
	changing sync.Mutex
}

// Feed is a running Channel.
type Feed struct {
	*Broadcast
	Channel         *config.Channel
	Primary, Backup *Sender
}

// Start returns once every channel that is fed is on air.
func Start(t *testing.T, channels ...Channel) *Broadcast {
	t.Helper()
	return StartWith(t, func(*config.Cluster) {}, channels...)
}

// StartWith is Start for a cluster whose nodes are edited first.
func StartWith(t *testing.T, edit func(*config.Cluster), channels ...Channel) *Broadcast {
	t.Helper()
	rig.Must(t, encodeAll(channels))
	b, port := &Broadcast{Feeds: map[string]*Feed{}}, rig.Ports(t)+1
	b.Cluster = rig.New(t, rig.Options{Channels: len(channels), Edit: func(c *config.Cluster) {
		c.Source = nil
		edit(c)
		for i := range c.Regions {
			c.Regions[i].URL = "" // as under up, manifests list no other region; at a gap hls.js would race through them all
		}
		for i, described := range channels {
			c.MaxSourceSkew = cmp.Or(described.MaxSourceSkew, c.MaxSourceSkew)
			b.Feeds[described.Name] = b.newFeed(t, described, c.Channels[i], port+2*outcome.Sites*i)
		}
	}})
	rig.Must(t, b.Processes.Start())
	b.AwaitLive()
	for _, described := range channels {
		f := b.Feeds[described.Name]
		f.Channel = b.Config.Channel(described.Name).Joined()
		if !described.Unfed {
			rig.Eventually(t, 30*time.Second, f.isOnAir(t))
		}
	}
	b.CountFromNow()
	return b
}

// CountFromNow makes the next slot the one that is counted as 0.
func (b *Broadcast) CountFromNow() { b.first = b.Config.Channels[0].Joined().SlotAt(time.Now()) + 1 }

func encodeAll(channels []Channel) error {
	var group errgroup.Group
	for _, ch := range channels {
		for _, p := range append([]Programme{ch.Primary, *cmp.Or(ch.Backup, &ch.Primary)}, ch.Others...) {
			group.Go(func() error {
				_, err := p.encoded()
				return err
			})
		}
	}
	return group.Wait()
}

// newFeed makes a generated channel the one described, and starts to send to it.
func (b *Broadcast) newFeed(t *testing.T, described Channel, ch *config.Channel, port int) *Feed {
	const (
		zeroPTS = timeline.PTSWrap - 25*timeline.PTSRate // so that the timestamps wrap on air
		lead    = 10 * time.Second
	)
	grid, err := timeline.NewGrid(ch.Segment, timeline.NewRatio(Rate, 1), timeline.Ratio{}, 0)
	rig.Must(t, err)
	ch.Name, ch.External, ch.Offset = described.Name, true, timeline.Ratio{}
	ch.Tracks = []config.Track{
		{Name: "video", Kind: config.Video, Grid: grid, Width: 192, Height: 108, Bitrate: 200_000},
		{Name: "audio", Kind: config.Audio, Grid: ch.Tracks[ch.Track("audio")].Grid, Bitrate: 96_000},
	}
	zero := ch.Start(ch.First).Add(-lead)
	f := &Feed{Broadcast: b, Primary: newSender(t, described.Primary, zero, zeroPTS, port)}
	offset := (timeline.PTSOf(zero.Sub(ch.Epoch)) - zeroPTS) & (timeline.PTSWrap - 1)
	ch.Feed = &config.Feed{Inputs: f.Primary.Inputs(), Offsets: []config.FeedOffset{{Ticks: offset}}, FindOffset: !described.Offset}
	if described.Backup != nil {
		f.Backup = newSender(t, *described.Backup, zero.Add(backupDelay), 1_234_567_891, port+outcome.Sites)
		ch.Feed.Backups = f.Backup.Inputs()
		f.Backup.play()
	}
	if described.Unfed {
		f.Primary.Stop()
	}
	f.Primary.play()
	if described.Edit != nil {
		described.Edit(ch)
	}
	return f
}

// ChangeFeed edits the channel's feed in the plan.
func (f *Feed) ChangeFeed(edit func(*config.Feed)) {
	f.changing.Lock()
	defer f.changing.Unlock()
	f.Change(func(c *config.Cluster) { edit(c.Channel(f.Channel.Name).Feed) })
}

// ExpectStatus waits for `lockstep status` to say something of the channel.
func (f *Feed) ExpectStatus(t testing.TB, words string) {
	t.Helper()
	rig.Eventually(t, 15*time.Second, func() error {
		report := f.status(t)
		if !strings.Contains(report, words) {
			return fmt.Errorf("status does not say %q:\n%s", words, report)
		}
		return nil
	})
}

func (f *Feed) status(t testing.TB) string {
	report, _ := rig.Lockstep(t, "status", "--dir", f.Dir, "--channel", f.Channel.Name) // trouble gives it an exit code
	return report
}

func (f *Feed) explainFailure(t testing.TB) {
	if t.Failed() {
		t.Log(f.status(t))
	}
}

// Slot returns a slot's number on the channels' timeline.
func (b *Broadcast) Slot(slot int) timeline.Slot { return b.first + timeline.Slot(slot) }

// Now returns the present slot.
func (b *Broadcast) Now() int { return int(time.Now().UnixNano()/int64(PerSlot*frame) - b.first) }

// At returns the time that lies so far into a slot.
func (b *Broadcast) At(slot int, into time.Duration) time.Time {
	return time.Unix(0, 0).Add(time.Duration(b.Slot(slot))*PerSlot*frame + into)
}

// SleepUntil returns at that time.
func (b *Broadcast) SleepUntil(slot int, into time.Duration) {
	time.Sleep(time.Until(b.At(slot, into)))
}

// isOnAir returns a check that every track's newest slot has media.
func (f *Feed) isOnAir(t testing.TB) func() error {
	return func() error {
		for _, track := range f.Channel.Tracks {
			playlist := get(t, http.DefaultClient, f.trackURL(track)+"media.m3u8")
			entries := bytes.Split(playlist, []byte(".m4s"))
			if len(entries) < 2 || bytes.Contains(entries[len(entries)-2], []byte("#EXT-X-GAP")) {
				return fmt.Errorf("%s is not on air:\n%s", f.Channel.Name, playlist)
			}
		}
		return nil
	}
}

func (f *Feed) trackURL(track config.Track) string {
	return fmt.Sprintf("%s/live/%s/%s/", f.Viewers(0), f.Channel.Name, track.Name)
}

// get waits for a URL to answer 200.
func get(t testing.TB, client *http.Client, url string) (body []byte) {
	t.Helper()
	rig.Eventually(t, 20*time.Second, func() (err error) {
		var status int
		status, body, err = rig.Get(t, client, url)
		if err == nil && status != http.StatusOK {
			err = fmt.Errorf("%s: status %d: %s", url, status, body)
		}
		return err
	})
	return body
}
