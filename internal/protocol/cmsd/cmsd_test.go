package cmsd

import (
	"strings"
	"testing"

	"lockstep/internal/outcome"
)

func TestScores(t *testing.T) {
	for text, want := range map[string]uint8{
		`vqas=0`:                                 0,
		`ot=v,vqat="VMAF",vqas=96,d=2000`:        96,
		`vqat="MQA-AUDIO", vqas=(90 40 70)`:      40,
		`vqat=("PSNR" "VMAF"),vqas=(38 91 9 88)`: 88,
	} {
		got, err := Parse(text)
		if err != nil || got != (outcome.Evidence{Scored: true, Score: want}) {
			t.Errorf("%s: got %+v, %v; want %d", text, got, err, want)
		}
	}
}

func TestMistakesAreNamedAndSayNothing(t *testing.T) {
	for text, want := range map[string]string{
		`vqas=101`:                          "from 0 to 100",
		`vqas=87.5`:                         "whole number",
		`vqat="PSNR",vqas=40`:               "MQA-VIDEO",
		`vqat=("VMAF" "PSNR"),vqas=(1 2 3)`: "3 scores for 2 types",
		`vqas==`:                            "expected a dictionary",
		`lockstep-fingerprint=1`:            "lockstep-",
		strings.Repeat("a", MaxSize+1):      "the limit",
	} {
		got, err := Parse(text)
		if err == nil || !strings.Contains(err.Error(), want) || got.Stated() {
			t.Errorf("%.40s: got %+v, %v; want %q", text, got, err, want)
		}
	}
}

var everything = outcome.Evidence{Measured: true, Fingerprint: 1<<63 + 5, Size: 1, Pictures: 6, Black: 2, Frozen: 3, Silent: 4, Input: 1, Samples: [8]byte{3}, Luma: [8]byte{7: 9}, Scored: true, Score: 8,
	Outline: outcome.Outline{Layout: outcome.Pattern{1}, Change: outcome.Pattern{31: 255}}, Anchor: outcome.AnchorID{Series: 1 << 41, From: 10, Offset: 1 << 32}}

func TestAllThatAnEncoderSaysIsReadBack(t *testing.T) {
	got, err := Parse(Format(everything))
	if err != nil || got != everything {
		t.Errorf("got %+v, %v", got, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Format(everything))
	f.Add(`vqat=("PSNR" "VMAF"),vqas=(38 91)`)
	f.Add(`vqat=:AA==:,vqas=@1,a=%"%c3%bc"`)
	f.Fuzz(func(t *testing.T, text string) {
		first, _ := Parse(text)
		again, err := Parse(Format(first))
		if err != nil || again != first {
			t.Errorf("%+v is read back as %+v, %v", first, again, err)
		}
	})
}
