//go:build system

package cluster

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/operator/local"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/pki"
	"lockstep/internal/verify/judge"
	"lockstep/test/rig"
)

func TestDropGivesAGapOnlyInTheSlotsThatEverySiteLost(t *testing.T) {
	t.Parallel()
	all := strings.Join(local.SiteNames[:], ",")
	drops := []struct {
		sites, length string
		into          time.Duration // the slot
		gaps          bool
	}{
		{"ashford", "300ms", 700 * time.Millisecond, false},
		{"ashford,brennan-point", "300ms", 700 * time.Millisecond, false},
		{all, "300ms", 700 * time.Millisecond, true},
		{all, "9s", 700 * time.Millisecond, true}, // a silent source
		{all, "300ms", 1800 * time.Millisecond, true},
		{"brennan-point,coralline", "300ms", 1800 * time.Millisecond, false},
	}
	c := rig.Start(t, rig.Options{Channels: len(drops)})
	verdict := c.Watch(c.Config)
	from := c.Config.Channels[0].SlotFrom(time.Now()) + 1
	for i, drop := range drops {
		ch := c.Config.Channels[i]
		time.Sleep(time.Until(ch.Start(from).Add(drop.into)))
		c.Run("drop", "--sites", drop.sites, "--channel", ch.Name, "--for", drop.length)
	}
	to := c.Config.Channels[0].SlotFrom(time.Now().Add(9*time.Second)) + 2
	time.Sleep(time.Until(c.Config.Channels[0].Start(to)))
	verdict()

	client := source.Client{HTTP: c.Credentials(pki.OperatorName).Client("source"), Address: c.Config.Source.Address}
	record, err := client.Record(t.Context(), time.Time{})
	rig.Must(t, err)
	for i, drop := range drops {
		ch := c.Config.Channels[i]
		for _, track := range ch.Tracks {
			hit := slotsHit(record, ch, track)
			if len(hit) == 0 {
				t.Fatalf("the source withheld nothing of %s/%s", ch.Name, track.Name)
			}
			for slot, entry := range listed(t, c.Viewers(i%4), ch, track.Name, from-1, to) {
				if entry.gap != (drop.gaps && hit[slot]) {
					t.Errorf("%s at %s: slot %d of %s has gap %v, and the slots hit are %v", drop.length, drop.sites, slot, track.Name, entry.gap, hit)
				}
			}
		}
	}
}

func TestDropRefusesAnEmptyList(t *testing.T) {
	t.Parallel()
	for _, lists := range [][2]string{{"", "ch001"}, {"ashford", ""}} {
		output, err := rig.Lockstep(t, "drop", "--dir", t.TempDir(), "--sites", lists[0], "--channel", lists[1])
		if err == nil || !strings.Contains(output, "at least one") {
			t.Errorf("%q: %v\n%s", lists, err, output)
		}
	}
}

// slotsHit returns the slots of a track from which the source withheld a frame from any site.
func slotsHit(record source.Record, ch *config.Channel, track config.Track) map[int64]bool {
	grid := judge.NewGrid(
		&judge.Channel{Epoch: ch.Epoch.UnixNano(), Segment: ch.Segment.String()},
		&judge.Track{Rate: track.Grid.Rate.String(), Phase: track.Grid.Phase.String(), Timescale: track.Grid.Timescale})
	hit := map[int64]bool{}
	for _, r := range record.Ranges {
		for frame := r.From; frame < r.To && r.Channel == ch.Name && r.Track == track.Name && r.Fate == source.Withheld; frame++ {
			hit[grid.SlotAt(grid.FrameTime(frame))] = true
		}
	}
	return hit
}

func TestDeadSourceGivesGapsOnTimeAndTheChannelResumesOnItsNumber(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{})
	ch, process := c.Config.Channels[0], c.Processes.Named("source")
	process.Kill()
	silent := ch.SlotFrom(time.Now())
	for slot := silent; slot < silent+3; slot++ {
		entry := listed(t, c.Viewers(0), ch, "audio", slot, slot+1)[slot]
		if lag := time.Since(ch.Start(slot + 1)); !entry.gap || lag > 3*ch.Duration() {
			t.Errorf("slot %d was listed as %+v after %s", slot, entry, lag)
		}
	}
	back := ch.SlotFrom(time.Now()) + 1
	rig.Must(t, process.Start())
	for _, track := range ch.Tracks {
		for slot, entry := range listed(t, c.Viewers(1), ch, track.Name, back, back+2) {
			if entry.gap {
				t.Errorf("slot %d of %s is a gap, though the source was back", slot, track.Name)
			}
		}
	}
	verdict := c.Watch(c.Config) // checks names and numbers with its own arithmetic
	time.Sleep(3 * ch.Duration())
	verdict()
}

func TestPausedEncodersUseTheFramesThatWaited(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Channels: 4})
	signal := func(s syscall.Signal) {
		for _, encoder := range c.Processes.Of("encoder") {
			encoder.Signal(s)
		}
	}
	// Every site's are paused, so that no peer's copy hides a short one. The oldest frames are then over
	// a segment old, and their slot is still short of its deadline.
	first := c.Config.Channels[0]
	from := first.SlotFrom(time.Now()) + 1
	time.Sleep(time.Until(first.Start(from)))
	signal(syscall.SIGSTOP)
	time.Sleep(3500 * time.Millisecond)
	signal(syscall.SIGCONT)
	for _, ch := range c.Config.Channels {
		for _, track := range ch.Tracks {
			for slot, entry := range listed(t, c.Viewers(0), ch, track.Name, from, from+4) {
				if entry.gap {
					t.Errorf("slot %d of %s/%s is a gap; the pause began with slot %d", slot, ch.Name, track.Name, from)
				}
			}
		}
	}
}
