//go:build system

package transcodernode

import (
	"bytes"
	"flag"
	"math/rand/v2"
	"strings"
	"testing"

	"lockstep/internal/encoder/ffmpeg"
	"lockstep/internal/media/mpegts"
)

var spliceStep = flag.Int("splice-step", 11, "try a splice after every so many pictures")

// doubtAfter returns the doubt that a splice raises after some units, the last of which is replaced by data.
func doubtAfter(units []mpegts.Unit, data []byte) (doubt mpegts.Doubt, raised bool) {
	var m mpegts.Muxer
	last := units[len(units)-1]
	stream := m.AppendTables(nil, []*mpegts.Stream{last.Stream})
	for _, u := range units[:len(units)-1] {
		stream = m.AppendUnit(stream, u, 0)
	}
	// Zeros before the picture make it fill its last packet, and then its length is struck out.
	const header, payload = 19, mpegts.PacketSize - 4
	last.Data = append(make([]byte, payload-(header+len(data))%payload), data...)
	at := len(stream)
	stream = m.AppendUnit(stream, last, 0)
	stream[at+8], stream[at+9] = 0, 0
	last.Data = []byte{1}
	next := m.AppendUnit(nil, last, 0)
	next[3], next[5] = next[3]^8, 0x80
	d := mpegts.Demuxer{OnDoubt: func(d mpegts.Doubt) { doubt, raised = d, true }}
	_, _ = d.Write(append(stream, next...))
	return doubt, raised
}

func encode(t *testing.T, source, options string) (units []mpegts.Unit) {
	cmd := ffmpeg.Command(t.Context(), strings.Fields("-v error -f lavfi -i "+source+" -frames 31 -threads 1 -b:v 900k -g 12 "+options+" -f mpegts -")...)
	cmd.Stdout = &mpegts.Demuxer{OnUnit: func(u mpegts.Unit) { units = append(units, u) }}
	if err := ffmpeg.Run(cmd); err != nil || len(units) < 30 {
		t.Fatal(len(units), err)
	}
	return units
}

// decoded returns the sums of all the frames of some units and one more, with the rows that are only predicted from.
func decoded(t *testing.T, units []mpegts.Unit, last []byte) string {
	var stream, sums bytes.Buffer
	for _, u := range units {
		stream.Write(u.Data)
	}
	stream.Write(last)
	cmd := ffmpeg.Command(t.Context(), strings.Fields("-v error -threads 1 -flags2 +ignorecrop -i - -fps_mode passthrough -f framecrc -")...)
	cmd.Stdin, cmd.Stdout = &stream, &sums
	if err := ffmpeg.Run(cmd); err != nil {
		t.Fatal(err)
	}
	return sums.String()
}

func TestAWholePictureIsToldFromOneThatIsCutShort(t *testing.T) {
	const padded, extended = "padded HEVC", "HEVC of a profile that only ffmpeg reads"
	for name, options := range map[string]string{
		"MPEG-2":                  "-c:v mpeg2video -bf 2",
		"MPEG-2 interlaced 4:2:2": "-c:v mpeg2video -bf 2 -flags +ildct+ilme -pix_fmt yuv422p",
		"CABAC":                   "-c:v libx264",
		"CABAC in slices":         "-c:v libx264 -x264-params slices=4:open-gop=1:interlaced=1 -pix_fmt yuv422p10le",
		"CABAC, thinly coded":     "-c:v libx264 -b:v 60k",
		"CAVLC":                   "-c:v libx264 -x264-params cabac=0",
		"CAVLC in slices":         "-c:v libx264 -x264-params cabac=0:slices=4",
		"a mid-grey corner":       "-c:v libx264 -x264-params slices=4:open-gop=1 -vf geq=if(gt(Y\\,128)\\,128\\,p(X\\,Y)):128:128",
		padded:                    "-c:v libx265 -x265-params log-level=error",
		extended:                  "-c:v libx265 -x265-params slices=3:log-level=error",
		"HEVC in slices":          "-c:v libx265 -x265-params slices=3:log-level=error",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			units := encode(t, "testsrc2=320x184,noise=alls=12:allf=t", options)
			for i, u := range units {
				const sequenceSet = "\x00\x00\x01\x42\x01\x01"
				switch name {
				case padded:
					units[i].Data = append(u.Data, 0xaa, 0xaa)
				case extended:
					units[i].Data = bytes.Replace(u.Data, []byte(sequenceSet+"\x01"), []byte(sequenceSet+"\x05"), 1)
				}
			}
			dice := rand.New(rand.NewPCG(1, 2))
			for i := 0; i < len(units); i += *spliceStep {
				data := units[i].Data
				for how, size := range map[string]int{
					"whole":              len(data),
					"by a few bytes":     len(data) - 1 - dice.IntN(10),
					"by up to 6 packets": max(len(data)-11-dice.IntN(6*184), len(data)/2),
					"between slices":     bytes.LastIndex(data, []byte{0, 0, 1}),
				} {
					doubt, whole := doubtAfter(units[:i+1], data[:size])
					if whole {
						whole, _ = isWhole(t.Context(), doubt)
					}
					// The last byte or two of a slice may say no more than that it ends.
					isHarmless := func() bool { return decoded(t, units[:i], data[:size]) == decoded(t, units[:i], data) }
					if !whole && size == len(data) || whole && size < len(data) && !isHarmless() {
						t.Errorf("picture %d, %s (%d bytes of %d): taken for whole is %v", i, how, size, len(data), whole)
					}
				}
			}
		})
	}
}
