//go:build system

package encoders

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/test/feed"
	"lockstep/test/rig"
)

// broadcast is one feed with a frame counter, and our own encoder at each site.
type broadcast struct {
	*rig.Cluster
	t         *testing.T
	ch        *config.Channel
	feed      *feed.Feed
	addresses []*net.UDPAddr
	first     timeline.Slot // the one in which the feed starts
	encoders  [3]*exec.Cmd
}

func (b *broadcast) run(slots int, story func(*broadcast)) {
	for site := range b.encoders {
		b.t.Cleanup(func() { b.stopEncoder(site) })
		b.sleepUntil(0, time.Duration(site)*730*time.Millisecond)
		b.startEncoder(site, "ffmpeg")
	}
	story(b)
	b.sleepUntil(slots, 0)
	b.check(3, slots)
}

func (b *broadcast) at(slot int, into time.Duration) time.Time {
	return b.ch.Start(b.first + int64(slot)).Add(into)
}

func (b *broadcast) sleepUntil(slot int, into time.Duration) {
	time.Sleep(time.Until(b.at(slot, into)))
}

func (b *broadcast) startEncoder(site int, ffmpeg string) {
	argv := b.Processes.Named(b.Config.Sites[site].Encoders[0].Name).Argv
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "FFMPEG="+ffmpeg), new(bytes.Buffer)
	rig.Must(b.t, cmd.Start())
	b.encoders[site] = cmd
}

func (b *broadcast) stopEncoder(site int) {
	if cmd := b.encoders[site]; cmd != nil {
		_ = cmd.Process.Kill()
		if _ = cmd.Wait(); cmd.ProcessState.Exited() {
			b.t.Errorf("ffmpeg at site %d ended by itself: %s\n%s", site, cmd.ProcessState, cmd.Stderr)
		}
		if b.t.Failed() {
			b.t.Logf("the encoder at site %d said:\n%s", site, cmd.Stderr)
		}
		b.encoders[site] = nil
	}
}

// check decodes what a viewer gets for some slots, each stretch with the init segment that it names.
// The last must be listed within three segments of its end, as is promised.
func (b *broadcast) check(from, to int) {
	var playlists []string
	for _, track := range b.ch.Tracks {
		playlist := awaitRecording(b.t, trackURL(b.Cluster, 0, b.ch, track), b.ch, b.first+int64(from), b.first+int64(to), time.Until(b.at(to+3, 0)))
		playlists = append(playlists, string(playlist))
	}
	for i, track := range b.ch.Tracks {
		base, playlist := trackURL(b.Cluster, 0, b.ch, track), playlists[i]
		if strings.Contains(playlist, "EXT-X-GAP") || strings.Count(playlist, "#EXTINF") != to-from {
			b.t.Fatalf("%s has a gap, or not %d slots:\n%s\n%s", base, to-from, playlist, b.Run("status", "--channel", b.ch.Name))
		}
		check, n := b.feed.CheckPictures, b.first+int64(from)
		if track.Kind == config.Audio {
			check = b.feed.CheckSound
		}
		for _, stretch := range strings.Split(playlist, `#EXT-X-MAP:URI="`)[1:] {
			init, entries, _ := strings.Cut(stretch, `"`)
			file, start := b.get(base+init), n
			for line := range strings.FieldsSeq(entries) {
				if strings.HasSuffix(line, ".m4s") {
					file, n = append(file, b.get(base+line)...), n+1
				}
			}
			if err := check(b.t.Context(), file, track.Grid.FirstFrame(start), track.Grid.FirstFrame(n)); err != nil {
				b.t.Errorf("%s, slots %d to %d: %v", track.Name, start-b.first, n-b.first, err)
			}
		}
	}
}

func (b *broadcast) get(url string) (body []byte) {
	rig.Eventually(b.t, 20*time.Second, func() (err error) {
		body, err = getOK(b.t, url)
		return err
	})
	return body
}

// Each loss ends just before a slot does, so the pictures that a decoder would guess at lie in the next.
func TestALossAtOneSiteOrTwoIsNeverSeen(t *testing.T) {
	t.Parallel()
	throughOwnEncoder(t, timeline.NewRatio(30000, 1001), 18).run(18, func(b *broadcast) {
		for i, sites := range [][]int{{0}, {1}, {2}, {0, 1}, {1, 2}, {0, 2}} {
			b.feed.Lose(b.at(4+2*i, 1500*time.Millisecond), 300*time.Millisecond, sites...)
		}
		b.sleepUntil(15, 1500*time.Millisecond)
		for _, track := range b.ch.Tracks { // only the first site has slots 12 and 13
			awaitRecording(t, trackURL(b.Cluster, 0, b.ch, track), b.ch, b.first+12, b.first+14, time.Until(b.at(14+3, 0)))
		}
		b.stopEncoder(0)
		b.startEncoder(0, "ffmpeg")
	})
}

// Each site is lost in turn, and comes back with the newest ffmpeg. At the end only the first has an encoder.
func TestSitesAreLostInTurnAndReturnWithAnotherFFmpeg(t *testing.T) {
	t.Parallel()
	throughOwnEncoder(t, timeline.NewRatio(50, 1), 21).run(21, func(b *broadcast) {
		for site, place := range b.Config.Sites {
			store := b.Processes.Named(place.Stores[0].Name)
			b.sleepUntil(4+5*site, time.Duration(site+1)*600*time.Millisecond)
			b.stopEncoder(site)
			store.Kill()
			b.sleepUntil(6+5*site, 0)
			rig.Must(b.t, store.Start())
			b.sleepUntil(6+5*site, time.Second)
			b.startEncoder(site, "ffmpeg-newest")
		}
		b.sleepUntil(19, 0)
		b.stopEncoder(1)
		b.stopEncoder(2)
	})
}
