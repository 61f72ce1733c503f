package config

import (
	"fmt"
	"time"
)

// checkSize refuses a channel whose slots from now on would be too large for a store to take, or too small to encode.
func (ch *Channel) checkSize(now time.Time) error {
	for i, t := range ch.Tracks {
		from, to := ch.Span(i)
		from, to = max(from, ch.First, ch.SlotAt(now)), min(to, ch.End)
		bitrate := max(ch.HighestBitrate(i, from, to), t.PeakBitrate)
		if size := bitrate / 8 * ch.Duration().Milliseconds() / 1000; from < to && size > MaxCopy {
			return fmt.Errorf("track %s would have segments of %.1f MiB, and stores take at most %d: lower its bitrate, or shorten the segments",
				t.Name, float64(size)/(1<<20), MaxCopy>>20)
		}
		if least := t.leastBitrate(); from < to && ch.Feed != nil && min(ch.BitrateAt(i, from), ch.BitrateAt(i, to-1)) < least {
			return fmt.Errorf("track %s needs a bitrate of at least %d bits a second: write its unit, as in 128k or 3M", t.Name, least)
		}
	}
	return nil
}

// leastBitrate is far below any that is worth watching, and above the usual ones in kbit/s.
func (t *Track) leastBitrate() int64 {
	if t.Kind == Text {
		return 0
	}
	return max(1000, int64(t.Width*t.Height/50))
}
