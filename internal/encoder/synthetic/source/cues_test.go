package source_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/media/scte35"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func TestACueIsRepeatedUntilItIsDue(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		cue  source.Cue
		want map[scte35.Verb]int
	}{
		"plain":     {source.Cue{In: 4 * s, Duration: 6 * s}, map[scte35.Verb]int{scte35.Out: 16}},
		"at once":   {source.Cue{Duration: 6 * s}, map[scte35.Verb]int{scte35.Out: 4}},
		"cancelled": {source.Cue{In: 4 * s, Duration: 6 * s, Cancel: s}, map[scte35.Verb]int{scte35.Out: 4, scte35.Cancel: 12}},
		"returning": {source.Cue{In: 4 * s, Duration: 6 * s, Return: 3 * s}, map[scte35.Verb]int{scte35.Out: 16, scte35.In: 8}},
	} {
		b := newBench(t, [outcome.Sites]config.Input{}, 0)
		ch, codec := b.cluster.Channels[0], feed.NewCodec(func() []byte { return []byte("key") })
		b.inject(source.Fault{Action: source.Drop, Sites: []string{"ashford", "coralline"}, For: time.Minute})
		c.cue.Channel = ch.Name
		cued, err := b.Cue(c.cue, start)
		if err != nil || (cued.Start.Sub(start)-c.cue.In).Abs() > 20*ms {
			t.Fatalf("%s: %+v, %v", name, cued, err)
		}
		got := map[scte35.Verb]int{}
		b.SendCue = func(encoder string, sent feed.Cue) {
			arrived, err := codec.ParseCue(codec.AppendCue(nil, sent))
			section, _ := scte35.Parse(arrived.Section)
			if err != nil || arrived.Channel != ch.ID() || !strings.HasPrefix(encoder, "brennan-point") || len(section.Actions) != 1 {
				t.Fatalf("%s: %s got %+v: %v", name, encoder, section, err)
			}
			verb := section.Actions[0].Verb
			if got[verb]++; verb == scte35.Out && section.Time != timeline.PTSOf(cued.Start.Sub(ch.Epoch)) {
				t.Errorf("%s: the splice is at %d, and not at %v", name, section.Time, cued.Start)
			}
		}
		if b.run(12 * s); !maps.Equal(got, c.want) {
			t.Errorf("%s: sent %v; want %v", name, got, c.want)
		}
	}
}

func TestABadCueIsRefused(t *testing.T) {
	b := newBench(t, [outcome.Sites]config.Input{}, 0)
	for want, c := range map[string]source.Cue{
		"no channel": {Channel: "none", Duration: ms}, "must start": {In: -ms, Duration: ms}, "duration must": {},
		"a return": {Duration: ms, Return: 2 * ms}, "cancelled only": {In: ms, Duration: ms, Cancel: ms},
	} {
		if _, err := b.Cue(c, start); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: %v; want an error with %q", c, err, want)
		}
	}
}
