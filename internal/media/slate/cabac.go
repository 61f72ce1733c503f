package slate

import (
	coding "lockstep/internal/media/hevc"
	"lockstep/internal/media/nal"
)

// context is how sure the coder is of a flag's likely value.
type context struct{ state, likely int }

// cabac is HEVC's arithmetic encoder (9.3.4).
type cabac struct {
	out         *nal.Writer
	low, width  uint32
	started     bool // the first bit is always 0, and is not written
	outstanding int  // bits that will be the opposite of the next one
}

func newCABAC(out *nal.Writer) *cabac { return &cabac{out: out, width: 510} }

func (c *cabac) decide(ctx *context, value int) {
	unlikely := uint32(coding.RangeLPS[ctx.state][c.width>>6&3])
	c.width -= unlikely
	if value == ctx.likely {
		ctx.state = min(ctx.state+1, len(coding.RangeLPS)-1)
	} else {
		c.low, c.width = c.low+c.width, unlikely
		if ctx.state == 0 {
			ctx.likely = value
		}
		ctx.state = int(coding.AfterLPS[ctx.state])
	}
	c.widen()
}

func (c *cabac) bypassZero() { c.shift() }

// endOfSlice codes whether the slice ends here. If so, all that is left to write is the stop bit.
func (c *cabac) endOfSlice(last bool) {
	if c.width -= 2; !last {
		c.widen()
		return
	}
	c.low, c.width = c.low+c.width, 2
	c.widen()
	c.put(uint64(c.low >> 9 & 1))
	c.out.Bits(uint64(c.low>>8&1), 1)
}

func (c *cabac) widen() {
	for ; c.width < 256; c.width <<= 1 {
		c.shift()
	}
}

// shift moves the top bit out of low, or notes that a carry may still change it.
func (c *cabac) shift() {
	switch {
	case c.low < 256:
		c.put(0)
	case c.low >= 512:
		c.low -= 512
		c.put(1)
	default:
		c.low -= 256
		c.outstanding++
	}
	c.low <<= 1
}

func (c *cabac) put(bit uint64) {
	if c.started {
		c.out.Bits(bit, 1)
	}
	for c.started = true; c.outstanding > 0; c.outstanding-- {
		c.out.Bits(1-bit, 1)
	}
}
