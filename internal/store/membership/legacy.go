package membership

import (
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// An ended channel has no next voter set, and its low watermark never passes its last windows. Once the stores that decided
// those have left the plan, it falls to whichever store the plan then names. So every store that has
// the channel learns its end, and the outcomes and init segments above its low watermark. The bytes stay with the archives.

// legacy is how far a store has come with that.
type legacy struct {
	whole   bool
	askedAt time.Duration
}

// isOver reports whether the store knows the channel's end, and every outcome from its low watermark to there.
func (ch *Channel) isOver() bool {
	return ch.ending.decided != 0 && ch.FirstUnknown() >= ch.ending.decided
}

// AskForLegacy asks for what the store lacks of a channel whose last slot should be decided by now.
func (ch *Channel) AskForLegacy() {
	l := &ch.legacy
	if l.whole || ch.Cfg.End == config.Forever || ch.Late(ch.Cfg.End-1) < ch.Deadline() || ch.Clock.Since(l.askedAt) < policy.IdleChores {
		return
	}
	l.askedAt = ch.Clock.Now.Mono
	var wants []wire.Message
	if !ch.isOver() {
		from := ch.FirstUnknown()
		wants = append(wants, &wire.Want{From: from, To: max(ch.Cfg.End, from+1)})
	}
	wants = append(wants, ch.lackedInits()...)
	l.whole = len(wants) == 0
	ch.askConcerned(wants)
}

func (ch *Channel) lackedInits() (wants []wire.Message) {
	for _, t := range ch.Tracks {
		for _, d := range t.LackedInits() {
			wants = append(wants, &wire.WantInit{Track: t.Index, Digest: d})
		}
	}
	return wants
}

func (ch *Channel) askConcerned(wants []wire.Message) {
	for _, p := range ch.concerned() {
		for _, m := range wants {
			ch.Tell(p, m)
		}
	}
}
