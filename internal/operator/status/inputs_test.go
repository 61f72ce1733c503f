package status

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lockstep/internal/node/storenode"
	"lockstep/internal/plan/config"
)

func TestAnUnheardEncoderIsDownBeforeItsChannelStarts(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*config.Channel, *answer[storenode.Status])
		state  State
	}{
		"unheard": {func(*config.Channel, *answer[storenode.Status]) {}, Down},
		"heard": {func(_ *config.Channel, a *answer[storenode.Status]) {
			a.said.Encoders = []storenode.EncoderStatus{{Name: "a-encoder"}}
		}, OK},
		"its store does not answer":   {func(_ *config.Channel, a *answer[storenode.Status]) { a.err = errors.New("refused") }, Unheard},
		"its store is too old to say": {func(_ *config.Channel, a *answer[storenode.Status]) { a.said.Version = "" }, Unheard},
		"its channel has ended": {func(ch *config.Channel, _ *answer[storenode.Status]) {
			ch.First, ch.End = ch.SlotAt(now.Add(-time.Hour)), ch.SlotAt(now.Add(-time.Minute))
		}, Unheard},
	} {
		t.Run(name, func(t *testing.T) {
			c := cluster()
			c.Sites[0].Encoders = []config.Encoder{{Name: "a-encoder"}}
			match := c.Channels[0]
			match.Feed, match.First = &config.Feed{}, match.SlotAt(now.Add(time.Minute))
			got := healthy(c)
			got.stores["a-1"].said.Version = "v2"
			test.change(match, got.stores["a-1"])
			report := sumUp(c, got, now)
			if isDown := test.state == Down; isDown != (report.Reason == "a-encoder is down") || isDown != strings.Contains(report.Sites[1].Needed, "a-encoder") || report.Sites[0].Needed != "" {
				t.Errorf("the report is:\n%s", report.Text(false))
			}
			if encoder := report.Sites[0].Encoders[0]; encoder.State != test.state {
				t.Errorf("it is %s (%s), want %s", encoder.State, encoder.Reason, test.state)
			}
		})
	}
}

func TestAChannelThatHasNotStartedShowsItsInputs(t *testing.T) {
	c := cluster()
	ch := c.Channels[0]
	said := storenode.Status{Encoders: []storenode.EncoderStatus{{Inputs: []storenode.InputStatus{{Channel: ch.Name, Condition: "working"}}}}}
	nodes := func(string) *http.Client { return &http.Client{Transport: simulated{said, new(atomic.Int64)}} }
	history := Client{Cluster: c, HTTP: nodes}.History(t.Context(), ch, ch.First-115, ch.First-100)
	if len(history.Slots) != 0 || strings.Count(history.Text(), "working") != 3 {
		t.Error(history.Text())
	}
}
