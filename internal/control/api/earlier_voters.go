package api

import (
	"slices"
	"time"

	"lockstep/internal/control/draft"
)

// askOfEarlier asks the stores of earlier bookings. They hear of a change a moment after its caller, so while some are only behind, it asks again.
func (c *call) askOfEarlier(bookings []draft.EarlierBooking) draft.Endings {
	if c.AskEnds == nil || len(bookings) == 0 {
		return nil
	}
	channels := map[string][]string{}
	for _, b := range bookings {
		for _, store := range slices.Compact(slices.Sorted(slices.Values(b.Stores()))) {
			channels[store] = append(channels[store], b.Channel)
		}
	}
	for giveUp := time.Now().Add(storesAnswerWithin); ; time.Sleep(5 * lookEvery) {
		isLast, answers := time.Now().After(giveUp), c.askEach(c.ctx, channels)
		isBehind := func(b draft.EarlierBooking) bool {
			mayPass, err := b.Check(answers)
			return mayPass && err != nil
		}
		if isLast || !slices.ContainsFunc(bookings, isBehind) {
			return answers
		}
	}
}

// checkEarlier returns the first objection that an earlier booking raises.
func (c *call) checkEarlier(d *draft.Draft) error {
	answers := c.askOfEarlier(d.EarlierBookings())
	for _, b := range d.EarlierBookings() {
		if _, err := b.Check(answers); err != nil && c.AskEnds != nil {
			return err
		}
	}
	return nil
}
