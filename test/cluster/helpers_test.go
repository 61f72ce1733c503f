//go:build system

// Package cluster tests whole clusters of real processes: the main job, `up`, live changes and access.
package cluster

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/judge"
	"lockstep/test/rig"
)

// entry is one slot of a media playlist.
type entry struct {
	uri string
	gap bool
}

func fetch(t *testing.T, client *http.Client, url string) ([]byte, error) {
	status, body, err := rig.Get(t, client, url)
	if err == nil && status != http.StatusOK {
		err = fmt.Errorf("%s answered %d: %s", url, status, body)
	}
	return body, err
}

func mustFetch(t *testing.T, client *http.Client, url string) []byte {
	t.Helper()
	body, err := fetch(t, client, url)
	rig.Must(t, err)
	return body
}

func parsePlaylist(text []byte) map[int64]entry {
	entries := map[int64]entry{}
	var slot int64
	var next entry
	for line := range strings.FieldsSeq(string(text)) {
		if number, ok := strings.CutPrefix(line, "#EXT-X-MEDIA-SEQUENCE:"); ok {
			slot, _ = strconv.ParseInt(number, 10, 64)
		} else if line == "#EXT-X-GAP" {
			next.gap = true
		} else if line[0] != '#' {
			next.uri = line
			entries[slot], next = next, entry{}
			slot++
		}
	}
	return entries
}

func trackURL(viewers string, ch *config.Channel, track string) string {
	return viewers + "/live/" + ch.Name + "/" + track + "/"
}

// listed waits until a packager has published the slots [from, to) of a track, and returns them.
func listed(t *testing.T, viewers string, ch *config.Channel, track string, from, to int64) map[int64]entry {
	t.Helper()
	url := fmt.Sprintf("%smedia.m3u8?start=%s&end=%s", trackURL(viewers, ch, track),
		ch.Start(from).Format(time.RFC3339Nano), ch.Start(to).Format(time.RFC3339Nano))
	time.Sleep(time.Until(ch.Start(to)))
	var text []byte
	rig.Eventually(t, 10*time.Second, func() (err error) {
		if text, err = fetch(t, http.DefaultClient, url); err == nil && !strings.HasSuffix(string(text), "#EXT-X-ENDLIST\n") {
			return fmt.Errorf("%s is still on air:\n%s", url, text)
		}
		return err
	})
	entries := parsePlaylist(text)
	if _, ok := entries[from]; !ok || len(entries) != int(to-from) {
		t.Fatalf("%s does not list the slots %d to %d:\n%s", url, from, to-1, text)
	}
	return entries
}

// operator reaches nodes as an operator's tools do.
type operator struct {
	*rig.Cluster
	t     *testing.T
	creds *pki.Credentials
}

func operate(t *testing.T, c *rig.Cluster) operator {
	return operator{c, t, c.Credentials(pki.OperatorName)}
}

func (o operator) get(node, path string) ([]byte, error) {
	return fetch(o.t, o.creds.Client(node), "https://"+o.Processes.Named(node).Address+path)
}

func (o operator) mustGet(node, path string) []byte {
	o.t.Helper()
	body, err := o.get(node, path)
	rig.Must(o.t, err)
	return body
}

func (o operator) voter(site outcome.Site, ch *config.Channel, slot int64) string {
	return o.Config.Tenures(site, ch).At(slot).Store
}

// slot returns what a site knows of each track's slot, once it has learned the outcomes.
func (o operator) slot(site outcome.Site, ch *config.Channel, slot int64) []store.TrackReport {
	o.t.Helper()
	var reports []store.SlotReport
	rig.Eventually(o.t, 10*time.Second, func() error {
		rig.Must(o.t, json.Unmarshal(o.mustGet(o.voter(site, ch, slot), fmt.Sprintf("/slots/%s?from=%d&to=%d", ch.Name, slot, slot+1)), &reports))
		for _, track := range reports[0].Tracks {
			if track.State == "open" {
				return fmt.Errorf("slot %d of %s is undecided at site %d", slot, ch.Name, site)
			}
		}
		return nil
	})
	return reports[0].Tracks
}

func expectNoGap(t *testing.T, report *judge.Report) {
	t.Helper()
	if report.Seen.Gaps > 0 || report.Seen.Slots == 0 {
		t.Errorf("%d gaps in %d slots", report.Seen.Gaps, report.Seen.Slots)
	}
}
