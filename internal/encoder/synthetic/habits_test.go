package synthetic_test

import (
	"bytes"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic"
	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/plan/config"
)

func with(t *testing.T, habits config.Habits) *world {
	return newWorld(t, start, func(c *config.Cluster) { c.Sites[0].Encoders[0].Habits = habits })
}

func TestProgressReportsGiveTheSourcesTimeAndNotTheHosts(t *testing.T) {
	w := newWorld(t, start, nil)
	w.skew = 20 * time.Second
	w.run(3*segment + time.Second)
	behind := start.Add(w.now).Sub(w.ch.Epoch) - w.stated[0].Now
	if !w.stated[0].Timed || behind < 0 || behind > 300*ms {
		t.Errorf("%+v is %v behind the source", w.stated[0], behind)
	}
}

func TestAShortSlotIsNotPending(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(segment + 500*ms)
	w.refuse = answerAll(synthetic.NoAnswer)
	w.inject(source.Fault{Action: source.Drop, For: 300 * ms})
	w.run(2*segment + 500*ms)
	w.expectPending(2, 3)
}

func TestWholeSegmentsWithVideoBehindAudio(t *testing.T) {
	const lag = 400 * ms
	w := with(t, config.Habits{Whole: true, VideoLag: lag})
	w.run(2*segment + 300*ms)
	if pending := w.stated[0].Pending; pending[0][0].From != w.ch.First+1 || pending[len(pending)-1][0].From != w.ch.First+2 {
		t.Errorf("video that lags must be owed, and audio not: %v", pending)
	}
	w.run(2*segment + 600*ms)
	w.expect("C", "C")
	video, audio := w.taken(0, 1)[0], w.taken(len(w.ch.Tracks)-1, 1)[0]
	if behind := video.began - audio.began; video.parts != 1 || (behind-lag).Abs() > 100*ms {
		t.Errorf("video went in %d parts, %v after audio", video.parts, behind)
	}
}

func TestNoResendsAndNoProgressReports(t *testing.T) {
	w := with(t, config.Habits{NoResends: true, NoProgressReports: true})
	w.run(segment + 500*ms)
	w.refuse = answerAll(synthetic.NoAnswer)
	w.run(4*segment + 500*ms)
	w.refuse = nil
	w.run(5*segment + 200*ms)
	w.expect("C", "-", "-", "C", "C") // slot 3 is still live, and has not had its try
	if w.stated != nil {
		t.Errorf("it stated %+v", w.stated)
	}
}

func TestInitsAtARestart(t *testing.T) {
	for restarts, want := range map[config.Restarts]struct{ sameInit, sameMedia bool }{
		config.SameInits: {true, true}, config.NewDates: {false, true}, config.NewMeaning: {false, false},
	} {
		var inits, media [2][]byte
		for life := range inits {
			w := with(t, config.Habits{Restarts: restarts})
			w.life = uint64(life)
			w.restart()
			w.run(segment + 200*ms)
			inits[life], media[life] = w.requests[0].body, w.taken(0, 0)[0].body
		}
		if bytes.Equal(inits[0], inits[1]) != want.sameInit || bytes.Equal(media[0], media[1]) != want.sameMedia {
			t.Errorf("%q: want %+v", restarts, want)
		}
	}
}
