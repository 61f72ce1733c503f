//go:build system

package cluster

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/test/rig"
)

// startWithMembersApart runs a cluster whose control log is at stores that carry no channel.
func startWithMembersApart(t *testing.T, edit func(*config.Cluster)) operator {
	port := rig.Ports(t)
	return operate(t, rig.Start(t, rig.Options{Channels: 1, Edit: func(c *config.Cluster) {
		for i := range c.Sites {
			site := &c.Sites[i]
			name := site.Name + "-member"
			site.Stores = append(site.Stores, config.Store{
				Name: name, Site: site.Stores[0].Site, Group: "control", Member: true,
				Address: fmt.Sprint("127.0.0.1:", port+i), Data: filepath.Join(filepath.Dir(site.Stores[0].Data), name),
			})
		}
		edit(c)
	}}))
}

// call sends a request to the first site's member.
func (o operator) call(method, path, body string) error {
	member := o.Config.Sites[0].Member()
	request, err := http.NewRequestWithContext(o.t.Context(), method, "https://"+member.Address+path, strings.NewReader(body))
	rig.Must(o.t, err)
	response, err := o.creds.Client(member.Name).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("%s: %s", response.Status, answer)
	}
	return err
}

func stamp(t time.Time) string { return `"` + t.UTC().Format(time.RFC3339) + `"` }

// The second channel has no encoder, and shows its slate.
func TestACueThatIsFiredThroughTheAPIIsListedOnAnyChannel(t *testing.T) {
	t.Parallel()
	c := operate(t, rig.Start(t, rig.Options{Channels: 1}))
	names := []string{c.Config.Channels[0].Name, "outside"}
	c.Run("channel", "create", names[1], "ladder=ladder-1", "external=true", "slate=true")
	start := soon()
	for _, name := range names {
		rig.Must(t, c.call(http.MethodPost, "/v1/channels/"+name+"/cues", `{"start": `+stamp(start)+`, "duration": "30s"}`))
	}
	time.Sleep(time.Until(start))
	for _, name := range names {
		for region := range c.Config.Regions {
			rig.Eventually(t, 20*time.Second, func() error {
				text, err := fetch(t, http.DefaultClient, c.Viewers(region)+"/live/"+name+"/audio/media.m3u8")
				if err == nil && !bytes.Contains(text, []byte("SCTE35-OUT")) {
					return fmt.Errorf("%s has no break:\n%s", name, text)
				}
				return err
			})
		}
	}
}

func TestWithEveryMemberDeadAStoreThatLostItsDiskVotesAgain(t *testing.T) {
	t.Parallel()
	c := startWithMembersApart(t, func(*config.Cluster) {})
	for _, site := range c.Config.Sites {
		c.Processes.Named(site.Member().Name).Kill()
	}
	ch, emptied := c.Config.Channels[0], c.Config.Sites[0].Stores[0]
	c.Processes.Named(emptied.Name).Kill()
	rig.Must(t, os.RemoveAll(emptied.Data))
	rig.Must(t, c.Processes.Named(emptied.Name).Start())
	rig.Eventually(t, 30*time.Second, func() error {
		var status store.Status
		text, err := c.get(emptied.Name, "/status")
		if err == nil && (json.Unmarshal(text, &status) != nil || len(status.Channels) == 0 || !status.Channels[0].Voting) {
			return fmt.Errorf("it does not vote: %s", text)
		}
		return err
	})
	time.Sleep(2 * ch.Duration()) // it abstains from the slots that were under way
	c.Processes.Named(c.Config.Sites[1].Stores[0].Name).Kill()
	from := ch.SlotFrom(time.Now())
	for slot, entry := range listed(t, c.Viewers(0), ch, "audio", from, from+3) {
		if entry.gap {
			t.Errorf("slot %d is a gap", slot)
		}
	}
}

func TestATakedownIsRefusedInTheLiveWindowOfAPausedChannel(t *testing.T) {
	t.Parallel()
	c := startWithMembersApart(t, shortMemory)
	ch := c.Config.Channels[0]
	last := ch.SlotFrom(time.Now())
	listed(t, c.Viewers(0), ch, "audio", last, last+1)
	for _, site := range c.Config.Sites[1:] {
		c.Processes.Named(site.Stores[0].Name).Kill()
	}
	time.Sleep(time.Until(ch.Start(last + c.Config.Window + 5)))
	takeDown := func() error {
		return c.call(http.MethodPost, "/v1/channels/"+ch.Name+"/takedowns", `{"start": `+stamp(ch.Start(last))+`, "end": `+stamp(ch.Start(last+1))+`}`)
	}
	if err := takeDown(); err == nil || !strings.Contains(err.Error(), "has been published up to") {
		t.Fatalf("during the pause, the answer is %v", err)
	}
	rig.Must(t, c.Processes.Named(c.Config.Sites[1].Stores[0].Name).Start())
	rig.Eventually(t, 20*time.Second, takeDown)
}
