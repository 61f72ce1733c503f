package main

import (
	"fmt"

	"lockstep/internal/media/timeline"
)

// seconds is a flag's exact length of time, such as 1/2 or 0.5.
type seconds timeline.Ratio

func (s *seconds) UnmarshalText(text []byte) error {
	r, err := timeline.ParseRatio(string(text))
	if err != nil || r.Num == 0 {
		return fmt.Errorf("expected seconds above zero, such as 1/2 or 1, and found %q", text)
	}
	*s = seconds(r)
	return nil
}
