package transcoder

import (
	"fmt"

	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/mpegts"
)

// Codes of ITU-T H.273.
const (
	bt709, bt601, bt2020 = 1, 6, 9
	unstated             = 2
	bt2020SDR, pq, hlg   = 14, 16, 18
)

// matrices has the names that ffmpeg's scale filter knows.
var matrices = map[int]string{bt709: "bt709", 4: "fcc", 5: "bt601", bt601: "bt601", 7: "smpte240m", bt2020: "bt2020"}

// colour is what a conversion must know of one. The primaries of BT.601 pass for those of BT.709, as they do throughout broadcasting.
type colour struct {
	matrix    int
	fullRange bool
	wide      bool // it has the primaries of BT.2020
	hdr       int  // pq, hlg, or 0 for SDR
}

func declaredColour(c cmaf.Colour) colour {
	return colour{matrix: c.Matrix, wide: c.Primaries == bt2020, hdr: hdrOf(c.Transfer)}
}

func hdrOf(transfer int) int {
	if transfer == pq || transfer == hlg {
		return transfer
	}
	return 0
}

// statedColour returns the colour of a feed's pictures. What they leave unstated is taken to be as assumed, except that
// standard definition has the matrix of BT.601. Nothing is remembered of earlier pictures, so it is the same at every site.
func statedColour(f mpegts.VideoFormat, assumed colour) colour {
	const tallestSD = 576
	c := colour{matrix: f.Matrix, fullRange: f.FullRange, wide: f.Primaries == bt2020, hdr: hdrOf(f.Transfer)}
	switch {
	case matrices[c.matrix] != "":
	case c.wide || f.Primaries == unstated && assumed.wide:
		c.matrix = bt2020
	case f.Height <= tallestSD && !f.Halved:
		c.matrix = bt601
	default:
		c.matrix = bt709
	}
	if f.Primaries == unstated {
		c.wide = c.matrix == bt2020
	}
	// DVB's HLG states SDR in its parameter set, and HLG in a message that some keyframes may lack.
	if c.wide && (f.Transfer == unstated || f.Transfer == bt2020SDR && assumed.hdr == hlg) {
		c.hdr = assumed.hdr
	}
	return c
}

// from and to return the options by which scale reads and writes a colour.
func (c colour) from() string { return c.scaleOptions("in") }
func (c colour) to() string   { return c.scaleOptions("out") }

func (c colour) scaleOptions(side string) string {
	span := "tv"
	if c.fullRange {
		span = "pc"
	}
	return fmt.Sprintf("%s_color_matrix=%s:%[1]s_range=%[3]s", side, matrices[c.matrix], span)
}

// sameLight reports whether two colours differ in no more than scale converts.
func (c colour) sameLight(o colour) bool { return c.wide == o.wide && c.hdr == o.hdr }

// These expressions of ffmpeg's are the curves of ITU-R BT.2100. Each takes its argument from register 0. Light is in
// units of reference white, which BT.2408 puts at 203 cd/m², and at 0.265 of HLG's scene light.
const (
	pqToLight  = "st(0,pow(ld(0),1/78.84375));pow(max(ld(0)-0.8359375,0)/(18.8515625-18.6875*ld(0)),1/0.1593017578125)*10000/203"
	lightToPQ  = "st(0,pow(ld(0)*203/10000,0.1593017578125));pow((0.8359375+18.8515625*ld(0))/(1+18.6875*ld(0)),78.84375)"
	hlgToLight = "if(lte(ld(0),0.5),ld(0)*ld(0)/3,(exp((ld(0)-0.55991073)/0.17883277)+0.28466892)/12)/0.265"
	lightToHLG = "st(0,ld(0)*0.265);if(lte(ld(0),1/12),sqrt(3*ld(0)),0.17883277*log(12*ld(0)-0.28466892)+0.55991073)"
	// highlightsToSDR leaves light alone up to 0.6, and bends all the rest in below 1. Reference white comes to a signal of about 90%.
	highlightsToSDR = "if(lte(ld(0),0.6),ld(0),0.6+0.4*(ld(0)-0.6)/(ld(0)-0.2))"

	wideToNarrow = "colorchannelmixer=1.6605:-0.5876:-0.0728:0:-0.1246:1.1329:-0.0083:0:-0.0182:-0.1006:1.1187"
	narrowToWide = "colorchannelmixer=0.6274:0.3293:0.0433:0:0.0691:0.9195:0.0114:0:0.0164:0.0880:0.8956"
)

// convertLight returns the filters that take RGB of 16 bits from one gamut and transfer function to another. They are
// lookup tables and a matrix, which every build of ffmpeg has. Many lack zscale, and colorspace knows no HDR.
//
// SDR meets HLG in scene light and PQ in display light, as in BT.2408. HLG meets PQ as on a display of 1,000 cd/m².
func convertLight(from, to colour) string {
	gamma := 2.4
	if from.hdr == hlg || to.hdr == hlg {
		gamma = 2
	}
	decode := []string{map[int]string{0: fmt.Sprintf("pow(ld(0),%g)", gamma), pq: pqToLight, hlg: hlgToLight}[from.hdr]}
	encode := []string{map[int]string{0: fmt.Sprintf("pow(ld(0),1/%g)", gamma), pq: lightToPQ, hlg: lightToHLG}[to.hdr]}
	switch {
	case from.hdr != 0 && to.hdr == 0:
		decode = append(decode, highlightsToSDR)
	case from.hdr == hlg && to.hdr == pq:
		decode = append(decode, "pow(ld(0),1.2)")
	case from.hdr == pq && to.hdr == hlg:
		decode = append(decode, "pow(ld(0),1/1.2)")
	}
	switch {
	case from.wide == to.wide:
		return lookUp(append(decode, encode...))
	case from.hdr != 0 && to.hdr != 0:
		// A table holds no more than 1, so HDR passes the matrix at a fifth of its light.
		decode, encode = append(decode, "ld(0)/5"), append([]string{"ld(0)*5"}, encode...)
	}
	matrix := narrowToWide
	if from.wide {
		matrix = wideToNarrow
	}
	return lookUp(decode) + "," + matrix + "," + lookUp(encode)
}

// lookUp returns the filter that applies some curves in turn to red, green and blue.
func lookUp(curves []string) string {
	expression := "st(0,clipval/maxval)"
	for _, curve := range curves {
		expression += ";st(0,(" + curve + "))"
	}
	return fmt.Sprintf("lutrgb=r='%s':g='%[1]s':b='%[1]s'", expression+";round(min(ld(0),1)*maxval)")
}
