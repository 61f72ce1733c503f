package presentation

import (
	"bytes"
	"cmp"
	"fmt"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/slate"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Source says how a format is known. Each is better evidence than the one before. The numbers are a released format.
type Source uint8

const (
	// Assumed is H.264 or stereo AAC, for a track of which nothing is known.
	Assumed Source = iota
	// Declared formats are made from the operator's word.
	Declared
	// Agreed formats are what two sites' encoders have said that they will send.
	Agreed
	// Published formats are those of decided media, which two sites have accepted.
	Published
)

// maxInitBytes bounds a record. A longer init segment is recorded as one that Lockstep makes in the same format.
const maxInitBytes = 16 << 10

// Format is how a track is coded from a slot on. It is an init segment, since no shorter description covers every layout of sound.
type Format struct {
	Track  uint8
	From   timeline.Slot
	Source Source
	Init   []byte // canonical, so it states how late the track is presented

	// These follow from Init.
	Digest  outcome.Digest
	Parsed  cmaf.Init
	silence []byte // the init segment of its slate, for sound
}

// NewFormat returns the format of one of a track's canonical init segments.
func NewFormat(ch *config.Channel, track int, from timeline.Slot, source Source, init []byte) (Format, error) {
	f := Format{Track: uint8(track), From: from, Source: source, Init: init}
	err := f.parse()
	if err != nil || len(init) <= maxInitBytes {
		return f, err
	}
	t := &ch.Tracks[track]
	return f.restated(t, Slate(t, f.Parsed).Init(), f.Parsed.Delay, f.Parsed.Colour)
}

func (f *Format) parse() (err error) {
	f.Digest = outcome.DigestOf(f.Init)
	f.Parsed, err = cmaf.ParseInit(f.Init)
	if err == nil && f.Parsed.Kind == cmaf.Audio {
		f.silence = slate.SilenceInit(f.Parsed)
	}
	return err
}

func (f Format) restated(t *config.Track, init []byte, delay int64, colour cmaf.Colour) (_ Format, err error) {
	f.Init, err = cmaf.Restated(init, t.Grid.Timescale, delay, colour)
	if err != nil {
		return f, err
	}
	err = f.parse()
	return f, err
}

// Slate returns a track's slate in the format of an init segment.
func Slate(t *config.Track, like cmaf.Init) slate.Track {
	return slate.Track{Grid: t.Grid, Width: t.Width, Height: t.Height}.Following(like)
}

// Alike reports whether two formats are one: players cross between them, and they have the same slate. The init segments
// of two sites' encoders usually differ, and are alike.
func (f Format) Alike(other Format) bool {
	a, b := &f.Parsed, &other.Parsed
	sameDepth := a.TenBitSlate == b.TenBitSlate || f.Source == Agreed // either site's is better than no format
	return f.Digest == other.Digest || Barrier(a, b) == "" && a.Delay == b.Delay && sameDepth && bytes.Equal(f.silence, other.silence)
}

// Under returns the format as a declaration has it: f itself if it meets that, and otherwise one that differs from it only
// as far as it must. The zero Format stands for H.264 or stereo AAC.
func (f Format) Under(t *config.Track, declared config.Format) (_ Format, err error) {
	was, init := f.Parsed, f.Init
	delay, colour := was.Delay, was.Colour
	if declared.HasDelay {
		delay = t.DelayTicks(declared)
	}
	if init == nil || Misfit(&was, declared) != "" {
		blank := slate.Track{Grid: t.Grid, Width: t.Width, Height: t.Height}
		coded := blank.Coded(string(cmp.Or(declared.Codec, codecOf(&was))), cmp.Or(declared.Layout.Channels(), was.Channels))
		colour = cmp.Or(declared.Colour.CodePoints(), colour)
		coded.Like.TenBitSlate = dynamicRange(colour) != "SDR"
		init = coded.Init()
	} else if delay == was.Delay {
		return f, nil
	}
	return f.restated(t, init, delay, colour)
}

// Barrier names the field in which an init segment differs from another so that players cannot cross from one to the
// other, or returns "". Profile, level, parameter sets and Delay may all change between segments.
func Barrier(own, other *cmaf.Init) string {
	switch {
	case own.Family() != other.Family():
		return differs("codec", own.Family(), other.Family())
	case own.Kind == cmaf.Audio && own.Codec != other.Codec:
		return differs("codec", own.Codec, other.Codec)
	case own.Channels != other.Channels:
		return differs("channel count", own.Channels, other.Channels)
	case own.SampleRate != other.SampleRate:
		return differs("sample rate", own.SampleRate, other.SampleRate)
	case dynamicRange(own.Colour) != dynamicRange(other.Colour):
		return differs("transfer function", dynamicRange(own.Colour), dynamicRange(other.Colour))
	}
	return ""
}

// Misfit is Barrier between an init segment and what is declared.
func Misfit(own *cmaf.Init, declared config.Format) string {
	wanted := declared.Colour.CodePoints()
	switch {
	case declared.Codec != "" && codecOf(own) != declared.Codec:
		return differs("codec", cmp.Or(string(codecOf(own)), own.Codec), declared.Codec)
	case declared.Layout != "" && own.Channels != declared.Layout.Channels():
		return differs("channel count", own.Channels, fmt.Sprintf("%d (%s)", declared.Layout.Channels(), declared.Layout))
	case declared.Colour != "" && dynamicRange(own.Colour) != dynamicRange(wanted):
		return differs("transfer function", dynamicRange(own.Colour), dynamicRange(wanted))
	}
	return ""
}

func differs(field string, own, other any) string {
	return fmt.Sprintf("%s is %v; expected %v", field, own, other)
}

var (
	codecsByFamily = map[string]config.Codec{"H.264": config.H264, "HEVC": config.HEVC, "AC-3": config.AC3, "E-AC-3": config.EAC3}
	formsOfAAC     = map[string]config.Codec{"mp4a.40.2": config.AAC, "mp4a.40.5": config.HEAAC, "mp4a.40.29": config.HEAACv2}
)

// codecOf returns an init segment's codec as it would be declared, or "" if it cannot be.
func codecOf(in *cmaf.Init) config.Codec {
	if in.Codec == "" {
		return ""
	}
	return cmp.Or(codecsByFamily[in.Family()], formsOfAAC[in.Codec])
}

func dynamicRange(c cmaf.Colour) string {
	switch c.Transfer {
	case config.PQ.CodePoints().Transfer:
		return "PQ"
	case config.HLG.CodePoints().Transfer:
		return "HLG"
	}
	return "SDR"
}
