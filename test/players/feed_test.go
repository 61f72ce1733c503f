//go:build system

package players

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

// The file is short, so the players also cross the place where it loops.
func TestAFilePlaysThroughASiteLoss(t *testing.T) {
	t.Parallel()
	dir, file := t.TempDir(), filepath.Join(t.TempDir(), "a film.mp4")
	rig.Must(t, exec.Command("ffmpeg", "-f", "lavfi", "-i", "smptebars=size=320x180:rate=30000/1001", "-f", "lavfi", "-i", "sine", "-t", "5", file).Run())
	_, described := rig.Up(t, rig.Binary(t), dir, "--channels", "0", "--port", strconv.Itoa(rig.Ports(t)), "--feed", file, "--spread-epochs")
	cluster, err := config.Load(local.FileIn(dir))
	rig.Must(t, err)
	h := &house{Cluster: &rig.Cluster{Cluster: &local.Cluster{Config: cluster}}, t: t, channel: cluster.Channel("feed")}
	h.awaitSlots(settled)
	h.seat(h.Viewers(0), audience.HLSJS, audience.DashJS)

	for _, p := range described.Processes {
		if p.Place == "ashford" {
			rig.Must(t, syscall.Kill(p.Pid, syscall.SIGKILL))
		}
	}
	n := h.now() + 1
	time.Sleep(time.Until(h.channel.Start(n).Add(h.channel.Duration() / 4)))
	_, err = rig.Lockstep(t, "drop", "--dir", dir, "--channel", "feed", "--sites", "brennan-point")
	rig.Must(t, err)
	const behind = 5 // slots, at most, by which a player trails
	after := fmt.Sprintf("record.pictures.at(-1).at > %d", h.channel.Start(n+2+behind).UnixMilli())
	h.each(func(ctx context.Context, v *audience.Viewer) error { return v.Until(ctx, after) })
	h.leave(seamless)
	if slots, err := rig.Lockstep(t, "status", "--dir", dir, "--channel", "feed"); !strings.Contains(slots, "short") {
		t.Errorf("the drop made no short copy (%v):\n%s", err, slots)
	}
}
