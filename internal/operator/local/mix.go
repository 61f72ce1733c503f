package local

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"lockstep/internal/plan/config"
)

// Mix gives generated channels different sizes and segment lengths.
type Mix []Sort

// Sort is one sort of channel in a Mix.
type Sort struct {
	Share    int           `yaml:"share"`   // so many channels of each round through the mix
	Size     float64       `yaml:"size"`    // times the plan's bitrate scale; 0 is 1
	Segment  time.Duration `yaml:"segment"` // 0 is the reference load's
	Priority int           `yaml:"priority"`
}

// ParseMix reads sorts of the form "share,size,segment".
func ParseMix(sorts []string) (Mix, error) {
	mix := make(Mix, len(sorts))
	for i, text := range sorts {
		var segment string
		_, err := fmt.Sscanf(text, "%d,%g,%s", &mix[i].Share, &mix[i].Size, &segment)
		if err == nil {
			mix[i].Segment, err = time.ParseDuration(segment)
		}
		if err != nil {
			return nil, fmt.Errorf("expected a share, a size and a segment length, such as 9,0.1,2s, and found %q", text)
		}
	}
	return mix, nil
}

func (m Mix) check() error {
	for _, s := range m {
		segment := cmp.Or(s.Segment, referenceSegment)
		switch {
		case s.Share < 1 || s.Share > config.MaxChannels:
			return errors.New("mix: each entry needs a share of 1 or more")
		case !(s.Size >= 0 && s.Size <= 1000):
			return errors.New("mix: a size is from 0 to 1000")
		case segment < config.MinSegment || segment > config.MaxSegment || segment%(10*time.Millisecond) != 0:
			return errors.New("mix: a segment is from 200ms to 30s, in steps of 10ms")
		}
	}
	return nil
}

// channel returns generated channel i, counted from 0.
func (m Mix) channel(i int, bitrateScale float64, start time.Time) *config.Channel {
	round := 0
	for _, s := range m {
		round += s.Share
	}
	place := i % max(round, 1)
	for _, s := range m {
		if place -= s.Share; place < 0 {
			ch := referenceChannel(i, bitrateScale*cmp.Or(s.Size, 1), cmp.Or(s.Segment, referenceSegment), start)
			ch.Priority = s.Priority
			return ch
		}
	}
	return ReferenceChannel(i, bitrateScale, start)
}
