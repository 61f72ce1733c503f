package slate

import "lockstep/internal/media/cmaf"

// Following returns the track's slate in the format of an init segment, and presented as late as that states.
func (t Track) Following(like cmaf.Init) Track {
	t.Like, t.Plain, t.late = like, false, like.Delay
	return t
}

// Coded returns the track's slate in a codec, as the cluster file names it, and with so many channels of sound.
// It is H.264 or stereo AAC as far as those say nothing, or cannot be had at the track's rate.
func (t Track) Coded(codec string, channels int) Track {
	configuration, known := map[int]Format{1: 1, 2: 2, 3: 3, 4: 4, 5: 5, 6: 6, 8: 7}[channels]
	if !known {
		configuration = 2
	}
	format := aacFormats + configuration
	switch codec {
	case "hevc":
		format = hevcFormat
	case "he-aac":
		format += leadingSBR * 16
	case "he-aac-v2":
		format = aacFormats + leadingPS*16 + 1
	case "ac3", "eac3":
		format = t.dolbyFormat(codec == "eac3", channels)
	}
	coded, ok := t.In(format)
	if !ok || t.Width > 0 && format != hevcFormat {
		coded, _ = t.In(t.Usual())
	}
	return coded
}

func (t Track) dolbyFormat(enhanced bool, channels int) Format {
	const samplesPerFrame, threeAndTwo = 1536, 7
	modeAndLFE, known := map[int]Format{1: mono << 1, 6: threeAndTwo<<1 | 1}[channels]
	if !known {
		modeAndLFE = stereo << 1
	}
	format := dolbyFormats | modeAndLFE
	if enhanced {
		format |= 1 << 6
	}
	for code, rate := range dolbyRates {
		if int64(rate)*t.Grid.Rate.Den == t.Grid.Rate.Num*samplesPerFrame {
			format |= Format(code) << 4
		}
	}
	return format
}
