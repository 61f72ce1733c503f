package ingest

import (
	"bytes"
	"errors"
	"slices"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/store"
)

// samplesPerFrame is what one frame of each audio codec may hold.
var samplesPerFrame = map[string][]int64{
	"AAC":    {1024, 2048, 960, 1920, 512, 480},
	"AC-3":   {1536},
	"E-AC-3": {1536, 768, 512, 256},
}

// aacCodecs is the forms of AAC. Its sample entry may also hold MP3, Vorbis, DTS and more.
var aacCodecs = []string{
	"mp4a.40.1", "mp4a.40.2", "mp4a.40.3", "mp4a.40.4", "mp4a.40.5", "mp4a.40.17", "mp4a.40.23", "mp4a.40.29", "mp4a.40.39", "mp4a.40.42",
	"mp4a.66", "mp4a.68",
}

// encoding is an init segment from an encoder that fits its track. It never changes.
type encoding struct {
	cmaf.Init
	sent      []byte
	canonical []byte // with no Delay
	timescale int64  // of that
	digest    outcome.Digest
}

// newEncoding parses an init segment and checks it against the cluster file.
func newEncoding(ch *config.Channel, track *config.Track, segment []byte) (*encoding, error) {
	in, err := cmaf.ParseInit(segment)
	e := &encoding{Init: in, sent: segment, timescale: track.Grid.Timescale}
	if err == nil {
		e.canonical, err = cmaf.Canonical(segment, track.Grid.Timescale, 0)
		e.digest = outcome.DigestOf(e.canonical)
	}
	rate := track.Grid.Rate
	fitsRate := func(samples int64) bool { return samples*rate.Num == int64(in.SampleRate)*rate.Den }
	switch {
	case errors.Is(err, cmaf.ErrUnsupported):
		return nil, err
	case err != nil:
		return nil, refuse(ErrBroken, "%w", err)
	case in.Family() == "AAC" && !slices.Contains(aacCodecs, in.Codec):
		return nil, refuse(cmaf.ErrUnsupported, "audio codec %s; expected AAC, AC-3 or E-AC-3", in.Codec)
	case in.Kind != string(track.Kind):
		return nil, refuse(ErrInit, "this one is %s; expected %s for track %s", in.Kind, track.Kind, track.Name)
	case track.Kind == config.Text && in.Family() != track.Codec:
		return nil, refuse(ErrInit, "this one's codec is %s; expected %s for track %s", in.Family(), track.Codec, track.Name)
	case track.Kind == config.Video && (in.Width != track.Width || in.Height != track.Height):
		return nil, refuse(ErrInit, "this one's width and height are %dx%d; expected %dx%d for track %s", in.Width, in.Height, track.Width, track.Height, track.Name)
	case track.Kind == config.Audio && ch.External && !slices.ContainsFunc(samplesPerFrame[in.Family()], fitsRate):
		return nil, refuse(ErrInit, "this one is %s at a sample rate of %d; track %s has the rate %s, which should be %d/%d",
			in.Family(), in.SampleRate, track.Name, rate, in.SampleRate, samplesPerFrame[in.Family()][0])
	}
	return e, nil
}

// published returns the canonical init segment for copies that are presented delay ticks late, and its digest.
func (e *encoding) published(gate config.Gate, delay int64) ([]byte, outcome.Digest) {
	colour := e.Colour
	if e.ColourWasMissed && !gate.Writes(outcome.Recorded) { // a store of c35a30af would take its own encoder for another format
		colour = cmaf.Colour{}
	}
	if delay == 0 && colour == e.Colour {
		return e.canonical, e.digest
	}
	segment, _ := cmaf.Restated(e.canonical, e.timescale, delay, colour) // it has been through once
	return segment, outcome.DigestOf(segment)
}

// announced returns the init segment that the other sites are told of.
func (e *encoding) announced(gate config.Gate) []byte {
	segment, _ := e.published(gate, 0)
	return segment
}

// barrier is presentation.Barrier to another init segment, if there is one.
func (e *encoding) barrier(segment []byte) string {
	if segment == nil || bytes.Equal(segment, e.canonical) {
		return ""
	}
	other, err := cmaf.ParseInit(segment)
	if err != nil {
		return ""
	}
	return presentation.Barrier(&e.Init, &other)
}

// checkRivals refuses an encoding that players could not cross to. What two sites' encoders send outranks
// what is on air, so one wrong encoder cannot hold a track against the others by being first.
// contested is whether the other sites need to hear of this one.
func (e *encoding) checkRivals(rivals store.RivalInits) (contested bool, err error) {
	var against []string
	for _, segment := range rivals.Sites {
		if barrier := e.barrier(segment); barrier != "" {
			against = append(against, barrier)
		}
	}
	onAir, seconded := e.barrier(rivals.OnAir), len(against) < len(rivals.Sites)
	switch {
	case onAir != "" && !seconded:
		err = refuse(ErrInit, "this one's %s, which is on air; players cannot cross that change", onAir)
	case len(against) == outcome.Sites-1 && against[0] == against[1]:
		err = refuse(ErrInit, "this one's %s, as both other sites send; players cannot cross that change", against[0])
	}
	return onAir != "", err
}
