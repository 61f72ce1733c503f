package anchor

import (
	"reflect"
	"testing"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
)

const frame = 40 * time.Millisecond

// feed plays pictures to a Follower. Its timestamps wrap after two seconds.
type feed struct {
	*Follower
	stamped, now time.Duration
	timeBases    int
}

func newFeed() *feed { return &feed{Follower: NewFollower(0), stamped: -2 * time.Second} }

// play sends a length of the feed, with so long between two pictures.
func (f *feed) play(length, every time.Duration) {
	for range length / frame {
		f.stamped, f.now = f.stamped+frame, f.now+every
		if f.Picture(Primary, timeline.PTSOf(f.stamped), timeline.PTSOf(f.stamped), f.now) {
			f.timeBases++
		}
	}
}

func TestOnlyAChangeOfTimingBeginsATimeBase(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		step, silence, burst time.Duration
		timeBases            int
	}{
		"the wrap":                           {0, 0, 0, 1},
		"a drop-out":                         {time.Minute, time.Minute, 0, 1},
		"a stall that is caught up":          {0, 5 * s, 5 * s, 1},
		"a stall that is not":                {0, 5 * s, 0, 2},
		"a jump ahead":                       {2 * s, 0, 0, 2},
		"a jump back":                        {-13 * time.Hour, 0, 0, 2},
		"a jump back by about a drop-out":    {s / 2, 10 * s, 10 * s, 2},
		"a restart with the same timestamps": {-4 * s, 3 * s, 0, 2},
	} {
		f := newFeed()
		f.play(4*s, frame)
		f.stamped, f.now = f.stamped+c.step, f.now+c.silence
		f.play(c.burst, 0)
		f.play(4*s, frame)
		due := f.Report(f.now)[Primary].Now
		if f.timeBases != c.timeBases || due != timeline.PTSOf(f.stamped) {
			t.Errorf("%s: %d time bases, and the report is off by %v", name, f.timeBases, between(timeline.PTSOf(f.stamped), due))
		}
	}
}

func TestAnAnswerCountsOnlyForItsTimeBaseAndUnlessOutranked(t *testing.T) {
	f := newFeed()
	f.play(time.Second, frame)
	answer := func(number uint64) *Answer {
		return &Answer{Number: number, Inputs: [Inputs]Placement{{TimeBase: 1, Anchors: []Anchor{{Series: number}}}}}
	}
	expectSeries := func(want uint64, when string) {
		t.Helper()
		if got := f.Report(f.now)[Primary].Series; got != want {
			t.Errorf("%s, it goes by series %d", when, got)
		}
	}
	f.Hear(answer(5), f.now)
	f.Hear(answer(4), f.now)
	expectSeries(5, "with a store that is behind")
	f.Hear(answer(4), f.now+answerLasts)
	expectSeries(4, "once only that one answers")
	f.stamped += time.Hour
	f.play(time.Second, frame)
	f.Hear(answer(5), f.now)
	expectSeries(0, "after a jump")
}

type coded interface{ Code(*codec.Coder) }

func FuzzWhatIsReadIsWrittenAlike(f *testing.F) {
	anchors, taken := []Anchor{{From: 1, Until: 2, Offset: 3, Series: 4}}, Selection{Program: 1, PIDs: []uint16{2}, Listed: []Stream{{3, "en"}}}
	decision := Decision{Number: 1, Anchors: [Inputs][]Anchor{anchors}, Selections: [Inputs]Selection{taken}, Switches: Switches{{5, Backup}}}
	samples := []coded{
		&Report{{TimeBase: 1, Selection: taken}},
		&Answer{Inputs: [Inputs]Placement{{1, anchors, taken}}, Switches: decision.Switches},
		&Report{{TimeBase: 1, Join: Join{Free: 1, Replaced: []Replaced{{2, 3, 4}}, After: 5}}},
		&Answer{Replaced: [Inputs][]Anchor{anchors}, Missed: [Inputs]int64{1}},
		&Message{Decision: &decision},
		&Voter{durable: durable{decision: decision, caughtUp: true}},
	}
	for _, sample := range samples {
		var c codec.Coder
		sample.Code(&c)
		f.Add(c.Buf)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, sample := range samples {
			read := func(from []byte) (coded, error) {
				value, c := reflect.New(reflect.TypeOf(sample).Elem()).Interface().(coded), codec.Reader(from)
				value.Code(c)
				return value, c.Err()
			}
			first, err := read(input)
			if err != nil {
				continue
			}
			var written codec.Coder
			first.Code(&written)
			second, err := read(written.Buf)
			if err != nil || !reflect.DeepEqual(first, second) {
				t.Errorf("%+v comes back as %+v, %v", first, second, err)
			}
		}
	})
}
