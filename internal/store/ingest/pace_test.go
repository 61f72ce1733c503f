package ingest

import (
	"testing"
	"time"

	"lockstep/internal/timeline"
)

func TestPaceExpectsWhatTheEncoderLastDid(t *testing.T) {
	const ms, delay = time.Millisecond, time.Hour
	segment := timeline.NewRatio(2, 1)
	// deliver sends a slot in parts that end at those times into it.
	deliver := func(p *Pace, slot timeline.Slot, ends ...time.Duration) {
		for _, end := range ends {
			p.Advance(slot, segment.Times(slot)+end, delay+segment.Times(slot)+end)
		}
	}
	finish := func(p *Pace, slot timeline.Slot, v Verdict) {
		p.End(Copy{Slot: slot, Verdict: v}, segment, delay+segment.Times(slot+1))
	}
	for name, c := range map[string]struct {
		before, sofar []time.Duration
		due           time.Duration // into slot 12
	}{
		"chunks":                   {[]time.Duration{500 * ms, 1000 * ms, 1500 * ms, 2000 * ms}, []time.Duration{500 * ms}, 1000 * ms},
		"the first chunk":          {[]time.Duration{500 * ms, 1000 * ms, 1500 * ms, 2000 * ms}, nil, 500 * ms},
		"a last part that is less": {[]time.Duration{800 * ms, 1600 * ms, 2000 * ms}, []time.Duration{800 * ms, 1600 * ms}, 2000 * ms},
		"the first of few parts":   {[]time.Duration{800 * ms, 1600 * ms, 2000 * ms}, nil, 2000 * ms},
		"whole segments":           {[]time.Duration{2000 * ms}, nil, 2000 * ms},
	} {
		var p Pace
		finish(&p, 9, Complete)
		deliver(&p, 10, c.before...)
		finish(&p, 10, Complete)
		deliver(&p, 11, 1900*ms) // a short copy says nothing of the pace
		finish(&p, 11, Short)
		deliver(&p, 12, c.sofar...)
		deliver(&p, 3, 2000*ms) // nor does a resend
		finish(&p, 3, Complete)
		if slot, due := p.Due(segment); slot != 12 || due != delay+segment.Times(12)+c.due {
			t.Errorf("%s: slot %d is due %v in; want slot 12, %v in", name, slot, due-delay-segment.Times(12), c.due)
		}
	}
}

func TestPaceAllowsTheLongestWaitOfRecentSlots(t *testing.T) {
	const ms = time.Millisecond
	segment := timeline.NewRatio(2, 1)
	var p Pace
	for slot := timeline.Slot(10); slot < 20; slot++ {
		part := 200 * ms
		if slot == 11 {
			part = 400 * ms
		}
		for at := segment.Times(slot) + part; at <= segment.Times(slot+1); at += part {
			p.Advance(slot, at, at)
		}
		p.End(Copy{Slot: slot}, segment, segment.Times(slot+1))
		want := 200 * ms
		if 11 <= slot && slot < 19 {
			want = 400 * ms
		}
		if _, due := p.Due(segment); due != segment.Times(slot+1)+want {
			t.Errorf("after slot %d it waits %v; want %v", slot, due-segment.Times(slot+1), want)
		}
	}
}
