//go:build system

package hevc

import (
	"fmt"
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
	} {
		checkPieces(t, fmt.Sprint(form), encode(t, form[0], form[1], form[2]), 184)
	}
	if verdict := new(Checker).Check(encode(t, "yuv444p", "ultrafast", "crf=30")); verdict != Unknown {
		t.Errorf("4:4:4 has the verdict %d", verdict)
	}
}
