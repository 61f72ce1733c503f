package local

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"lockstep/internal/plan/config"
)

func TestEachEpochGetsItsShareOfTracksAndBytesOnEveryStoreAndLink(t *testing.T) {
	dir := t.TempDir()
	c, err := Generate(Plan{
		Layout: Loopback(Size{Stores: 2, Groups: 1}.For(1000)), Dir: dir, Port: 7000, Start: time.Now(), SpreadEpochs: true,
		Channels: 1000, BitrateScale: 1, Mix: Mix{{Share: 1}, {Share: 24, Size: 0.0156}},
	})
	if err != nil {
		t.Fatal(err)
	}
	DealEpochs(c)
	if c, err = Save(filepath.Join(dir, "cluster.yaml"), c); err != nil {
		t.Fatal(err)
	}
	loads := map[string][]int64{}
	add := func(on string, ch *config.Channel, amount int64) {
		if loads[on] == nil {
			loads[on] = make([]int64, config.Epochs)
		}
		loads[on][ch.NearestEpoch()] += amount
	}
	for _, ch := range c.Channels {
		if ch.LeavesEpoch {
			t.Fatalf("the file does not name the epoch of %s", ch.Name)
		}
		order := c.Preference(ch, ch.First)
		for i, site := range order {
			add("tracks at "+c.FirstVoters(ch)[site], ch, int64(len(ch.Tracks)))
			add("bits at "+c.FirstVoters(ch)[site], ch, ch.BitrateIn(ch.First))
			for _, to := range order[i+1:] {
				add(fmt.Sprint("bits from ", site, " to ", to), ch, ch.BitrateIn(ch.First))
			}
		}
	}
	large := c.Channels[0].BitrateIn(c.Channels[0].First)
	for on, each := range loads {
		var sum int64
		for _, amount := range each {
			sum += amount
		}
		mean := sum / config.Epochs
		allowed := mean / 10
		if on[0] == 'b' {
			allowed = large * 3 / 2 // one deal must suit six stores and six links
		}
		if slices.Max(each) > mean+allowed {
			t.Errorf("the %s are %v", on, each)
		}
	}
}
