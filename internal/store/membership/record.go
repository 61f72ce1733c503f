package membership

import (
	"cmp"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
)

// Code covers this part's fields of the channel's record. Later releases added those of SkipGuessedGain and CodeLastPlan.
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
		codec.Int(c, &ch.abstainsBelow)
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

// SkipGuessedGain passes over the fields by which earlier releases narrowed an abstention.
func SkipGuessedGain(c *codec.Coder) {
	var guessed bool
	if codec.Bool(c, &guessed); guessed {
		codec.Int(c, new(timeline.Slot))
		codec.Int(c, new(timeline.Slot))
	}
}

// CodeLastPlan covers what the store keeps of the newest plan that gave it the channel.
func (ch *Channel) CodeLastPlan(c *codec.Coder) {
	codec.Uint(c, &ch.lastPlan.edition)
	codec.Int(c, &ch.lastPlan.until)
}
