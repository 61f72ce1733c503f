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
	Misfit                  // a track is copied, and the feed is not as that needs

	Conditions // how many there are
)

func (c Condition) String() string {
	names := []string{"working", "no packets", "not MPEG-TS", "no such programme", "no such stream", "no anchor", "no keyframe", "ffmpeg failing", "port in use", "two senders", "cannot be copied"}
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
	// Concealed says what has been made up for, if anything. Detail ends with it.
	Concealed string
	Tracks    []int // those that are not being made, by their position in the channel; none if it is Working
}

// Status says how an input stood at the last call. It changes nothing.
func (t *Transcoder) Status(input anchor.Input) Status {
	s := t.feeds[input].status()
	s.Detail = strings.Join(strings.Fields(s.Detail), " ")
	s.Detail = strings.ToValidUTF8(s.Detail[:min(len(s.Detail), MaxDetail)], "")
	return s
}

// Receives reports whether packets arrive at one of its Addresses.
func (t *Transcoder) Receives(at config.FeedAddress) bool {
	return slices.ContainsFunc(t.all(), func(f *feed) bool { return f.source.Address == at && f.status().Condition != NoPackets })
}

func (f *feed) status() Status {
	all := f.tracksWhere(func(int) bool { return true })
	lately := func(at time.Duration) bool { return at != 0 && f.now.Mono-at < silence }
	switch {
	case !lately(f.receivedAt):
		return Status{Condition: NoPackets, Detail: "nothing arrives at the feed's address", Tracks: all}
	case !f.reading:
		return Status{Condition: NoAnchor, Detail: "packets arrive, and the site's store has not answered", Tracks: all}
	case !lately(f.tabledAt) && !slices.ContainsFunc(f.streams, f.heard):
		return Status{Condition: NotMPEGTS, Detail: "what arrives has no MPEG-TS tables", Tracks: all}
	case len(f.streams) == 0:
		return Status{Condition: NoProgramme, Detail: f.demuxer.Programmes().WhyNone(), Tracks: all}
	case f.video == nil || !f.heard(f.video):
		return Status{Condition: NoStream, Detail: f.whyNoStream("H.264, HEVC or MPEG-2 pictures", f.pictures, mpegts.Pictures), Tracks: all}
	case f.clock.begun && !f.clock.timed:
		return Status{Condition: NoAnchor, Detail: "the stores have no anchor for these timestamps; see whether the other sites get the same feed", Tracks: all}
	}
	failing := f.tracksWhere(func(i int) bool { return f.failures[f.laneOf(i)] != "" && f.sourceOf(f.laneOf(i)) != nil })
	unfed, misfits := f.unfedTracks(), f.tracksWhere(func(i int) bool { return f.misfits[i] != "" })
	switch {
	case len(unfed) > 0 && !f.conceals():
		t := &f.cfg.Tracks[unfed[0]]
		sought := fmt.Sprintf("%s sound in %s for track %s", cmp.Or(t.Role, "main"), cmp.Or(t.Language, "any language"), t.Name)
		if t.PID != 0 {
			sought = "sound for track " + t.Name
		}
		return Status{Condition: NoStream, Detail: f.whyNoStream(sought, f.sounds[unfed[0]], mpegts.Sound), Tracks: unfed}
	case len(unfed) > 0 && f.whySoundIsFar() != "":
		return Status{Condition: NoStream, Detail: f.whySoundIsFar(), Tracks: unfed}
	case len(misfits) > 0:
		return Status{Condition: Misfit, Detail: f.misfits[misfits[0]], Tracks: misfits}
	case len(failing) > 0:
		return Status{Condition: FFmpegFailing, Detail: f.failures[f.laneOf(failing[0])], Tracks: failing}
	case f.onAir() && f.now.Mono-f.encodingAt >= sayEvery:
		return Status{Condition: NoKeyframe, Detail: "the feed has pictures, and no keyframe to start from", Tracks: all}
	}
	detail := fmt.Sprintf("programme %d, %dx%d", f.demuxer.Programmes().Chosen, f.form.Width, f.form.Height)
	if track, loses := f.losesHDR(); loses {
		detail += fmt.Sprintf("; its HDR is converted to SDR, since track %s declares no colour", track)
	}
	concealed := f.concealed.String()
	if concealed != "" {
		concealed = "; " + concealed
	}
	if len(unfed) > 0 {
		concealed += "; track " + f.cfg.Tracks[unfed[0]].Name + " is silent, since the feed lacks its sound"
	}
	return Status{Detail: detail + concealed, Concealed: concealed}
}

// tracksWhere picks from the tracks that are made from the feed now.
func (f *feed) tracksWhere(picks func(track int) bool) (tracks []int) {
	n := max(f.current(), f.cfg.First)
	for i, t := range f.cfg.Tracks {
		if t.Kind != config.Text && f.cfg.Carries(i, n) && picks(i) {
			tracks = append(tracks, i)
		}
	}
	return tracks
}

// whyNoStream names what was sought, and the streams of that kind which the programme has instead.
func (f *feed) whyNoStream(sought string, c choice, kind mpegts.Kind) string {
	if c.stream != nil {
		return fmt.Sprintf("no %s: pid %d is listed, and is empty, scrambled or far out of time", sought, c.stream.PID)
	}
	if c.pid != 0 {
		sought += fmt.Sprint(" on pid ", c.pid)
	}
	var listed []string
	for _, s := range f.streams {
		if s.Kind == kind {
			listed = append(listed, s.String()+f.takenBy(s))
		}
	}
	return fmt.Sprintf("no %s; the programme has %s", sought, cmp.Or(strings.Join(listed, ", "), "none"))
}

// takenBy names the audio track that has a stream, since that keeps tracks of another role or language from taking it.
func (f *feed) takenBy(s *mpegts.Stream) string {
	takers := f.tracksWhere(func(i int) bool { return i < len(f.sounds) && f.sounds[i].stream == s })
	if len(takers) == 0 {
		return ""
	}
	return " taken by " + f.cfg.Tracks[takers[0]].Name
}
