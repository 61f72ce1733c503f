package store

// openExpired starts a range for every overdue slot that has none. The range finds out what the peers
// decided, or leads to a gap.
func (ch *channel) openExpired() {
	ch.supply.OpenText()
	due := ch.OverdueBelow()
	from := max(ch.opened, ch.LowWatermark.Below)
	if due <= from {
		return
	}
	ch.opened = due
	for _, t := range ch.tracks {
		for _, membership := range ch.Memberships {
			if membership.Mine {
				t.openHoles(max(from, membership.From), min(due, membership.To))
			}
		}
	}
}
