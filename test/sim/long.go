package sim

import (
	"io"
	"slices"
	"time"

	"lockstep/internal/plan/config"
)

// RunLong plays a channel of 30000/1001 video and 48 kHz audio for so long, frame by frame, from
// shortly before a wrap of its timestamps. About every half hour there is a round of restarts, and
// once a site is away for a tenth of the run.
func RunLong(seed uint64, length time.Duration, trace io.Writer) Result {
	return play(seed, trace, func(w *world) {
		c := w.drawCluster()
		w.began = time.Unix(0, 0).Add(w.began.Sub(time.Unix(0, 0))/wrap*wrap + wrap - min(length/2, time.Hour))
		segment := ratio(2, 1)
		ch := &config.Channel{Name: "match", Epoch: time.Unix(0, 0), Segment: segment, Offset: ratio(0, 1), End: config.Forever, Order: c.Channels[0].Order}
		ch.First, ch.Tracks = ch.SlotFrom(w.began), []config.Track{video("v", segment, ratio(30000, 1001), ratio(0, 1)), audio(segment, 48000)}
		c.Channels, c.Window, c.Retention, c.ArchiveSpan = []*config.Channel{ch}, config.DefaultWindow, config.DefaultRetention, config.DefaultArchiveSpan
		w.tick = 50 * ms
		w.build(c)
		// A source that has drifted past max_source_skew is refused by every encoder that starts.
		most := c.MaxSourceSkew * 3 / 4 / (length / 1e6)
		w.source.ppm = min(max(w.source.ppm, -most), most)
		w.marks["drift, ppm"] = int(w.source.ppm)

		restarts := slices.DeleteFunc(slices.Clone(processFaults), func(f fault) bool { return f.name == dayOfOutage })
		for away := false; w.now < length; {
			w.runFor(w.dice.between(0, min(length/20, time.Hour)))
			if !away && w.now > length/4 {
				away = true
				back := each(w.processesAt(int(w.anySite())), (*process).cutPower)
				w.runFor(length / 10)
				back()
			}
			w.round(restarts)
			w.forgetSettled()
		}
		w.marks["wraps"] = int(w.live(w.channels[0])/wrap - w.channels[0].lead/wrap)
	})
}

// forgetSettled drops the truth about slots that no node can speak of any more.
func (w *world) forgetSettled() {
	for _, ch := range w.channels {
		below := w.archivedBelow(ch)
		for _, s := range w.stores {
			below = min(below, s.lowWatermarks[ch])
		}
		ch.settled, ch.edges = max(ch.settled, below-1000), ch.edges[max(0, len(ch.edges)-1000):]
		for track := range ch.fates {
			ch.fates[track].Delete(0, ch.settled)
		}
	}
}
