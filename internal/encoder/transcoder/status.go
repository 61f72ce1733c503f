package transcoder

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
)

// Condition is what a channel is getting, or why it makes nothing of some tracks.
type Condition uint8

// The conditions. Their numbers go between nodes, so a new one is added at the end.
const (
	Working       Condition = iota
	NoPackets               // nothing arrives
	NotMPEGTS               // what arrives is no transport stream, or has no tables
	NoProgramme             // the channel's programme is not there, or there are several and it names none
	NoStream                // a track's stream is not listed, or brings nothing
	NoAnchor                // the voters have not said where the feed's timestamps belong
	NoKeyframe              // pictures arrive, and none to start from
	FFmpegFailing           // it has ended or fallen behind, and has made no slot since
	PortInUse               // the input cannot be opened; only the host knows that
	TwoSenders              // one is ignored, and it may be the right one; only the host knows that too

	Conditions // how many there are
)

func (c Condition) String() string {
	names := []string{"working", "no packets", "not MPEG-TS", "no such programme", "no such stream", "no anchor", "no keyframe", "ffmpeg failing", "port in use", "two senders"}
	if int(c) >= len(names) {
		return fmt.Sprint("condition ", uint8(c))
	}
	return names[c]
}

// MaxDetail is the most bytes in a Status's Detail.
const MaxDetail = 240

// Status is a channel's Condition. Of several, it has the one that lies furthest upstream.
type Status struct {
	Condition Condition
	// Detail is one line for an operator. It may quote the feed or ffmpeg, so it is text from outside.
	Detail string
	Tracks []int // those that are not being made, by their position in the channel; none if it is Working
}

// Status says how an input stood at the last call. It changes nothing.
func (t *Transcoder) Status(input anchor.Input) Status {
	s := t.feeds[input].status()
	s.Detail = strings.Join(strings.Fields(s.Detail), " ")
	s.Detail = strings.ToValidUTF8(s.Detail[:min(len(s.Detail), MaxDetail)], "")
	return s
}

func (ch *Channel) status() Status {
	all := ch.tracksWhere(func(int) bool { return true })
	lately := func(at time.Duration) bool { return at != 0 && ch.now.Mono-at < silence }
	switch {
	case !lately(ch.receivedAt):
		return Status{Condition: NoPackets, Detail: "nothing arrives at the feed's address", Tracks: all}
	case !ch.reading:
		return Status{Condition: NoAnchor, Detail: "packets arrive, and the site's store has not answered", Tracks: all}
	case !lately(ch.tabledAt) && !slices.ContainsFunc(ch.streams, ch.heard):
		return Status{Condition: NotMPEGTS, Detail: "what arrives has no MPEG-TS tables", Tracks: all}
	case len(ch.streams) == 0:
		return Status{Condition: NoProgramme, Detail: ch.demuxer.Programmes().WhyNone(), Tracks: all}
	case ch.video == nil || !ch.heard(ch.video):
		return Status{Condition: NoStream, Detail: ch.whyNoStream("H.264, HEVC or MPEG-2 pictures", ch.pictures, mpegts.Pictures), Tracks: all}
	case ch.clock.begun && !ch.clock.timed:
		return Status{Condition: NoAnchor, Detail: "the stores have no anchor for these timestamps; see whether the other sites get the same feed", Tracks: all}
	}
	failing := ch.tracksWhere(func(i int) bool { return ch.failures[ch.laneOf(i)] != "" && ch.sourceOf(ch.laneOf(i)) != nil })
	unfed := ch.tracksWhere(func(i int) bool { return ch.sourceOf(ch.laneOf(i)) == nil })
	switch {
	case len(unfed) > 0:
		t := &ch.cfg.Tracks[unfed[0]]
		sought := fmt.Sprintf("%s sound in %s for track %s", cmp.Or(t.Role, "main"), cmp.Or(t.Language, "any language"), t.Name)
		if t.PID != 0 {
			sought = "sound for track " + t.Name
		}
		return Status{Condition: NoStream, Detail: ch.whyNoStream(sought, ch.sounds[unfed[0]], mpegts.Sound), Tracks: unfed}
	case len(failing) > 0:
		return Status{Condition: FFmpegFailing, Detail: ch.failures[ch.laneOf(failing[0])], Tracks: failing}
	case ch.onAir() && ch.now.Mono-ch.encodingAt >= sayEvery:
		return Status{Condition: NoKeyframe, Detail: "the feed has pictures, and no keyframe to start from", Tracks: all}
	}
	return Status{Detail: fmt.Sprintf("programme %d, %dx%d", ch.demuxer.Programmes().Chosen, ch.form.Width, ch.form.Height)}
}

// tracksWhere picks from the tracks that are made from the feed now.
func (ch *Channel) tracksWhere(picks func(track int) bool) (tracks []int) {
	n := max(ch.current(), ch.cfg.First)
	for i, t := range ch.cfg.Tracks {
		if t.Kind != config.Text && ch.cfg.Carries(i, n) && picks(i) {
			tracks = append(tracks, i)
		}
	}
	return tracks
}

// whyNoStream names what was sought, and the streams of that kind which the programme has instead.
func (ch *Channel) whyNoStream(sought string, c choice, kind mpegts.Kind) string {
	if c.stream != nil {
		return fmt.Sprintf("no %s: pid %d is listed, and is empty, scrambled or far out of time", sought, c.stream.PID)
	}
	if c.pid != 0 {
		sought += fmt.Sprint(" on pid ", c.pid)
	}
	var listed []string
	for _, s := range ch.streams {
		if s.Kind == kind {
			listed = append(listed, s.String()+ch.takenBy(s))
		}
	}
	return fmt.Sprintf("no %s; the programme has %s", sought, cmp.Or(strings.Join(listed, ", "), "none"))
}

// takenBy names the audio track that has a stream, since that keeps tracks of another role or language from taking it.
func (ch *Channel) takenBy(s *mpegts.Stream) string {
	takers := ch.tracksWhere(func(i int) bool { return i < len(ch.sounds) && ch.sounds[i].stream == s })
	if len(takers) == 0 {
		return ""
	}
	return " taken by " + ch.cfg.Tracks[takers[0]].Name
}
