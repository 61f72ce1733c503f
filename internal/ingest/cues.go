package ingest

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
)

// binarySCTE35 matches the schemes of events whose data is a whole section: urn:scte:scte35:2013:bin, and its like of other years.
func binarySCTE35(scheme string) bool {
	return strings.HasPrefix(scheme, "urn:scte:scte35:") && strings.HasSuffix(scheme, ":bin")
}

// signal hands a store the SCTE-35 among the boxes of a sample or segment that starts at so many ticks. They came with the media at sent.
// The splice is at the event's time: the one in its section is on the clock of whatever fed the encoder.
func signal(incarnation Incarnation, ch *config.Channel, boxes []byte, ticks, sent, timescale int64, offset time.Duration) error {
	start, err := cmaf.TimeOf(ticks, timescale)
	sentAt, sentErr := cmaf.TimeOf(sent, timescale)
	if err = cmp.Or(err, sentErr); err != nil {
		return refuse(ErrBroken, "%w", err)
	}
	events, err := cmaf.Events(boxes, start, timescale)
	if err != nil {
		return refuse(ErrBroken, "%w", err)
	}
	var failed error
	var order uint32
	for _, e := range events {
		if !binarySCTE35(e.Scheme) {
			continue
		}
		s, err := cue.FromSection(e.Data, offset, sentAt+offset)
		if err != nil {
			failed = errors.Join(failed, refuse(ErrBroken, "%w", err))
		} else if s.At, s.Lasts = e.Time+offset, e.Lasts; !s.IsZero() {
			s.Order, order = order, order+1
			if start == 0 {
				s.Sent = 0 // nothing carries it, so the store's clock must say
			}
			failed = errors.Join(failed, incarnation.Do(func(store Store, now timeline.Instant) error { return store.Signal(ch, s, now) }))
		}
	}
	return failed
}

// signalEvents passes on the emsg boxes that came before a fragment, which starts in that slot at so many ticks.
// A bad one costs no picture.
func (u *Upload) signalEvents(slot timeline.Slot, ticks int64) {
	g := &u.config.Grid
	if u.began == 0 {
		u.began = u.segmentStart(ticks)
	}
	if len(u.events) == 0 || slot < 0 {
		return
	}
	// The boxes have the channel's offset already, where they give a time of their own. The others count from the segment's start.
	published := g.Name(u.Channel.SegmentStart(slot))
	start := max(u.began, published)
	if t := &u.run.typing; t.all && len(t.segments) > 1 && u.began > g.Name(max(slot-u.Channel.Slots(longestSegment), 0))+1 {
		start = u.began // it marks its segments, and did not just open its stream with a styp
	}
	if err := signal(u.Host.Incarnation(), u.Channel, u.events, start, max(start, ticks), g.Timescale, 0); err != nil {
		u.Host.Dropped(u.ref(slot), fmt.Errorf("a cue is ignored, and its segment kept: %w", err))
	}
	if start != published {
		u.events = cmaf.AbsoluteEvents(u.events, start, g.Timescale)
	}
}

// segmentStart returns where the segment starts whose first fragment in this request is at so many ticks, or 1 if that is
// not known. A request may bring a later chunk, which has no styp and need not have a keyframe.
func (u *Upload) segmentStart(ticks int64) int64 {
	switch t := u.run; {
	case u.marks.typed:
		t.began = ticks
	case t.typing.all && t.began <= ticks:
		return t.began
	case t.typing.all, u.config.Kind == config.Video && !u.samples[0].Sync:
		return 1
	}
	return ticks
}

// EventUpload is one request to an event track. The track is never published and nothing waits for it: only
// its SCTE-35 is kept. Bare emsg boxes of version 1, which need no init segment, are taken too.
type EventUpload struct {
	host    Host
	channel *config.Channel
	tracks  *EventTracks
	name    EventName
	body    body

	init    *cmaf.Init
	samples []cmaf.Sample // from the current one on
	sample  []byte        // what has come of it

	fragments int
	failed    func(error)
}

// NewEventUpload begins a request. failed is told of each cue that is bad, or that the store does not take. The upload goes on.
func NewEventUpload(host Host, ch *config.Channel, tracks *EventTracks, name EventName, failed func(error)) *EventUpload {
	u := &EventUpload{host: host, channel: ch, tracks: tracks, name: name, failed: failed}
	u.body.to = u
	return u
}

// Write takes the next bytes of the body, cut anywhere.
func (u *EventUpload) Write(p []byte) error { return u.body.write(p) }

// Patience is as an Upload's, and starts again with each fragment.
func (u *EventUpload) Patience() (patience time.Duration, turn int) {
	return u.channel.SegmentDuration() + streamGrace, u.fragments
}

// Close says that the body ended as the encoder meant it to.
func (u *EventUpload) Close() error { return u.body.close() }

func (u *EventUpload) initSegment(segment []byte) error {
	in, err := cmaf.ParseEventInit(segment)
	if err != nil {
		return refuse(ErrBroken, "%w", err)
	}
	u.init = &in
	return u.tracks.put(u.host, u.channel, u.name, segment)
}

func (u *EventUpload) segment(bool) {}

func (u *EventUpload) event(emsg []byte) {
	u.body.useful, u.body.since = true, 0
	u.signal(emsg, 0, 1)
}

func (u *EventUpload) fragment(moof []byte) (f cmaf.Fragment, err error) {
	if u.init == nil {
		u.init = u.tracks.initFor(u.host, u.channel, u.name)
	}
	if u.init == nil {
		return f, refuse(ErrInit, "this store has none for the event track; send it, and then this segment again")
	}
	u.samples, u.fragments = nil, u.fragments+1
	if f, err = cmaf.ReadFragment(moof, *u.init, &u.samples); err != nil {
		return f, refuse(ErrBroken, "%w", err)
	}
	if f.DataBytes > MaxHeld {
		return f, refuse(ErrTooLarge, "a fragment has %d bytes of events; the limit is %d", f.DataBytes, MaxHeld)
	}
	return f, nil
}

func (u *EventUpload) data(p []byte) error {
	u.sample = append(u.sample, p...)
	for len(u.samples) > 0 && len(u.sample) >= int(u.samples[0].Size) {
		s := u.samples[0]
		u.signal(u.sample[:s.Size], s.DecodeTime+s.Offset, u.init.Timescale)
		u.samples, u.sample = u.samples[1:], u.sample[s.Size:]
	}
	return nil
}

func (u *EventUpload) signal(boxes []byte, ticks, timescale int64) {
	var offset time.Duration
	u.channel = u.host.Latest(u.channel)
	if u.channel.Offset.Num != 0 {
		offset = u.channel.Offset.Times(1)
	}
	if err := signal(u.host.Incarnation(), u.channel, boxes, ticks, ticks, timescale, offset); err != nil {
		u.failed(err)
	}
}
