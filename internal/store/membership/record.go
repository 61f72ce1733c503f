package membership

import (
	"cmp"

	"lockstep/internal/base/codec"
	"lockstep/internal/outcome"
)

// Code covers this part's fields of the channel's record. Later releases added those of CodeGuessedGain and CodeLastPlan.
func (ch *Channel) Code(c *codec.Coder) {
	if c.Version == 1 {
		ch.admissions = new(admissions)
		ch.admissions.code(c)
		return
	}
	ch.voterSets.Code(c)
	codec.Uint(c, &ch.token)
	codec.Uint(c, &ch.seized)
	skipFounders(c)
	ch.reconfiguration.Code(c)
	codec.Int(c, &ch.ending.decided)
	awaitsUpgrade := ch.admissions != nil
	if codec.Bool(c, &awaitsUpgrade); !awaitsUpgrade {
		ch.admissions = nil
	} else {
		ch.admissions = cmp.Or(ch.admissions, new(admissions))
		ch.admissions.code(c)
	}
	if c.Later() {
		codec.Int(c, &ch.heldBelow)
	}
}

// skipFounders passes over the fields in which the second release worked out a channel's first voters.
func skipFounders(c *codec.Coder) {
	codec.Uint(c, new(uint64))
	for range outcome.Sites {
		codec.Fixed(c, new(uint64))
	}
	codec.Bool(c, new(bool))
	codec.Fixed(c, new(uint64))
}

// CodeGuessedGain leaves out votedTill, since only the wall clock could carry it over a restart, and that may be set
// forward meanwhile. The start is later, and so as safe.
func (ch *Channel) CodeGuessedGain(c *codec.Coder) {
	guessed := ch.guessedGain != nil
	if codec.Bool(c, &guessed); !guessed {
		ch.guessedGain = nil
		return
	}
	ch.guessedGain = cmp.Or(ch.guessedGain, &gain{votedTill: ch.Clock.StartedAt})
	membershipsEnd := min(ch.guessedGain.membershipsEnd, ch.heldBelow) // so that it never widens
	if codec.Int(c, &membershipsEnd); c.Reading() {
		ch.guessedGain.membershipsEnd = membershipsEnd
	}
	codec.Int(c, &ch.guessedGain.heldBelow)
}

// CodeLastPlan covers what the store keeps of the newest plan that gave it the channel.
func (ch *Channel) CodeLastPlan(c *codec.Coder) {
	codec.Uint(c, &ch.lastPlan.edition)
	codec.Int(c, &ch.lastPlan.until)
}
