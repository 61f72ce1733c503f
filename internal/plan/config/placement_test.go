package config

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestJoiningStoreTakesItsShareAndNothingElseMoves(t *testing.T) {
	const channels = 2000
	c := mustParse(t, string(manyChannels(t, channels)))
	joins := time.Date(2030, 6, 1, 18, 0, 1, 0, time.UTC)
	for i := range 2 {
		c.Sites[0].Stores = append(c.Sites[0].Stores, Store{Name: fmt.Sprint("old-", i)})
	}
	c.Sites[0].Stores = append(c.Sites[0].Stores, Store{Name: "new", From: joins})

	moved := 0
	for _, ch := range c.Channels {
		switch ts := c.Tenures(0, ch); {
		case ts[0].From != Always || ts[len(ts)-1].To != Forever || ts[0].Store == "new":
			t.Fatalf("%s: %v", ch.Name, ts)
		case len(ts) == 1:
		case len(ts) == 2 && ts[1].Store == "new" && ts[0].To == ts[1].From && ch.Start(ts[1].From).Equal(joins.Add(time.Second)):
			moved++
		default:
			t.Fatalf("%s: %v", ch.Name, ts)
		}
	}
	if moved < channels/5 || moved > channels*3/10 {
		t.Errorf("%d of %d channels moved to the fourth store", moved, len(c.Channels))
	}
}

func TestDrainedSiteIsTheLastChoiceFromItsSlotOn(t *testing.T) {
	c := mustParse(t, example(t))
	c.Sites[0].DrainFrom = time.Date(2030, 6, 1, 18, 0, 0, 0, time.UTC)
	ch := c.Channel("match-1")
	n := ch.SlotFrom(c.Sites[0].DrainFrom)
	if got := fmt.Sprintf("%d %d", c.Preference(ch, n-1), c.Preference(ch, n)); got != "[0 1 2] [1 2 0]" {
		t.Error(got)
	}
}

func TestChannelsWithoutAnOrderAreSpreadOverEveryPairOfSites(t *testing.T) {
	c, counts := mustParse(t, string(manyChannels(t, 600))), map[string]int{}
	for _, ch := range c.Channels {
		clear(ch.Order[:])
		counts[fmt.Sprint(c.Preference(ch, 0))]++
	}
	for order, count := range counts {
		if len(counts) != 6 || count < 70 || count > 130 {
			t.Errorf("%d of 600 channels have the order %s, one of %d", count, order, len(counts))
		}
	}
}

func TestAnEncoderBesideEachStoreCutsThatStoresChannels(t *testing.T) {
	c := mustParse(t, string(manyChannels(t, 200)))
	site := &c.Sites[0]
	site.Stores, site.Encoders = nil, nil
	for i := range 4 {
		store := Store{Name: fmt.Sprint("store-", i), Address: fmt.Sprintf("host%d:1", i), Data: "/data"}
		site.Stores = append(site.Stores, store)
		site.Encoders = append(site.Encoders, Encoder{Name: store.Name + "-encoder", Address: fmt.Sprintf("host%d:2", i), Beside: store.Name})
	}
	c = mustParse(t, string(Marshal(c)))
	for _, ch := range c.Channels {
		if encoder, store := c.EncoderOf(0, ch), c.Tenures(0, ch)[0].Store; encoder != store+"-encoder" {
			t.Fatalf("%s goes from %s to %s", ch.Name, encoder, store)
		}
	}
	for beside, says := range map[string]string{"store-1": "has an encoder beside it already", c.Sites[1].Stores[0].Name: "has none named"} {
		c.Sites[0].Encoders[0].Beside = beside
		if _, err := Parse(Marshal(c), t.TempDir()); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("beside %s: %v", beside, err)
		}
	}
}
