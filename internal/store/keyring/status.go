package keyring

import (
	"cmp"
	"slices"

	"lockstep/internal/media/timeline"
)

// Status is what is wrong with a protected channel's keys at one store. It is zero if nothing is.
type Status struct {
	Waiting  bool   `json:"waiting,omitempty"`  // the channel has started and has no key, so nothing is listed
	Extended bool   `json:"extended,omitempty"` // the present period has no keys of its own, and the last go on
	Withheld bool   `json:"withheld,omitempty"` // a class of tracks has no key, so viewers get none of those
	Failure  string `json:"failure,omitempty"`  // why the last request failed, while a set is still wanted, or how the server is wrong
	Wrapping string `json:"wrapping,omitempty"` // why this host's wrapping key cannot be used
}

// Status describes the channel's keys.
func (ch *Channel) Status() Status {
	if !ch.Cfg.Protected() || !ch.MembershipAt(ch.present()).Mine {
		return Status{}
	}
	from, _ := ch.period(ch.present())
	_, current := ch.find(from)
	started := ch.Slot() > ch.Cfg.First
	return Status{
		Waiting: started && ch.Lacking(), Extended: started && !ch.Lacking() && !current,
		Withheld: started && !ch.Lacking() && ch.lacksClass(ch.present()),
		Failure:  cmp.Or(ch.failure, ch.lack(), ch.contradiction()), Wrapping: ch.wrappingTrouble(),
	}
}

func (ch *Channel) lacksClass(n timeline.Slot) bool {
	for i := range ch.Cfg.Tracks {
		if ch.Cfg.Encrypts(i) && ch.Cfg.Carries(i, n) && !ch.At(n).Covers(ch.Cfg, i) {
			return true
		}
	}
	return false
}

func (ch *Channel) lack() (why string) {
	for _, w := range ch.wanted {
		why = cmp.Or(why, w.lacks)
	}
	return why
}

func (ch *Channel) contradiction() string {
	if ch.present() >= ch.doubtedBelow {
		return ""
	}
	return "the key server gave two sites different keys under one id, so its licences may not fit that period"
}

func (ch *Channel) wrappingTrouble() string {
	heard := slices.ContainsFunc(ch.wrappingIDs[:], func(id uint64) bool { return id != 0 })
	switch {
	case ch.host.WrappingID == 0:
		return ch.host.WrappingTrouble
	case ch.mayWrap():
		return ""
	case len(ch.sets) > 0:
		return "the wrapping key is wrong: the channel's keys were wrapped with another"
	case heard:
		return "the wrapping key differs from the other sites'"
	}
	return ""
}
