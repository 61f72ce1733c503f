package api

import (
	"math/rand/v2"
	"time"

	"lockstep/internal/control/draft"
)

// maxTurnRest bounds how long a member leaves the turn to others.
const maxTurnRest = time.Second

// turns paces a member's taking of the turn to book; see draft.TurnNeeded.
type turns struct {
	member string
	next   chan time.Time // has when it may take it again, unless a call is taking it
}

func newTurns(member string) turns {
	t := turns{member, make(chan time.Time, 1)}
	t.next <- time.Time{}
	return t
}

// takeTurn does nothing if the member has just done so. Members that took it from each other at once would commit no booking.
func (c *call) takeTurn(needed draft.TurnNeeded) (err error) {
	select {
	case next := <-c.turns.next:
		if began := time.Now(); began.After(next) {
			_, err = c.propose(needed.Change)
			rest := min(8*time.Since(began), maxTurnRest)
			next = time.Now().Add(rest/2 + rand.N(rest/2+1))
		}
		c.turns.next <- next
	default:
	}
	return err
}
