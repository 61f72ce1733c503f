package balance

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

const threeHosts = `
sites:
  - name: a
    stores:
      - {name: a-store-1, address: 'a:7101', listen: ':7101', data: data/first, max_disk: 1TB} # the old one
    encoders: [{name: a-encoder, address: 'a:7102'}]
  - {name: b, stores: [{name: b-store-2, address: 'b:7101', data: /srv/b}]}
  - {name: c, stores: [{name: c-store-1, address: 'c:7101', data: d}]}
regions: [{name: r, archive: {dir: x}, packagers: [{name: p, address: 'p:1', viewers: ':80', data: d}]}]
ladders: {hd: [{name: v, kind: video, rate: 25, bitrate: 3M, width: 1280, height: 720}]}
channels:
`

var growsAt = time.Date(2130, 1, 1, 0, 0, 0, 0, time.UTC)

func TestGrowthKeepsThePastAndSharesOutTheChannels(t *testing.T) {
	text := threeHosts
	for i := range 30 {
		text += fmt.Sprintf("  - {name: ch%d, ladder: hd, external: true, start: 2020-01-01T00:00:00Z}\n", i)
	}
	three := 3.0 * config.CoresPerStore
	cores := map[string]float64{"a-store-1": three, "b-store-2": three + 1, "c-store-1": three}
	grown, added, err := Grow([]byte(text), "/etc", cores, growsAt)
	if err != nil || len(added) != 6 {
		t.Fatalf("it added %v: %v", added, err)
	}
	old, _ := config.Parse([]byte(text), "/etc")
	next, err := config.Parse(grown, "/etc")
	if err == nil {
		err = config.CheckChange(old, next, growsAt.Add(-time.Minute))
	}
	if err != nil || !strings.Contains(string(grown), "# the old one") || !strings.Contains(string(grown), "data: data/a-store-2") {
		t.Fatalf("%v:\n%s", err, grown)
	}
	if s := next.Store("a-store-2"); s.Address != "a:7103" || s.Listen != ":7103" || s.MaxDisk != 1e12 || next.Store("b-store-3").Data != "/srv/b-store-3" {
		t.Errorf("the new stores are not like the old:\n%s", grown)
	}
	used := map[string]bool{}
	for _, ch := range next.Channels {
		for site := range outcome.Site(outcome.Sites) {
			used[next.Tenures(site, ch).At(ch.SlotFrom(growsAt.Add(time.Hour))).Store] = true
		}
	}
	if len(used) != 9 {
		t.Errorf("only %v have channels", used)
	}
	if _, again, err := Grow(grown, "/etc", cores, growsAt); len(again) > 0 || err != nil {
		t.Errorf("before those had begun, it added %v: %v", again, err)
	}
}

func TestAHostThatIsSmallOrHasNotReportedDoesNotGrow(t *testing.T) {
	cores := map[string]float64{"a-store-1": 2*config.CoresPerStore - 1, "b-store-2": 1}
	if _, added, err := Grow([]byte(threeHosts+"  []"), "/etc", cores, growsAt); len(added) > 0 || err != nil {
		t.Errorf("it added %v: %v", added, err)
	}
}
