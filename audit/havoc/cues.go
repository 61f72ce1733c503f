package havoc

import (
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"time"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

const (
	breakLength = 5 * time.Second
	cueRound    = 11300 * time.Millisecond // a channel's breaks share no slot, and drift across the grid
	cuesInRound = 40
)

var spliceTime = regexp.MustCompile(` at (\d{4}-\S+Z),`)

// signal gives the channels an ad break in turn until ctx ends, and notes the times that the command prints.
func (d Dropper) signal(ctx context.Context) error {
	channels := slices.DeleteFunc(slices.Clone(d.Cluster.Channels), func(ch *layout.Channel) bool { return ch.Feed && !ch.Pushed })
	for turn := 0; wait(ctx, cueRound/time.Duration(min(len(channels), cuesInRound))); turn++ {
		name, began := channels[turn%len(channels)].Name, time.Now()
		output, err := exec.Command(d.Binary, "cue", "--config", d.Config, "--channel", name,
			"--in", record.CueNotice.String(), "--duration", breakLength.String()).Output()
		if err != nil {
			// A paused source may take the request after the command has given up.
			d.Note(record.Fault{Kind: record.FailedCue, Channels: []string{name}, From: began, To: time.Now().Add(cueRound)})
			continue
		}
		match := spliceTime.FindSubmatch(output)
		if match == nil {
			return fmt.Errorf("lockstep cue did not say when the break starts: %q", output)
		}
		splice, err := time.Parse(time.RFC3339Nano, string(match[1]))
		if err != nil {
			return err
		}
		d.Note(record.Fault{Kind: record.Cue, Channels: []string{name}, From: splice, To: splice.Add(breakLength)})
	}
	return nil
}
