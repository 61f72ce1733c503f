package store

import (
	"cmp"
	"slices"
	"time"
)

// regionTerm is the longest retention that a region's archive may have in force for a channel, up to lasting. A shorter one in
// the cluster file waits for its notice, which only the region can count. So a term rises with the file, and falls
// only on the region's word. It is saved, since the region may be away for longer than the store runs.
type regionTerm struct {
	region string
	keeps  time.Duration
}

// measure is which retentions the archives are counted by. A slot must pass both, though not with the same archives:
// for a day, one region may keep longest by the file and another in force.
type measure uint8

const (
	byFile measure = iota
	inForce
)

func (a *archives) termOf(region string) time.Duration {
	if i := slices.IndexFunc(a.terms, func(t regionTerm) bool { return t.region == region }); i >= 0 {
		return a.terms[i].keeps
	}
	return 0
}

func (ch *channel) setTerm(region string, keeps time.Duration) {
	a := &ch.archives
	if a.termOf(region) == keeps {
		return
	}
	a.terms = slices.DeleteFunc(a.terms, func(t regionTerm) bool { return t.region == region || ch.keepsIn(t.region) == 0 })
	a.terms = append(a.terms, regionTerm{region, keeps})
	ch.saveArchives()
}

// raiseTerms follows the cluster file upwards. A store with no seat hears no region, and so keeps no terms.
func (ch *channel) raiseTerms() {
	if ch.cfg == nil || !ch.hasSeat() {
		return
	}
	for _, region := range ch.s.cluster.Regions {
		term := ch.archives.termOf(region.Name)
		if term == 0 {
			term = ch.s.waitingTerm(region.Name)
		}
		ch.setTerm(region.Name, max(term, ch.keepsIn(region.Name)))
	}
}

// waitingTerm returns the term that a region's own retention may still have while a shorter one waits, or 0 if none does.
// Every channel without a retention of its own shares it, so the lowest of their terms is the region's latest word.
func (s *Store) waitingTerm(region string) (lowest time.Duration) {
	for _, ch := range s.channelList {
		term := ch.archives.termOf(region)
		if term == 0 || ch.cfg == nil || ch.cfg.ArchiveRetention != 0 || !ch.hasSeat() {
			continue
		}
		if term <= ch.keepsIn(region) {
			return 0
		}
		lowest = min(cmp.Or(lowest, term), term)
	}
	return lowest
}
