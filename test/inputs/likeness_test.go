//go:build system

package inputs

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	measuring "lockstep/internal/encoder/evidence"
	"lockstep/internal/store/evidence"
	"lockstep/test/rig"
)

// material is some programmes, as ffmpeg's filter graphs, and the ways to encode each.
type material struct {
	programmes []string
	encodings  []string // the others are compared with the first
	tap        string   // makes what the meter reads
	meter      func() *measuring.Meter
}

const materialLength = 11 * time.Second

func (m material) read(t *testing.T, source []byte, encoding string) *measuring.Readings {
	stream, err := ffmpeg(source, "-filter_threads 1 -i - -threads 1 "+encoding+" -f nut")
	rig.Must(t, err)
	raw, err := ffmpeg(stream, "-threads 1 -filter_threads 1 -i - -threads 1 "+m.tap)
	rig.Must(t, err)
	readings, meter, at := &measuring.Readings{}, m.meter(), time.Duration(0)
	for ; len(raw) >= meter.Size; raw, at = raw[meter.Size:], at+meter.Step {
		readings.Add(at, at+meter.Step, meter.Read(raw[:meter.Size]))
	}
	return readings
}

// verdicts has a "=" for each slot in which two feeds are alike, and an "x" for each other.
func verdicts(a, b *measuring.Readings, slot time.Duration) (text string) {
	for from := time.Second / 2; from+slot < materialLength; from += slot {
		ours, theirs := a.Of(from, from+slot), b.Of(from, from+slot)
		ours.Measured, theirs.Measured, theirs.Fingerprint = true, true, 1
		if evidence.Alike(ours, theirs) {
			text += "="
		} else {
			text += "x"
		}
	}
	return text
}

// check allows a wrong verdict in one slot of four, since it takes three more wrong than right to change what is thought of a site.
func (m material) check(t *testing.T) {
	feeds := make([][]*measuring.Readings, len(m.programmes))
	for i, programme := range m.programmes {
		source, err := ffmpeg(nil, fmt.Sprintf("-filter_complex_threads 1 -filter_complex %s -t %g -c:v rawvideo -pix_fmt yuv420p -c:a pcm_s16le -f nut", programme, materialLength.Seconds()))
		rig.Must(t, err)
		for _, encoding := range m.encodings {
			feeds[i] = append(feeds[i], m.read(t, source, encoding))
		}
	}
	for _, slot := range []time.Duration{2 * time.Second, time.Second / 2} {
		all := map[bool]string{}
		for i := range feeds {
			for j := range feeds {
				for k, feed := range feeds[j] {
					got, wrong := verdicts(feeds[i][0], feed, slot), "="
					if i == j {
						wrong = "x"
					}
					if 4*strings.Count(got, wrong) > len(got) {
						t.Errorf("programme %d against %d with %q, in slots of %v: %s", i, j, m.encodings[k], slot, got)
					}
					if feed != feeds[i][0] {
						all[i == j] += got
					}
				}
			}
		}
		t.Logf("slots of %v: %d of %d are unlike in another encoding, and %d of %d are like another programme",
			slot, strings.Count(all[true], "x"), len(all[true]), strings.Count(all[false], "="), len(all[false]))
	}
}

func TestPicturesAreAlikeOnlyInEncodingsOfOneProgramme(t *testing.T) {
	t.Parallel()
	// Two matches on one striped pitch, where the camera and the players move differently.
	match := func(n int) string {
		return fmt.Sprintf("color=0x307030:s=640x180:r=50,drawgrid=w=80:h=400:t=40:c=0x409040,drawbox=h=30:c=gray:t=fill[pitch];color=white:s=8x20:r=50,split[a][b];"+
			"[pitch][a]overlay=300+90*sin(t+%[1]d):90+50*sin(t/2+%[1]d)[one];[one][b]overlay=320+70*cos(t*%[1]d):100+40*cos(t/3*%[1]d),crop=320:180:160+60*sin(t/(1+%[1]d)+%[1]d):0", n)
	}
	const size, h264 = "s=320x180:r=50", "-c:v libx264 -preset veryfast "
	material{
		programmes: []string{
			"testsrc2=" + size, "testsrc2=" + size + ",scroll=h=0.002", "sierpinski=seed=1:jump=2:" + size, "sierpinski=seed=2:jump=2:" + size,
			"life=seed=1:ratio=0.5:s=32x18:r=5,scale=320:180,fps=50", "life=seed=2:ratio=0.5:s=32x18:r=5,scale=320:180,fps=50", match(1), match(2),
		},
		encodings: []string{
			h264 + "-crf 20",
			h264 + "-crf 36 -s 192x108",
			h264 + "-vf fps=25",
			h264 + "-vf tpad=start=2:start_mode=clone",
			"-c:v mpeg2video -q:v 10 -vf noise=alls=8:allf=t,eq=brightness=0.01:contrast=1.03",
		},
		tap:   "-vf fps=25," + measuring.ThumbnailFilters(320, 180) + " -f rawvideo",
		meter: func() *measuring.Meter { return measuring.PictureMeter(frame) },
	}.check(t)
}

func TestSoundIsAlikeOnlyInEncodingsOfOneProgramme(t *testing.T) {
	t.Parallel()
	programmes := []string{
		"sine=1000", "sine=1500", "anoisesrc=c=pink:a=0.3:seed=1", "anoisesrc=c=brown:a=0.3:seed=2",
		"aevalsrc='0.4*exp(-6*mod(t,0.25))*sin(2*PI*t*220*pow(2,mod(5*floor(4*t),24)/12))'",
		"aevalsrc='0.4*exp(-4*mod(t,0.4))*sin(2*PI*t*220*pow(2,mod(7*floor(2.5*t),24)/12))'",
	}
	filters, err := ffmpeg(nil, "-filters")
	rig.Must(t, err)
	if bytes.Contains(filters, []byte(" flite ")) {
		// One voice says four things, two of them over the same crowd.
		for _, words := range []string{
			"she-takes-it-down-the-left-and-looks-up.-What-a-ball-that-is.-The-keeper-comes-out-but-cannot-reach-it-and-the-header-goes-just-wide-of-the-far-post",
			"rain-will-spread-from-the-west-during-the-evening.-Tomorrow-starts-cold-with-fog-in-the-valleys-and-some-sunshine-later-along-the-southern-coast",
		} {
			speech := "flite=voice=slt:text=" + words + ",aresample=48000,aloop=-1:480000"
			programmes = slices.Concat(programmes, []string{speech, speech + ",atrim=start=3,asetpts=N/SR/TB[a];anoisesrc=c=pink:a=0.2:seed=3[b];[a][b]amix"})
		}
	}
	material{
		programmes: programmes,
		encodings: []string{
			"-ar 48000 -ac 2 -c:a mp2 -b:a 256k",
			"-ar 44100 -ac 1 -c:a aac -b:a 48k",
			"-ar 48000 -ac 6 -c:a ac3 -af volume=-6dB",
			"-ar 32000 -ac 2 -c:a mp2 -b:a 64k -af adelay=30",
		},
		tap:   "-ar 48000 -ac 2 -f s16le",
		meter: func() *measuring.Meter { return measuring.SoundMeter(sampleRate, 2) },
	}.check(t)
}
