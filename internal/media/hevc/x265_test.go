//go:build system

package hevc

import (
	"bytes"
	"fmt"
	"math/bits"
	"os/exec"
	"strings"
	"testing"
)

func encode(t *testing.T, pixels, preset, options string) []byte {
	args := fmt.Sprintf(`-v error -f lavfi -i testsrc2=size=208x120:rate=25,rotate=t,noise=alls=8:allf=t,fade=in:0:8 -frames 10 -pix_fmt %s
		-c:v libx265 -preset %s -x265-params log-level=error:pools=1:frame-threads=1:keyint=8:%s -f hevc -`, pixels, preset, options)
	stream, err := exec.Command("ffmpeg", strings.Fields(args)...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return stream
}

func TestX265sSlicesAreWholeUntilAPieceIsCut(t *testing.T) {
	for _, form := range [][3]string{
		{"yuv420p", "ultrafast", "wpp=0"},
		{"yuv420p", "slow", "amp=1:tskip=1:weightb=1:ref=5:tu-intra-depth=3:tu-inter-depth=3:crf=15"},
		{"yuv420p10le", "medium", "ctu=32:qg-size=8:max-merge=5:scaling-list=default:temporal-layers=1:crf=20"},
		{"yuv422p10le", "slow", "tskip=1:tu-intra-depth=4:crf=12"},
		{"gray", "medium", "min-cu-size=16:rect=1:max-tu-size=8:interlace=tff:crf=20"},
		{"yuv420p", "fast", "lossless=1:no-sao=1:no-deblock=1:temporal-mvp=0"},
		{"yuv444p", "ultrafast", "crf=15"},
		{"yuv444p", "slow", "amp=1:tskip=1:weightb=1:tu-intra-depth=4:tu-inter-depth=4:limit-tu=0:crf=12"},
		{"yuv444p10le", "medium", "hrd=1:vbv-maxrate=4000:vbv-bufsize=4000:sar=7:overscan=show:colorprim=bt709:chromaloc=1:temporal-layers=1:crf=15"},
		{"gbrp", "fast", "lossless=1:scaling-list=default"},
	} {
		checkPieces(t, fmt.Sprint(form), encode(t, form[0], form[1], form[2]), 184)
	}
}

func TestASequenceIn444WithAnExtensionIsNotRead(t *testing.T) {
	startCode := []byte{0, 0, 1}
	units := bytes.Split(encode(t, "yuv444p", "ultrafast", "crf=30"), startCode)
	for i, unit := range units {
		if len(unit) > 2 && unit[0]>>1 == sequenceSet {
			// The flag before the closing bit is set, and then the one that says that the extension is of range.
			unit = bytes.Clone(bytes.TrimRight(unit, "\x00"))
			flag := 8*len(unit) - 2 - bits.TrailingZeros8(unit[len(unit)-1])
			unit[flag/8] |= 0x80 >> (flag % 8)
			units[i] = append(unit, 0, 0x1f)
		}
	}
	if verdict := new(Checker).Check(bytes.Join(units, startCode)); verdict != Unknown {
		t.Errorf("it has the verdict %d", verdict)
	}
}
