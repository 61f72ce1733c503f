package inputs

import (
	"bytes"
	"cmp"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

const (
	// Rate is the pictures a second of every programme and channel, and PerSlot those in a slot.
	Rate, PerSlot = 25, 50

	frame  = time.Second / Rate
	length = 160 * time.Second
	// A picture is a row of upright bars: the bits of its number, those of its programme's Name, and one that is always light.
	numberBits, nameBits = 12, 3
	bars                 = numberBits + nameBits + 1
	dark, light          = 64, 192

	sampleRate = 48000
	// firstPTS is the timestamp of picture 0 as it is encoded.
	firstPTS = 10 * timeline.PTSRate
)

// Programme describes what a head end sends. Each picture shows its number, and the tone gets louder at every
// 25th picture. The zero Programme is healthy H.264 of 192x108.
type Programme struct {
	Name                  int // from 0 to 7; it shows in the pictures and in the tone's pitch
	Black, Frozen, Silent bool
	Stills                bool // it cuts to a still at the last frame of every second slot, for ten frames
	MPEG2                 bool // at 320x180, with AC-3
}

// pitch returns the frequency of a programme's tone, in Hz.
func pitch(name int) int { return 1000 + 500*name }

// markLength returns for how long the tone is loud in a second of the programme. Seconds differ, so that sound which is a whole one out shows.
func markLength(second int) time.Duration { return time.Duration(1+second%7) * 100 * time.Millisecond }

// encoded is a programme's units in the order that they are sent.
type encoded struct {
	streams []*mpegts.Stream
	units   []mpegts.Unit
}

// due returns how long after picture 0 is shown a unit is sent.
func due(u mpegts.Unit) time.Duration { return mpegts.Between(firstPTS, u.DTS) }

var encodings sync.Map // of a Programme, the function that returns it encoded

func (p Programme) encoded() (*encoded, error) {
	once, _ := encodings.LoadOrStore(p, sync.OnceValues(p.encode))
	return once.(func() (*encoded, error))()
}

func (p Programme) encode() (*encoded, error) {
	number, size, codecs := "N", "192:108", "-c:v libx264 -preset veryfast -sc_threshold 0 -c:a mp2"
	if p.Frozen {
		number = "0"
	}
	if p.Stills {
		number = "N*gte(mod(N+1,100),10)"
	}
	if p.MPEG2 {
		size, codecs = "320:180", "-c:v mpeg2video -q:v 3 -sc_threshold 1000000000 -c:a ac3"
	}
	level := fmt.Sprintf("%d+%d*mod(floor((%s+%d)/pow(2,X)),2)", dark, light-dark, number, (p.Name|1<<nameBits)<<numberBits)
	if p.Black {
		level = "0"
	}
	tone := fmt.Sprintf("sin(2*PI*%d*t)*if(lt(mod(t,1),0.1+0.1*floor(t)),0.6,0.2)", pitch(p.Name))
	if p.Silent {
		tone = "0"
	}
	stream, err := ffmpeg(nil, fmt.Sprintf(`-f lavfi -i color=size=%dx2:rate=%d,format=gray,geq='%s',scale=%s:flags=neighbor,setsar=1
		-f lavfi -i aevalsrc='%s':sample_rate=%d:duration=7,aloop=loop=-1:size=%d -t %g %s -threads 1 -pix_fmt yuv420p -g 23 -bf 2 -b:a 96k
		-output_ts_offset %d -mpegts_copyts 1 -pes_payload_size 0 -f mpegts`,
		bars, Rate, level, size, tone, sampleRate, 7*sampleRate, length.Seconds(), codecs, firstPTS/timeline.PTSRate))
	made := &encoded{}
	demuxer := mpegts.Demuxer{
		OnProgramme: func(streams []*mpegts.Stream) { made.streams = streams },
		OnUnit:      func(u mpegts.Unit) { made.units = append(made.units, u) },
	}
	_, _ = demuxer.Write(stream) // it never fails
	slices.SortStableFunc(made.units, func(a, b mpegts.Unit) int { return cmp.Compare(due(a), due(b)) })
	return made, err
}

// ffmpeg returns its standard output. No argument may have a space.
func ffmpeg(input []byte, args string) ([]byte, error) {
	var complaints bytes.Buffer
	cmd := exec.Command("ffmpeg", strings.Fields("-v error -xerror "+args+" -")...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &complaints
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("ffmpeg: %w: %s", err, &complaints)
	}
	return out, nil
}
