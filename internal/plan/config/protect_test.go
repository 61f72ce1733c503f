package config

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
)

func TestProtectionAndBlackoutsAreReadBackAsWritten(t *testing.T) {
	c := mustParse(t, withOutputs(t, `{uk: {window: 1h}}`))
	c.KeyServers = map[string]KeyServer{
		"drm":  {SPEKE: "http://127.0.0.1:9/v2?x=1", Systems: []DRM{Widevine, FairPlay}, AuthorizationFile: "token", CAFile: "/ca"},
		"file": {CPIX: "keys.xml", Systems: []DRM{PlayReady}},
	}
	ch := c.Channels[0]
	unprotected := ch.Fingerprint()
	ch.Protect = Protection{Keys: "drm", Rotate: time.Minute}
	ch.Blackouts = []Blackout{{From: ch.First, To: Forever}, {From: ch.First, To: ch.First + ch.Slots(2), Outputs: []string{"live", "uk"}}}
	back := mustParse(t, string(Marshal(c)))
	if !reflect.DeepEqual(back.KeyServers, c.KeyServers) || !back.Channels[0].Equal(ch) || ch.Fingerprint() == unprotected {
		t.Errorf("they were read back as %+v and %+v", back.KeyServers, back.Channels[0])
	}
}

func TestKeyPeriodsAreWholeSegmentsAndFollowEachOther(t *testing.T) {
	ch := &Channel{Name: "match", Segment: timeline.NewRatio(12, 25), Parts: 4, First: 400, Protect: Protection{BuiltInKeys, 10 * time.Second}}
	for index, start := int64(0), ch.First; index < 10; index++ {
		_, end := ch.KeyPeriod(start)
		for n := start; n < end; n++ {
			from, to := ch.KeyPeriod(n)
			if from != start || to != end || to%4 != 0 || index > 0 && to-from != 6*4 || ch.KeyPeriodIndex(n) != index {
				t.Fatalf("slot %d is in period %d, [%d, %d)", n, ch.KeyPeriodIndex(n), from, to)
			}
		}
		start = end
	}
}

func TestChannelsDoNotRotateTogether(t *testing.T) {
	rotating := map[timeline.Slot]int{}
	for i := range 10_000 {
		ch := &Channel{Name: fmt.Sprint("ch", i), Segment: defaultSegment, Protect: Protection{BuiltInKeys, 10 * time.Minute}}
		_, next := ch.KeyPeriod(0)
		rotating[next]++
	}
	if most := slices.Max(slices.Collect(maps.Values(rotating))); most > 2*10_000/300 {
		t.Errorf("%d channels rotate in one slot", most)
	}
}
