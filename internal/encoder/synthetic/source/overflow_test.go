package source_test

import (
	"slices"
	"testing"
	"time"

	"lockstep/internal/encoder/synthetic/feed"
	"lockstep/internal/encoder/synthetic/source"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

func TestWhatAnEncodersSocketDropsIsRecorded(t *testing.T) {
	const delay, every = 40 * ms, 20 * ms
	b := newBench(t, [outcome.Sites]config.Input{{Delay: delay}}, 0)
	ch := b.cluster.Channels[0]
	encoder := b.cluster.EncoderOf(0, ch)
	var d source.Deliveries
	r := feed.Receipt{Life: 1}
	for n := range uint64(200) {
		b.run(time.Duration(n) * every)
		d.Sent(n, []feed.Frame{{Channel: ch.ID()}}, start.Add(b.now))
		if 50 <= n && n < 60 {
			r.Dropped++
			continue
		}
		r.IDs = []uint64{n}
		b.Missed(0, encoder, d.Hear(r), start.Add(b.now))
		r.First++
	}
	record := b.Record(time.Time{})
	if len(record.Overflows) != 1 || len(record.Ranges) > 0 {
		t.Fatalf("got %+v", record)
	}
	o := record.Overflows[0]
	from, to := o.From.Sub(start), o.To.Sub(start)
	if o.Datagrams != 10 || o.Encoder != encoder || !slices.Equal(o.Channels, []string{ch.Name}) {
		t.Errorf("got %+v", o)
	}
	if from > 50*every-delay || from < 40*every || to < 59*every || to > 61*every {
		t.Errorf("the frames were due from %v to %v", from, to)
	}
}
