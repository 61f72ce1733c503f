package config

import (
	"strings"
	"testing"
	"time"
)

func TestWhatOnlyAnAdminMayDo(t *testing.T) {
	now := time.Date(2030, 6, 1, 18, 0, 0, 0, time.UTC)
	running := func() *Cluster {
		c := mustParse(t, example(t))
		c.Channels[0].First = c.Channels[0].SlotFrom(now.Add(time.Hour))
		c.Channels[1].Holds = []Hold{{From: now.Add(-time.Hour), Until: now}}
		return c
	}
	for what, test := range map[string]struct {
		edit func(*Cluster)
		step string
	}{
		"end a channel":             {func(c *Cluster) { c.Channels[1].End = c.Channels[1].SlotFrom(now.Add(time.Minute)) }, ""},
		"drain a site":              {func(c *Cluster) { c.Sites[0].DrainFrom = now }, ""},
		"keep a channel longer":     {func(c *Cluster) { c.Channels[1].ArchiveRetention = 2 * time.Hour }, ""},
		"lengthen a hold":           {func(c *Cluster) { c.Channels[1].Holds[0].Until = time.Time{} }, ""},
		"remove a channel to come":  {func(c *Cluster) { c.Channels = c.Channels[1:] }, ""},
		"keep one to come for less": {func(c *Cluster) { c.Channels[0].ArchiveRetention = time.Minute }, "shorten"},
		"keep a channel for less":   {func(c *Cluster) { c.Channels[1].ArchiveRetention = time.Minute }, "shorten"},
		"shorten a hold":            {func(c *Cluster) { c.Channels[1].Holds[0].From = now.Add(-time.Minute) }, "shorten"},
		"remove a channel that ran": {func(c *Cluster) { c.Channels = c.Channels[:1] }, "remove channel news"},
		"shorten a region's":        {func(c *Cluster) { c.Regions[0].Archive.Retention = time.Minute }, "regions"},
		"shorten the stores'":       {func(c *Cluster) { c.Retention = time.Minute }, "settings"},
		"send an archive elsewhere": {func(c *Cluster) { c.Regions[0].Archive.Dir = "/dev/shm" }, "regions"},
		"put a channel back":        {func(c *Cluster) { c.Channels[0].Name, c.Channels[0].End = "old", c.Channels[0].SlotFrom(now) }, "put back"},
		"revoke a user":             {func(c *Cluster) { c.Revoked = []string{"operator"} }, "revoke"},
	} {
		next := running()
		test.edit(next)
		if got := AdminOnly(running(), next, now); !strings.Contains(got, test.step) || (got == "") != (test.step == "") {
			t.Errorf("%s: got %q, want %q", what, got, test.step)
		}
	}
}

func TestAReaderIsShownNoPassphrase(t *testing.T) {
	c := mustParse(t, strings.Replace(example(t), "{name: news,", `{name: news, feed: {input: "srt://host:9000?passphrase=open-sesame&latency=200", offset: 0},`, 1))
	shown := string(Marshal(c.WithoutSecrets()))
	if strings.Contains(shown, "sesame") || !strings.Contains(string(Marshal(c)), "sesame") {
		t.Errorf("the passphrase is shown, or has left the original:\n%s", shown)
	}
	if got := mustParse(t, shown).Channel("news").Feed.Inputs[2]; got != "srt://host:9000?passphrase="+HiddenPassphrase+"&latency=200" {
		t.Errorf("the input has become %s", got)
	}
}
