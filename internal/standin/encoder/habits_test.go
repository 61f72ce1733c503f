package encoder_test

import (
	"bytes"
	"testing"
	"time"

	"lockstep/internal/cluster/config"
	"lockstep/internal/standin/encoder"
	"lockstep/internal/standin/source"
)

func with(t *testing.T, habits config.Habits) *world {
	return newWorld(t, start, func(c *config.Cluster) { c.Sites[0].Encoders[0].Habits = habits })
}

func TestStatementsGiveTheSourcesTimeAndNotTheHosts(t *testing.T) {
	w := newWorld(t, start, nil)
	w.skew = 20 * time.Second
	w.run(3*segment + time.Second)
	behind := start.Add(w.now).Sub(w.ch.Epoch) - w.stated[0].Now
	if !w.stated[0].Timed || behind < 0 || behind > 300*ms {
		t.Errorf("%+v is %v behind the source", w.stated[0], behind)
	}
}

func TestAShortSlotIsNotOwed(t *testing.T) {
	w := newWorld(t, start, nil)
	w.run(segment + 500*ms)
	w.refuse = answerAll(encoder.NoAnswer)
	w.inject(source.Fault{Action: source.Drop, For: 300 * ms})
	w.run(2*segment + 500*ms)
	w.expectOwed(2, 3)
}

func TestWholeSegmentsWithVideoBehindAudio(t *testing.T) {
	const lag = 400 * ms
	w := with(t, config.Habits{Whole: true, VideoLag: lag})
	w.run(2*segment + 300*ms)
	if owed := w.stated[0].Owed; owed[0][0].From != w.ch.First+1 || owed[len(owed)-1][0].From != w.ch.First+2 {
		t.Errorf("video that lags must be owed, and audio not: %v", owed)
	}
	w.run(2*segment + 600*ms)
	w.expect("C", "C")
	video, audio := w.taken(0, 1)[0], w.taken(len(w.ch.Tracks)-1, 1)[0]
	if behind := video.began - audio.began; video.parts != 1 || (behind-lag).Abs() > 100*ms {
		t.Errorf("video went in %d parts, %v after audio", video.parts, behind)
	}
}

func TestNoResendsAndNoStatements(t *testing.T) {
	w := with(t, config.Habits{NoResends: true, NoStatements: true})
	w.run(segment + 500*ms)
	w.refuse = answerAll(encoder.NoAnswer)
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
