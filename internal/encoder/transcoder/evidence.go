package transcoder

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lockstep/internal/encoder/evidence"
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
	"lockstep/internal/protocol/cmsd"
)

// Each slot's last chunk follows a box with the evidence of its input. ffmpeg gives one more output for that: thumbnails
// of one video track, or a lane's sound as it goes into its encoder. Like frames, those are placed by counting.

// offGrid moves the ends of a slot's payload off every time that a frame can have, so that no rounding decides what is in it.
const offGrid = rounding + 137*time.Microsecond

// measures is the evidence of one input.
type measures struct {
	payload  evidence.Payload
	framer   mpegts.SoundFramer
	readings evidence.Readings
	meters   []*meter // of the runs that have read it, and may still be running
}

// meter is how far one ffmpeg's readings have got.
type meter struct {
	output *output
	count  int64
}

// reached returns the time of the next reading.
func (m *meter) reached() time.Duration {
	o := m.output
	grid := &o.cutter.track.Grid
	if o.run.lane == picturesLane {
		return grid.FrameTime(o.anchor + m.count)
	}
	return grid.FrameTime(o.anchor) + timeline.NewRatio(evidence.Block, o.cutter.sampleRate()).Times(m.count)
}

// finished reports whether no more readings count, since ffmpeg has ended or another has taken over.
func (m *meter) finished() bool {
	o := m.output
	return o.run.exited || o.anchor+m.count >= o.end
}

// measuredOutput returns the number of the smallest output of those with the most frames, or -1 if all are copied.
func (r *Run) measuredOutput() (best int) {
	best = -1
	for j, o := range r.encoded() {
		if best < 0 {
			best = j
		}
		track, rival := o.cutter.track, r.outputs[best].cutter.track
		frame, rivalFrame := frameOf(track.Grid.Rate), frameOf(rival.Grid.Rate)
		if frame < rivalFrame || frame == rivalFrame && track.Height < rival.Height {
			best = j
		}
	}
	return best
}

// withThumbnails adds their filters to those of a run of pictures, and returns the arguments of their output.
func (r *Run) withThumbnails(graph string) (string, []string) {
	j := r.measuredOutput()
	track, label := r.outputs[j].cutter.track, fmt.Sprintf("[out%d]", j)
	graph = strings.Replace(graph, label, ",split"+label+"[measured]", 1)
	graph += ";[measured]" + evidence.ThumbnailFilters(track.Width, track.Height) + "[thumbnails]"
	return graph, strings.Fields(fmt.Sprintf("-map [thumbnails] -fps_mode passthrough -threads 1 -f rawvideo -flush_packets 1 pipe:%d", FirstOutput+len(r.outputs)))
}

// soundTap returns what ends the filters of SoundArguments, and the arguments of the output that it adds. Its own
// aresample keeps the meter's 16 bits from being chosen for the sound that is encoded.
func (r *Run) soundTap() (filters, output string) {
	if r.meter == nil {
		return "[encoded]", ""
	}
	return ",asplit[encoded][measured];[measured]aresample[samples]", fmt.Sprintf("-map [samples] -f s16le -flush_packets 1 pipe:%d", FirstOutput)
}

// Measure has the run state evidence. Call it before asking for any arguments. The ffmpeg that encodes then has one more
// output, on its next file descriptor, which the host reads through the meter into Measured. A run that only copies has no meter.
func (r *Run) Measure() *evidence.Meter {
	if r.statesEvidence = true; r.measuredOutput() < 0 {
		return nil
	}
	r.meter = &meter{output: r.outputs[r.measuredOutput()]}
	r.input.meters = append(slices.DeleteFunc(r.input.meters, (*meter).finished), r.meter)
	c := r.meter.output.cutter
	if r.lane == picturesLane {
		return evidence.PictureMeter(frameOf(c.track.Grid.Rate))
	}
	return evidence.SoundMeter(c.sampleRate(), c.declared().Layout.Channels())
}

// Measured takes the next readings. A slot's last frames may have been waiting for them.
func (r *Run) Measured(readings []evidence.Reading, now timeline.Instant) {
	m, newest := r.meter, r.meter.output.cutter.run
	if newest.over {
		return
	}
	for _, reading := range readings {
		if m.finished() {
			break
		}
		from := m.reached()
		m.count++
		r.input.readings.Add(from, m.reached(), reading)
	}
	r.input.readings.Forget(m.reached() - r.longestPending())
	r.feed.now = now
	for _, c := range newest.cutters {
		c.take(nil)
	}
}

// notePayload takes each unit of the run's stream.
func (r *Run) notePayload(u mpegts.Unit) {
	payload := &r.input.payload
	switch {
	case u.Stream.Kind == mpegts.Sound:
		r.input.framer.Cut(u, func(shown timeline.PTS, frame []byte) { payload.Add(r.timeOf(shown), true, frame) })
	case u.Timed:
		payload.Add(r.timeOf(u.PTS), u.Key, u.Data)
	default:
		payload.Continue(u.Data)
	}
	payload.Forget(r.input.to - r.longestPending())
}

// measuredTime returns what slot n's readings cover. That is all that its bytes depend on: frames of sound overlap,
// and an AAC encoder looks one further ahead to choose its window.
func (c *cutter) measuredTime(n timeline.Slot) (from, to time.Duration) {
	g := &c.track.Grid
	if c.run.lane == picturesLane {
		return g.Segment.Times(n), g.Segment.Times(n + 1)
	}
	ahead := int64(2)
	if c.isDolby() {
		ahead = 1
	}
	return g.FrameTime(g.FirstFrame(n) - 1), g.FrameTime(g.FirstFrame(n+1) + ahead)
}

// awaitsReadings reports whether some of slot n's are still to come. Pictures also need the one after the slot,
// since nothing else tells the first frame of a still from the programme.
func (c *cutter) awaitsReadings(n timeline.Slot) bool {
	_, end := c.measuredTime(n)
	known := true
	if c.run.lane == picturesLane {
		_, known = c.input.readings.StaysAfter(end)
	}
	return slices.ContainsFunc(c.input.meters, func(m *meter) bool { return !m.finished() && (m.reached() < end || !known) })
}

// evidenceBefore returns what goes before the chunk that ends with a frame: nothing, unless that is its slot's last.
func (c *cutter) evidenceBefore(last int64) []byte {
	g := &c.track.Grid
	n := g.SlotOf(last)
	if !c.run.statesEvidence || last+1 < g.FirstFrame(n+1) {
		return nil
	}
	from, to := c.measuredTime(n)
	e := c.input.readings.Of(from, to)
	// Stores take copies of the same payload for equally good, so it must cover all that was measured.
	// The picture after the slot is left out: sites with the same last picture are as good, whatever follows it.
	if c.run.lane == picturesLane {
		from, to = g.FrameTime(g.FirstFrame(n)), g.FrameTime(last)+offGrid
		e.Pictures = c.input.payload.Count(from-offGrid, to)
	} else {
		to -= offGrid
	}
	e.Samples = c.input.payload.Samples([2]time.Duration{from + offGrid, g.FrameTime((g.FirstFrame(n)+last)/2) + offGrid})
	e.Fingerprint, e.Size = c.input.payload.Of(from+offGrid, to)
	e.Measured, e.Input, e.Anchor = true, uint8(c.run.feed.which), c.run.anchorIn(n).ID()
	c.evidence = &e
	return cmsd.AppendBox(nil, e)
}
