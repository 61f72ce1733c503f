package rig

import (
	"bytes"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/verify/drill"
)

// Begin starts a new cluster's nodes, and returns once every region lists a segment of every channel.
//
// On a slow machine the channels' first slots pass before any encoder runs, and are rightly gaps. Begin then
// waits until those have left the live window, so that every gap which a test sees there is of its own time.
func (c *Cluster) Begin() {
	c.t.Helper()
	c.open()
	c.outlastOpeningGaps()
}

func (c *Cluster) open() {
	c.t.Helper()
	Must(c.t, c.Processes.Start())
	c.AwaitLive()
}

// wasFedLate reports whether a new channel started before the source and the encoders ran. It does not look at what was published.
func (c *Cluster) wasFedLate() bool {
	c.t.Helper()
	fed, err := drill.FedFrom(filepath.Join(c.Dir, "logs"))
	Must(c.t, err)
	return slices.ContainsFunc(c.Config.Channels, func(ch *config.Channel) bool {
		return ch.Start(ch.First).After(c.made) && ch.Start(ch.First).Before(fed)
	})
}

func (c *Cluster) outlastOpeningGaps() {
	c.t.Helper()
	live := time.Now()
	for _, ch := range c.Config.Channels {
		isNew := ch.Start(ch.First).After(c.made) && ch.Start(ch.First).Before(live)
		if isNew && slices.ContainsFunc(ch.Tracks, func(track config.Track) bool { return c.listsGap(ch, track) }) {
			c.t.Logf("%s began before its encoders ran", ch.Name)
			time.Sleep(time.Until(ch.Start(ch.SlotAt(live) + c.Config.Window + 2)))
		}
	}
}

func (c *Cluster) listsGap(ch *config.Channel, track config.Track) bool {
	_, text, err := Get(c.t, http.DefaultClient, fmt.Sprintf("%s/live/%s/%s/media.m3u8", c.Viewers(0), ch.Name, track.Name))
	return err == nil && bytes.Contains(text, []byte("#EXT-X-GAP"))
}
