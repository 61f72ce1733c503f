package slate

import "lockstep/internal/media/nal"

// unlikelyRange is the share of the range that the less likely value gets, by a context's state and
// the range's quarter (ITU-T H.265, table 9-46).
var unlikelyRange = [63][4]uint32{
	{128, 176, 208, 240}, {128, 167, 197, 227}, {128, 158, 187, 216}, {123, 150, 178, 205}, {116, 142, 169, 195},
	{111, 135, 160, 185}, {105, 128, 152, 175}, {100, 122, 144, 166}, {95, 116, 137, 158}, {90, 110, 130, 150},
	{85, 104, 123, 142}, {81, 99, 117, 135}, {77, 94, 111, 128}, {73, 89, 105, 122}, {69, 85, 100, 116},
	{66, 80, 95, 110}, {62, 76, 90, 104}, {59, 72, 86, 99}, {56, 69, 81, 94}, {53, 65, 77, 89}, {51, 62, 73, 85},
	{48, 59, 69, 80}, {46, 56, 66, 76}, {43, 53, 63, 72}, {41, 50, 59, 69}, {39, 48, 56, 65}, {37, 45, 54, 62},
	{35, 43, 51, 59}, {33, 41, 48, 56}, {32, 39, 46, 53}, {30, 37, 43, 50}, {29, 35, 41, 48}, {27, 33, 39, 45},
	{26, 31, 37, 43}, {24, 30, 35, 41}, {23, 28, 33, 39}, {22, 27, 32, 37}, {21, 26, 30, 35}, {20, 24, 29, 33},
	{19, 23, 27, 31}, {18, 22, 26, 30}, {17, 21, 25, 28}, {16, 20, 23, 27}, {15, 19, 22, 25}, {14, 18, 21, 24},
	{14, 17, 20, 23}, {13, 16, 19, 22}, {12, 15, 18, 21}, {12, 14, 17, 20}, {11, 14, 16, 19}, {11, 13, 15, 18},
	{10, 12, 15, 17}, {10, 12, 14, 16}, {9, 11, 13, 15}, {9, 11, 12, 14}, {8, 10, 12, 14}, {8, 9, 11, 13},
	{7, 9, 11, 12}, {7, 9, 10, 12}, {7, 8, 10, 11}, {6, 8, 9, 11}, {6, 7, 9, 10}, {6, 7, 8, 9},
}

// afterUnlikely is a state's successor after the less likely value (table 9-47). A grey picture codes
// one value in each context, so that happens only from the states that contexts start in.
var afterUnlikely = [16]int{0, 0, 1, 2, 2, 4, 4, 5, 6, 7, 8, 9, 9, 11, 11, 12}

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
	unlikely := unlikelyRange[ctx.state][c.width>>6&3]
	c.width -= unlikely
	if value == ctx.likely {
		ctx.state = min(ctx.state+1, len(unlikelyRange)-1)
	} else {
		c.low, c.width = c.low+c.width, unlikely
		if ctx.state == 0 {
			ctx.likely = value
		}
		ctx.state = afterUnlikely[ctx.state]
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
