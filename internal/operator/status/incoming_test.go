package status

import (
	"slices"
	"testing"

	"lockstep/internal/store"
)

func TestAStoreWhoseTenureHasNotBegunIsNotItsSitesVote(t *testing.T) {
	var c Channel
	c.addVote(vote{"a", "a-successor", store.ChannelStatus{Voting: true, Left: true}})
	c.addVote(vote{"b", "b-store", store.ChannelStatus{Voting: true}})
	if !slices.Equal(c.Voting, []string{"b"}) {
		t.Errorf("the sites %v vote", c.Voting)
	}
}
