package watch

import (
	"fmt"
	"slices"

	"golang.org/x/net/http/httpguts"

	"lockstep/internal/plan/config"
	"lockstep/internal/verify/judge"
)

// Through has the target of a cluster watched through one of its outputs, showing a secret if that needs one.
func (t *Target) Through(c *config.Cluster, name, secret string) error {
	output, exists := c.Output(name)
	switch {
	case !exists:
		return fmt.Errorf("the cluster has no output named %q", name)
	case output.SecretsFile != "" && secret == "":
		return fmt.Errorf("the output %s needs one of its secrets: set LOCKSTEP_CDN_SECRET", name)
	case !httpguts.ValidHeaderFieldValue(secret):
		return fmt.Errorf("the secret for the output %s must be one line of text", name)
	}
	for i := range t.Origins {
		t.Origins[i].Output, t.Origins[i].Secret = name, secret
	}
	for i := range t.Cluster.Channels {
		described := &t.Cluster.Channels[i]
		ch := c.Channel(described.Name)
		excluded := output.Filter.Excluded(ch)
		described.Window, described.Delay = output.WindowIn(ch, c.Window), output.DelayIn(ch)
		if described.Split = output.Split; output.Split && output.Window == 0 {
			described.Window = c.Window
		}
		blackOut(described, ch, name)
		described.Tracks = slices.DeleteFunc(described.Tracks, func(track judge.Track) bool { return excluded.Has(ch.Track(track.Name)) })
	}
	t.Cluster.Channels = slices.DeleteFunc(t.Cluster.Channels, func(ch judge.Channel) bool { return len(ch.Tracks) == 0 })
	return nil
}

// blackOut describes a channel's blackouts of one output.
func blackOut(described *judge.Channel, ch *config.Channel, output string) {
	described.Blackouts = nil
	for _, b := range ch.Joined().Blackouts {
		if b.Hides(output) {
			described.Blackouts = append(described.Blackouts, judge.Blackout{From: b.From, To: b.To})
		}
	}
	described.EarlyBlackouts = described.Blackouts
}
