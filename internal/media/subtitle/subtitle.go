// Package subtitle makes and reads the segments of text tracks, in WebVTT and in IMSC.
//
// A published segment covers its slot exactly, and depends only on what is shown when. So encoders that
// cut the same words into other fragments, or count in another timescale, give the same bytes.
package subtitle

import (
	"bytes"
	"cmp"
	"errors"
	"regexp"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
)

// Track is what a text track's bytes depend on, beside its words.
type Track struct {
	Grid  timeline.Grid
	Entry string // "wvtt" or "stpp"
}

// Codec returns the track's codec as manifests name it.
func (t Track) Codec() string {
	if t.isWebVTT() {
		return cmaf.WebVTT
	}
	return cmaf.IMSC
}

func (t Track) isWebVTT() bool { return t.Entry == cmaf.WebVTT }

// Init returns the track's one init segment.
func (t Track) Init() []byte { return cmaf.TextInit(t.Codec(), t.Grid.Timescale) }

// Clean returns a sample's data as it is published, or says what is wrong with it.
func (t Track) Clean(data []byte) ([]byte, error) {
	if !t.isWebVTT() {
		return bytes.Clone(data), checkDocument(data)
	}
	cues, err := readCues(data)
	return writeCues(cues), err
}

var paragraph = regexp.MustCompile(`<(\w+:)?p[\s>]`)

// HasWords reports whether a clean sample shows anything.
func (t Track) HasWords(data []byte) bool {
	if t.isWebVTT() {
		return !bytes.Equal(data, writeCues(nil))
	}
	return paragraph.Match(data)
}

// Segment returns slot n's segment. The samples are clean, in order and within the slot. Nothing is shown
// where there is none, so no samples at all make the empty segment that stands in for a gap.
func (t Track) Segment(n timeline.Slot, samples []cmaf.Sample) []byte {
	var all []cmaf.Sample
	reached := t.Grid.Name(n)
	showUntil := func(end int64, data []byte) {
		switch last := len(all) - 1; {
		case end <= reached:
			return
		case last >= 0 && bytes.Equal(all[last].Data, data):
			all[last].Duration += end - reached
		default:
			all = append(all, cmaf.Sample{DecodeTime: reached, Duration: end - reached, Data: data})
		}
		reached = end
	}
	blank := []byte(blankDocument)
	if t.isWebVTT() {
		blank = writeCues(nil)
	}
	for _, s := range samples {
		showUntil(s.DecodeTime, blank)
		showUntil(s.DecodeTime+s.Duration, s.Data)
	}
	showUntil(t.Grid.Name(n+1), blank)
	return cmaf.TextSegment(uint32(n), all)
}

// Cut returns the segment for the ticks [from, to) of some consecutive segments, from slot n's on.
func (t Track) Cut(n timeline.Slot, segments []byte, from, to int64) ([]byte, error) {
	samples, err := cmaf.Samples(segments, cmaf.Init{Kind: cmaf.Text, TrackID: 1})
	var kept []cmaf.Sample
	for _, s := range samples {
		if start, end := max(s.DecodeTime, from), min(s.DecodeTime+s.Duration, to); start < end {
			kept = append(kept, cmaf.Sample{DecodeTime: start, Duration: end - start, Data: s.Data})
		}
	}
	if err != nil || kept == nil {
		return nil, cmp.Or(err, errors.New("the segments have none of that time"))
	}
	return cmaf.TextSegment(uint32(n), kept), nil
}

// Saying returns a segment that shows some plain words in the ticks [from, to) of slot n.
func (t Track) Saying(n timeline.Slot, from, to int64, words string) []byte {
	if t.isWebVTT() {
		return t.Segment(n, []cmaf.Sample{{DecodeTime: from, Duration: to - from, Data: writeCues([]cue{{payload: escaper.Replace(words)}})}})
	}
	start, end := t.Grid.Name(n), t.Grid.Name(n+1)
	return t.Segment(n, []cmaf.Sample{{DecodeTime: start, Duration: end - start, Data: document(t.clock(from), t.clock(to), words)}})
}
