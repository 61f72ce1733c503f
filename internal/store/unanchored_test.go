package store

import (
	"slices"
	"testing"
	"time"
)

// An encoder names no slot as pending until it has an anchor, so its store does that for it.
func TestALoneStoreCountsSlotsWhoseFramesWaitForAnAnchorAsPending(t *testing.T) {
	r, encoders := newFedTrio(t)
	all := r.hosts
	r.feedAt(10*time.Second, encoders, 0)
	r.hosts = all[:1]
	r.feedAt(6*time.Second, encoders, 0)
	jump := r.ch.SlotAt(r.now.Wall)
	r.feedAt(40*time.Second, encoders, time.Hour)
	want := []Slots{{From: jump, To: r.ch.SlotAt(r.now.Wall) + 1}}
	if got := all[0].news().supply.Report().Pending[0]; !slices.Equal(got, want) {
		t.Errorf("it has %v pending, want %v", got, want)
	}
}
