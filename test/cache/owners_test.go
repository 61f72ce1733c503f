//go:build system

package cache

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/operator/local"
	"lockstep/internal/operator/routing"
	"lockstep/internal/plan/config"
	"lockstep/test/nginx"
	"lockstep/test/rig"
)

func TestNginxFindsTheOwnersBeforeAndAfterADeadOneHandsOver(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Channels: 2, Size: local.Size{Groups: 2, Packagers: 4}, Edit: func(c *config.Cluster) {
		c.Regions, c.Channels[0].Name, c.Channels[1].Name = c.Regions[:1], "default", strings.Repeat("long", 15)
	}})
	s, packagers := &stage{T: t, cluster: c, client: http.DefaultClient}, c.Config.Packagers()
	routes := func() (now routing.Routes) {
		rig.Must(t, json.Unmarshal([]byte(c.Run("where", "--region", "north")), &now))
		return now
	}
	start := func() cache {
		file := filepath.Join(t.TempDir(), "lockstep-owners.conf")
		rig.Must(t, os.WriteFile(file, []byte(c.Run("where", "--region", "north", "--nginx")), 0o600))
		return s.start(func(listen string) string {
			text, err := nginx.Shipped(rig.Root(t), listen, packagers[1].Viewers, packagers[3].Viewers)
			rig.Must(t, err)
			return strings.NewReplacer("include lockstep-owners*.conf", "include "+file, "access_log off;", "add_header Asked $upstream_addr;").Replace(text)
		})
	}
	expectAnswers := func(front cache, from routing.Routes) {
		t.Helper()
		for channel, owners := range from {
			for _, path := range []string{"/audio/media.m3u8", "/360p/media.m3u8"} {
				response, err := http.Get(front.url + "/live/" + channel + path)
				rig.Must(t, err)
				response.Body.Close()
				asked := strings.Fields("cache " + response.Header.Get("Asked"))
				if response.StatusCode != http.StatusOK || !slices.Contains(owners, asked[len(asked)-1]) {
					t.Errorf("%s%s: %s from %v; want one of %v", channel, path, response.Status, asked, owners)
				}
			}
		}
	}
	before, outdated := routes(), start()
	expectAnswers(start(), before)

	for _, owner := range c.Config.Owners("north", c.Config.Channels[0]) {
		local.Processes{c.Processes.Named(owner)}.Kill()
	}
	expectAnswers(outdated, routing.Routes{"default": {packagers[1].Viewers}})
	rig.Eventually(t, 40*time.Second, func() error {
		owners := routes()["default"]
		if slices.Contains(before["default"], owners[0]) || slices.Contains(before["default"], owners[1]) {
			return fmt.Errorf("the owners are %v", owners)
		}
		return nil
	})
	expectAnswers(start(), routes())
	if history := c.Run("history", "--channel", "default"); strings.Count(history, "has been silent") != 2 {
		t.Errorf("the history is:\n%s", history)
	}
}
