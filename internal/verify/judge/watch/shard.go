package watch

import "fmt"

// Shard is one observer's share of the channels: every Of-th, starting with position Index. The zero
// Shard is all of them.
type Shard struct{ Index, Of int }

// UnmarshalText reads "I/N", where I counts from 1.
func (s *Shard) UnmarshalText(text []byte) error {
	var number int
	if _, err := fmt.Sscanf(string(text), "%d/%d", &number, &s.Of); err != nil || number < 1 || number > s.Of {
		return fmt.Errorf("a shard is written I/N with I from 1 to N, not %q", text)
	}
	s.Index = number - 1
	return nil
}

func (s Shard) has(position int) bool { return position%max(s.Of, 1) == s.Index }

// part returns this shard's part of a total.
func (s Shard) part(total int) int { return (total + max(s.Of, 1) - 1 - s.Index) / max(s.Of, 1) }
