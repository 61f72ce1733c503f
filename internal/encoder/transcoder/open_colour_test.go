//go:build system

package transcoder_test

import (
	"testing"

	"lockstep/test/openbug"
)

func TestAnHDRMatchThatOpensOnSDRBarsAirsAsOneThatDoesNot(t *testing.T) {
	marked := openbug.Expect(t, "hdr-match-opens-on-sdr", "after SDR bars")
	const bars, match = "setdar=16/9" + bt709 + avc, "setdar=16/9" + hlg + avc
	_, plain := play(t, green(t, []float64{4.2, 4.8}, match, match)).seen(t, 0, 1, 2)
	_, afterBars := play(t, green(t, []float64{4.2, 4.8}, bars, match)).seen(t, 0, 1, 2)
	if afterBars != plain {
		marked.Errorf("the match airs as %s, but after SDR bars as %s", plain, afterBars)
	}
}
