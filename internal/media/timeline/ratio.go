// Package timeline is the exact arithmetic that every site shares: which frames belong to which
// slot, what a segment is called, and what time it is at the source.
//
// Boundaries and names are computed in integers. A time.Duration appears only where a deadline is
// measured, and never feeds back into a boundary.
package timeline

import (
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"time"
)

// Ratio is an exact fraction in lowest terms, never negative. Make one with NewRatio or ParseRatio.
type Ratio struct{ Num, Den int64 }

// NewRatio returns num/den in lowest terms. den must be positive.
func NewRatio(num, den int64) Ratio {
	g := gcd(num, den)
	return Ratio{num / g, den / g}
}

// ParseRatio reads "30000/1001", "25" or "1.92".
func ParseRatio(s string) (Ratio, error) {
	r, ok := new(big.Rat).SetString(s)
	switch {
	case !ok:
		return Ratio{}, fmt.Errorf("%q is not a number or a fraction such as 30000/1001", s)
	case r.Sign() < 0:
		return Ratio{}, fmt.Errorf("%q is negative", s)
	case r.Num().BitLen() > 31 || r.Denom().BitLen() > 31:
		return Ratio{}, fmt.Errorf("%q needs more than 31 bits above or below the line", s)
	}
	return Ratio{r.Num().Int64(), r.Denom().Int64()}, nil
}

func (r Ratio) String() string {
	if r.Den <= 1 {
		return fmt.Sprint(r.Num)
	}
	return fmt.Sprintf("%d/%d", r.Num, r.Den)
}

// Times returns n×r seconds, rounded down to a nanosecond.
func (r Ratio) Times(n int64) time.Duration {
	return time.Duration(floorDiv(n, r.Num*int64(time.Second), 0, r.Den))
}

// Into returns how many whole lengths of r seconds fit into d, rounded down.
func (r Ratio) Into(d time.Duration) int64 {
	return floorDiv(int64(d), r.Den, 0, r.Num*int64(time.Second))
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// floorDiv returns floor((a×b + c) / d) through 128 bits, for b ≥ 0 and d > 0. A result that does
// not fit 64 bits saturates, so a wild input is far away and never a panic.
func floorDiv(a, b, c, d int64) int64 {
	hi, lo := bits.Mul64(uint64(a), uint64(b))
	if a < 0 {
		hi -= uint64(b)
	}
	lo, carry := bits.Add64(lo, uint64(c), 0)
	hi += uint64(c>>63) + carry

	// For negative x, floor(x/d) = ^(^x / d).
	sign := uint64(int64(hi) >> 63)
	hi, lo = hi^sign, lo^sign
	q := uint64(math.MaxInt64)
	if hi < uint64(d) {
		exact, _ := bits.Div64(hi, lo, uint64(d))
		q = min(q, exact)
	}
	return int64(q ^ sign)
}
