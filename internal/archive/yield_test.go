package archive

import (
	"testing"

	"lockstep/internal/plan/config"
)

func TestChannelsOfOverloadedStoresAreRecordedOneAtATime(t *testing.T) {
	var y yield
	busy, calm := new(config.Channel), new(config.Channel)
	mustYield := func(ch *config.Channel) bool { return ch != calm }
	release, first := y.try(busy, mustYield)
	_, second := y.try(new(config.Channel), mustYield)
	_, other := y.try(calm, mustYield)
	if !first || second || !other {
		t.Fatalf("the first may go: %t; the second: %t; one of other stores: %t", first, second, other)
	}
	release()
	if _, next := y.try(busy, mustYield); !next {
		t.Error("the turn was not passed on")
	}
}
