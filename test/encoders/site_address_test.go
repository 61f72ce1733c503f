//go:build system

package encoders

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/test/rig"
)

// balance gives each connection to the next of a site's stores that takes it.
func balance(t *testing.T, listener net.Listener, stores []config.Store) {
	context.AfterFunc(t.Context(), func() { listener.Close() })
	pipe := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		to.Close()
		from.Close()
	}
	for turn := 0; ; {
		encoder, err := listener.Accept()
		if err != nil {
			return
		}
		for range stores {
			turn++
			store, err := net.Dial("tcp", stores[turn%len(stores)].Address)
			if err == nil {
				go pipe(store, encoder)
				go pipe(encoder, store)
				break
			}
		}
	}
}

// Only one site is fed, so every segment that is published has come through its address. That has another host than any store's.
func TestFFmpegKeepsOneAddressThroughItsStoresDeath(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	rig.Must(t, err)
	c := rig.New(t, rig.Options{Size: local.Size{Groups: 3}, Edit: func(c *config.Cluster) {
		makeExternal(t, c, timeline.NewRatio(25, 1))
		c.Regions, c.Channels[0].Group = c.Regions[:1], "g2"
		c.Sites[0].Ingest = strings.Replace(listener.Addr().String(), "127.0.0.1", "localhost", 1)
	}})
	rig.Must(t, c.Processes.Start())
	c.AwaitLive()
	site, ch := c.Config.Sites[0], c.Config.Channels[0]
	go balance(t, listener, site.Stores)

	point := "https://" + site.Ingest + "/ingest/" + ch.Name
	if where := c.Run("where"); !strings.Contains(where, point) {
		t.Errorf("where says:\n%s", where)
	}
	var supervisor sync.WaitGroup
	t.Cleanup(supervisor.Wait)
	supervisor.Go(func() {
		timeline.Every(t.Context(), 500*time.Millisecond, func() {
			_ = exec.CommandContext(t.Context(), filepath.Join(rig.Root(t), "deploy", "ffmpeg-ingest.sh"), point, "25",
				pki.TrustFile(c.Config.Credentials), pki.NodeFile(c.Config.Credentials, config.IngestName(site.Name))).Run()
		})
	})
	expectMedia := func() {
		t.Helper()
		var slot timeline.Slot
		from := ch.SlotFrom(time.Now())
		rig.Eventually(t, time.Minute, func() error {
			slot = max(from, ch.SlotAt(time.Now())-1)
			status, _, err := rig.Get(t, http.DefaultClient, fmt.Sprintf("%s/live/%s/360p/%d.m4s", c.Viewers(0), ch.Name, ch.Tracks[0].Grid.Name(slot)))
			if err == nil && status != http.StatusOK {
				err = fmt.Errorf("slot %d has the status %d", slot, status)
			}
			return err
		})
		t.Logf("media came after %d slots", slot-from)
		for _, track := range ch.Tracks {
			decode(t, recording(t, c, 0, ch, track, slot+1, slot+3), "-f", "framecrc")
		}
	}
	expectMedia()
	local.Processes{c.Processes.Named(c.Config.Voters(ch)[0])}.Kill()
	expectMedia()
}
