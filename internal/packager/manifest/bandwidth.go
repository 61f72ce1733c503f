package manifest

import (
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// withHeadroom allows for segments that are larger than a track's average.
func withHeadroom(bitrate int64) int64 { return bitrate + (bitrate+4)/5 }

// A track's bitrate is that of its samples. These allow for the boxes around them, which do not shrink with it.
const (
	soundBoxesRate  = 16_000 // bits a second, in fragments of a tenth of a second
	pictureBoxBytes = 112    // of a fragment with one picture

	// What encryption adds to a fragment. One may hold a single frame.
	encryptedSoundBytes   = 89
	encryptedPictureBytes = 144 + 6*8 // with eight slices
)

// perFrame returns the bitrate of so many bytes in each of a track's frames.
func perFrame(t *config.Track, bytes int64) int64 {
	return (8*bytes*t.Grid.Rate.Num/t.Grid.Rate.Den + 999) / 1000 * 1000
}

// StatedPeak returns the bitrate that the cluster file lets a track's clear segments reach in the slots [from, to).
func StatedPeak(ch *config.Channel, track int, from, to timeline.Slot) int64 {
	return peakOver(ch, track, ch.HighestBitrate(track, from, to))
}

// samplesPeak allows for no boxes, and is all that 1de96a6f stated.
func samplesPeak(t *config.Track, average int64) int64 {
	if t.PeakBitrate > 0 {
		return average * t.PeakBitrate / t.Bitrate
	}
	return withHeadroom(average)
}

func peakOver(ch *config.Channel, track int, average int64) int64 {
	switch t := &ch.Tracks[track]; {
	case t.PeakBitrate > 0:
		return samplesPeak(t, average)
	case ch.External && t.Kind == config.Audio:
		return max(withHeadroom(average), average+soundBoxesRate)
	case ch.External && t.Kind == config.Video:
		return max(withHeadroom(average), average+perFrame(t, pictureBoxBytes))
	}
	return withHeadroom(average)
}

// encryptionRate returns the most that encryption adds to a track's bitrate.
func (l *Listing) encryptionRate(track int) int64 {
	switch t := &l.Channel.Tracks[track]; {
	case !l.Channel.Encrypts(track) || l.Output == AsRecorded:
		return 0
	case t.Kind == config.Audio:
		return perFrame(t, encryptedSoundBytes)
	default:
		return perFrame(t, encryptedPictureBytes)
	}
}

// decidedBitrate returns a track's bitrate by a row's presentation record.
func decidedBitrate(ch *config.Channel, inits outcome.Inits, track int, row outcome.Row) int64 {
	name := row.RecordName()
	if changed := DecodedRecord(name.Digest, inits[name]).Bitrates; track < len(changed) && changed[track] > 0 {
		return changed[track]
	}
	return ch.Tracks[track].Bitrate
}

// bandwidth returns a Representation's, which must not change while its Period grows.
func (w periodWriter) bandwidth(track int) int64 {
	if !Corrected([]outcome.Row{w.row}, w.Inits) {
		return samplesPeak(&w.Channel.Tracks[track], w.Channel.HighestBitrate(track, w.listedFrom, w.listedTo))
	}
	return peakOver(w.Channel, track, decidedBitrate(w.Channel, w.Inits, track, w.row)) + w.encryptionRate(track)
}

// Bitrate returns the rate of a track's segment in a row of one slot.
func Bitrate(ch *config.Channel, track int, row outcome.Row) int64 {
	g := &ch.Tracks[track].Grid
	ticks := g.Frames(row.From) * g.FrameTicks
	return (8*int64(row.Tracks[track].Size)*g.Timescale + ticks - 1) / ticks
}

// peak returns a rate that no listed segment of a track exceeds. Above the stated peak it rises in
// steps, so that it seldom changes. Folded rows have no sizes, and get the stated peak.
func (l *Listing) peak(track int) int64 {
	peak, added := StatedPeak(l.Channel, track, l.from(), l.to()), l.encryptionRate(track)
	if !l.corrected() {
		peak, added = samplesPeak(&l.Channel.Tracks[track], l.Channel.HighestBitrate(track, l.from(), l.to())), 0
	}
	for _, row := range l.Rows {
		for rate := Bitrate(l.Channel, track, row); peak < rate; {
			peak = withHeadroom(max(peak, 1))
		}
	}
	return peak + added
}
