package catalog

import (
	"fmt"
)

// Validate returns an error for a state that no commands lead to. It is for a State that was read as part of other JSON.
func (s *State) Validate() error {
	if s.Mark < 0 || s.Latest < 0 {
		return fmt.Errorf("the catalog's mark: %w", errNegative)
	}
	for name, r := range s.Regions {
		if r.Retention.Planned <= 0 || r.Retention.Earlier < 0 || !r.Excused.IsValid() {
			return fmt.Errorf("the catalog's record of region %q is damaged", name)
		}
	}
	for name, ch := range s.Channels {
		valid := ch.Retention.Planned >= 0 && ch.Retention.Earlier >= 0
		for _, h := range ch.Holds {
			valid = valid && Set{h.From, h.Until}.IsValid()
		}
		for _, standing := range ch.In {
			valid = valid && standing.Excused.IsValid() && standing.GivenUp.IsValid()
		}
		if !valid {
			return fmt.Errorf("the catalog's record of channel %q is damaged", name)
		}
	}
	return nil
}
