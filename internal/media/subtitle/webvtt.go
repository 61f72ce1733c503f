package subtitle

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
)

// cue is what a WebVTT sample shows (ISO/IEC 14496-30). Ids are dropped: they differ between encoders.
type cue struct{ settings, payload string }

// readCues returns a sample's cues, in a form that cannot end a cue or start one in a text file.
func readCues(sample []byte) (cues []cue, err error) {
	for box, err := range cmaf.Boxes(sample) {
		if err != nil {
			return nil, fmt.Errorf("a WebVTT sample: %w", err)
		}
		if box.Type.String() != "vttc" {
			continue
		}
		var c cue
		for field, err := range cmaf.Boxes(box.Body) {
			if err != nil {
				return nil, fmt.Errorf("a WebVTT cue: %w", err)
			}
			switch field.Type.String() {
			case "sttg":
				c.settings = strings.Join(strings.Fields(inert(field.Body)), " ")
			case "payl":
				c.payload = inert(field.Body)
			}
		}
		if !utf8.ValidString(c.settings) || !utf8.ValidString(c.payload) {
			return nil, errors.New("a WebVTT cue is not in UTF-8")
		}
		if c.payload != "" {
			cues = append(cues, c)
		}
	}
	return cues, nil
}

// inert drops blank lines, which would end a cue, and escapes the arrow that would start one.
func inert(text []byte) string {
	lines := strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' || r == '\r' || r == 0 })
	lines = slices.DeleteFunc(lines, func(line string) bool { return strings.TrimSpace(line) == "" })
	return strings.ReplaceAll(strings.Join(lines, "\n"), "-->", "--&gt;")
}

func writeCues(cues []cue) (sample []byte) {
	if len(cues) == 0 {
		return cmaf.AppendBox(nil, "vtte", nil)
	}
	for _, c := range cues {
		var fields []byte
		if c.settings != "" {
			fields = cmaf.AppendBox(fields, "sttg", []byte(c.settings))
		}
		sample = cmaf.AppendBox(sample, "vttc", cmaf.AppendBox(fields, "payl", []byte(c.payload)))
	}
	return sample
}

// File returns slot n's WebVTT segment as the text file that HLS wants.
//
// Cues keep their times since the epoch, for players that ignore the map. Those that follow it want a time
// of MPEG-TS, which wraps every 26.5 hours, so each file maps its own slot's start.
func (t Track) File(n timeline.Slot, segment []byte) ([]byte, error) {
	samples, err := cmaf.Samples(segment, cmaf.Init{Kind: cmaf.Text, TrackID: 1})
	if err != nil {
		return nil, err
	}
	const perMillisecond, wrap = timeline.PTSRate / 1000, 1 << 33
	start := t.Grid.Name(n)
	file := fmt.Appendf(nil, "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:%d,LOCAL:%s\n\n", t.milliseconds(start)*perMillisecond%wrap, t.clock(start))
	for _, s := range samples {
		cues, err := readCues(s.Data)
		if err != nil {
			return nil, err
		}
		for _, c := range cues {
			timing := t.clock(s.DecodeTime) + " --> " + t.clock(s.DecodeTime+s.Duration) + " " + c.settings
			file = fmt.Appendf(file, "%s\n%s\n\n", strings.TrimSpace(timing), c.payload)
		}
	}
	return file, nil
}

// milliseconds rounds down, so that words which start with a frame are up when it is.
func (t Track) milliseconds(ticks int64) int64 { return ticks * 1000 / t.Grid.Timescale }

func (t Track) clock(ticks int64) string {
	ms := t.milliseconds(ticks)
	return fmt.Sprintf("%02d:%02d:%02d.%03d", ms/3_600_000, ms/60_000%60, ms/1000%60, ms%1000)
}
