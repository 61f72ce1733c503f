// Package havoc makes the audit's faults: through `lockstep drop` anywhere, and through cluster.json on one machine.
package havoc

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

// Dropper withholds frames, and notes which.
type Dropper struct {
	Binary, Config string
	Cluster        *layout.Cluster
	Note           func(record.Fault)
	Cues           bool // Run also signals ad breaks
}

var dropStart = regexp.MustCompile(`from (\d{4}-\S+Z),`)

// drop notes the start that the command prints. If it fails, as when the source is away, the frames are in doubt for
// as long as it ran.
func (d Dropper) drop(sites, channels []string, only string, length time.Duration) error {
	began := time.Now()
	sites = slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return d.Cluster.At(site, layout.Encoder) == nil })
	if len(sites) == 0 {
		return nil // a tiebreaker has no input
	}
	args := []string{"drop", "--config", d.Config, "--sites", strings.Join(sites, ","), "--channel", strings.Join(channels, ","), "--for", length.String()}
	if only != "" {
		args = append(args, "--kind", only)
	}
	output, err := exec.Command(d.Binary, args...).Output()
	starts := dropStart.FindAllSubmatch(output, -1)
	if err != nil {
		d.Note(record.Fault{Kind: record.FailedDrop, Nodes: sites, Only: only, Channels: channels, From: began, To: time.Now().Add(length)})
		return nil
	}
	if len(starts) != len(channels) {
		return fmt.Errorf("lockstep drop did not say when it began: %q", output)
	}
	for i, match := range starts {
		from, err := time.Parse(time.RFC3339Nano, string(match[1]))
		if err != nil {
			return err
		}
		d.Note(record.Fault{Kind: record.Drop, Nodes: sites, Only: only, Channels: channels[i : i+1], From: from, To: from.Add(length)})
	}
	return nil
}

func (d Dropper) someChannels(random *rand.Rand, count int) (names []string) {
	channels := d.ofSource()
	for _, ch := range shuffled(random, channels)[:min(count, len(channels))] {
		names = append(names, ch.Name)
	}
	return names
}

// ofSource lists the channels whose frames come from the simulated source.
func (d Dropper) ofSource() []*layout.Channel {
	return slices.DeleteFunc(slices.Clone(d.Cluster.Channels), func(ch *layout.Channel) bool { return ch.Feed })
}

func shuffled[T any](random *rand.Rand, items []T) (result []T) {
	for _, i := range random.Perm(len(items)) {
		result = append(result, items[i])
	}
	return result
}

// Run makes drop-outs of 300 ms until ctx ends. They come at the reference load's rate of one for each site and
// channel in 10 minutes, or one a second if that is more. Unlike the reference load's, some hit two sites or all three.
func (d Dropper) Run(ctx context.Context, seed uint64) error {
	random := rand.New(rand.NewPCG(seed, 1))
	between := min(time.Second, 10*time.Minute/time.Duration(3*len(d.Cluster.Channels)))
	var drops errgroup.Group
	drops.SetLimit(8)
	if d.Cues {
		drops.Go(func() error { return d.signal(ctx) })
	}
	for wait(ctx, time.Duration(random.ExpFloat64()*float64(between))) {
		sites := shuffled(random, d.Cluster.Sites)[:[]int{1, 1, 1, 2, 2, 3}[random.IntN(6)]]
		channels := d.someChannels(random, 1)
		drops.TryGo(func() error { return d.drop(sites, channels, "", blip) })
	}
	return drops.Wait()
}

// wait reports whether d passed before ctx ended.
func wait(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
