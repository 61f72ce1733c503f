package audience

import (
	"testing"
	"time"
)

// show records 4 s at 25 frames a second. edit may change each picture, or leave it out.
func show(edit func(i int64, p *Picture) (shown bool)) Experience {
	var r Record
	for i := range int64(100) {
		p := Picture{At: 40 * i, Number: (barCodes - 50 + i) % barCodes, Time: float64(i) / 25, Decoded: i}
		if edit(i, &p) {
			r.Pictures = append(r.Pictures, p)
		}
		r.Playhead = append(r.Playhead, Playhead{At: p.At, Time: p.Time})
	}
	return r.Judge(25)
}

func TestJudgeSeesEachKindOfFault(t *testing.T) {
	const frame = 40 * time.Millisecond
	for name, c := range map[string]struct {
		edit func(i int64, p *Picture) bool
		want Experience
	}{
		"a busy screen": {
			func(i int64, _ *Picture) bool { return i != 60 },
			Experience{Frozen: 2 * frame},
		},
		"frames cut from a segment": {
			func(i int64, p *Picture) bool { p.Decoded -= 9 * min(1, i/60); return i < 60 || i > 68 },
			Experience{Frozen: 10 * frame, Missing: 9},
		},
		"a repeated second": {
			func(i int64, p *Picture) bool { p.Number -= 25 * min(1, i/80); return true },
			Experience{Frozen: frame, Slipped: 25, Missing: -25},
		},
		"a leap": {
			func(i int64, p *Picture) bool { p.Time += float64(i / 75); p.Number += 25 * (i / 75); return true },
			Experience{Frozen: frame, Jumped: time.Second + frame, Missing: 25},
		},
		"a stall": {
			func(i int64, p *Picture) bool { p.Time = min(p.Time, 3); return i <= 75 },
			Experience{Frozen: 24 * frame, Stall: 24 * frame},
		},
	} {
		got := show(c.edit)
		got.Jumped = got.Jumped.Round(time.Millisecond)
		if c.want.Played, c.want.Startup = true, 5*frame; got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestSoundMustLastToTheEnd(t *testing.T) {
	for stops, want := range map[int64]bool{0: false, 2000: false, 4000: true} {
		var r Record
		for at := int64(0); at <= 4000; at += 50 {
			r.Playhead = append(r.Playhead, Playhead{At: at, Sound: min(at, stops)})
		}
		if r.endsWithSound() != want {
			t.Errorf("sound that stops at %d ms of 4000: got %v", stops, !want)
		}
	}
}

func TestOnlyAShortWaitForAPeriodIsAJoiningWait(t *testing.T) {
	for times, want := range map[[2]int64]bool{{1400, 1600}: true, {1600, 1800}: false, {1400, 2100}: false, {1400, 900}: false} {
		r, got := Record{Pictures: []Picture{{At: 1000}}, Waits: times[:1], Periods: times[1:]}.WithoutJoiningWait()
		if got != want || (len(r.Waits) == 0) != want {
			t.Errorf("a wait at %d ms and a Period at %d: got %v, and the waits %v", times[0], times[1], got, r.Waits)
		}
	}
}
