package store

import (
	"cmp"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/store/health"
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
	asReported // as byFile, but with the reports that are in doubt; it is no ground for freeing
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

// raiseTerms follows the cluster file upwards. A store with no membership hears no region, and so keeps no terms.
func (ch *channel) raiseTerms() {
	if ch.Cfg == nil || !ch.IsMember() {
		return
	}
	ch.beginTerms()
	var departed time.Duration // a region that is new to the file may be one of these, renamed
	for _, t := range ch.archives.terms {
		if ch.keepsIn(t.region) == 0 {
			departed = max(departed, t.keeps)
		}
	}
	for _, region := range ch.s.cluster.Regions {
		ch.setTerm(region.Name, max(cmp.Or(ch.archives.termOf(region.Name), departed), ch.keepsIn(region.Name)))
	}
	if a, edition := &ch.archives, ch.s.cluster.Edition; edition > 0 && a.edition != edition {
		a.edition = edition
		ch.saveArchives()
	}
}

// beginTerms gives a channel its first terms. It does so again once a store that started with no history has learnt
// whether any file came before its own, and whenever it has missed a file.
func (ch *channel) beginTerms() {
	a := &ch.archives
	if ch.Cfg == nil || len(a.terms) > 0 && !ch.termsAreUnfounded() {
		return
	}
	for _, region := range ch.s.cluster.Regions {
		ch.setTerm(region.Name, max(a.termOf(region.Name), ch.firstTerm(region.Name), ch.keepsIn(region.Name)))
	}
	a.provisional, a.edition = ch.s.cluster.Edition == 0, ch.s.cluster.Edition
	ch.saveArchives()
}

func (ch *channel) termsAreUnfounded() bool {
	a, edition := &ch.archives, ch.s.cluster.Edition
	return a.provisional && edition > 0 || a.edition > 0 && edition > a.edition+1
}

// firstTerm returns what files that this store has not followed for the channel may have left in force in a region.
func (ch *channel) firstTerm(region string) time.Duration {
	s := ch.s
	if shared := s.sharedTerm(region); shared != 0 && ch.Tenures[s.site].At(ch.Cfg.First).Store == s.name {
		return shared // it has had no retention of its own at another store
	}
	if s.cluster.Edition > 1 {
		return lasting
	}
	return 0
}

// sharedTerm returns the term of a region's own retention, or 0 if no channel tells. Every channel without a retention
// of its own shares it, so the lowest of their terms is the region's latest word.
func (s *Store) sharedTerm(region string) (lowest time.Duration) {
	for _, ch := range s.channelList {
		term := ch.archives.termOf(region)
		if term == 0 || ch.Cfg == nil || ch.Cfg.ArchiveRetention != 0 || !ch.IsMember() || ch.termsAreUnfounded() {
			continue
		}
		if lowest = min(cmp.Or(lowest, term), term); term <= ch.keepsIn(region) {
			break
		}
	}
	return lowest
}

// inForceIn returns the longest that a region may keep the channel. Nobody reports on one that has left the file,
// so its term falls with the region's word on the others, and stands while there are none.
func (ch *channel) inForceIn(region string) time.Duration {
	keeps, term := ch.keepsIn(region), ch.archives.termOf(region)
	if ch.Cfg == nil && term > keeps {
		term = min(term, cmp.Or(ch.s.sharedTerm(region), term))
	}
	return max(keeps, term)
}

// letGoByPeers returns the slot below which no term holds a copy back, since a store that has missed files can only assume its terms.
// It takes the word of both peers, one of which has accepted each file that came into force. And it counts only below the low watermark,
// from where no region records: so a store never moves its low watermark on their word, and one that is stale frees nothing new.
func (ch *channel) letGoByPeers() timeline.Slot {
	if len(ch.archives.peersWords) == 0 || !ch.Active() {
		return 0
	}
	below, said := ch.LowWatermark.Below, 0
	for _, p := range ch.MembershipAt(ch.Slot()).Peers {
		if word, ok := ch.archives.peersWords[p]; ok {
			below, said = min(below, word), said+1
		}
	}
	if said < outcome.Sites-1 {
		return 0
	}
	return below
}

func (ch *channel) hearLetGo(p *health.Peer, below timeline.Slot) {
	if ch.archives.peersWords == nil {
		ch.archives.peersWords = map[*health.Peer]timeline.Slot{}
	}
	ch.archives.peersWords[p] = below
}
