package keyring

import (
	"errors"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// A store wants the sets of the present period and of those that start within policy.KeysAhead, within these bounds.
const minPeriods, maxPeriods = 3, 10

// Host is what a store's channels share with the process that fetches their keys.
type Host struct {
	WrappingID      uint64 // names the host's wrapping key; 0 if it has none
	WrappingTrouble string // and why
	requests        []presentation.KeyRequest
}

// TakeRequests returns those that have come up since the last call. The host must answer each with Channel.Fetched, or Channel.Timed.
func (h *Host) TakeRequests() (requests []presentation.KeyRequest) {
	requests, h.requests = h.requests, nil
	return requests
}

// requesting is not kept on disk. Its times are running time.
type requesting struct {
	wanted      []wanted // in order
	wrappingIDs [outcome.Sites]uint64
	askAt       time.Duration // when peers may be asked again
	asked       int           // how often they have been for the sets that are wanted

	failures int    // in a row
	failure  string // the last
	retryAt  time.Duration
}

// wanted is a period for which the store lacks a set.
type wanted struct {
	from, to  timeline.Slot
	since     time.Duration
	requested bool // and not yet answered

	lacks   string // why the last answer left a class out; the period then holds up no other
	retryAt time.Duration
}

// Tend asks the peers, and in its turn the key server, for the sets that are due.
func (ch *Channel) Tend() {
	if !ch.Cfg.Protected() {
		return
	}
	ch.prune()
	ch.askForTimes()
	ch.findWanted()
	if len(ch.wanted) == 0 {
		ch.requesting = requesting{wrappingIDs: ch.wrappingIDs}
		return
	}
	ch.askPeers()
	// A store that is not yet a voter cannot tell that the channel has never had a key.
	if ch.mayWrap() && (!ch.Lacking() || ch.MembershipAt(ch.present()).Member) {
		ch.request()
	}
}

// present returns the slot from which keys are wanted. A channel gets its first before it starts, so that a mistake shows early.
func (ch *Channel) present() timeline.Slot { return min(max(ch.Slot(), ch.Cfg.First), ch.Cfg.End-1) }

func (ch *Channel) findWanted() {
	var all []wanted
	n, horizon := ch.present(), ch.SlotAt(ch.Now()+policy.KeysAhead)
	for count := 0; n < ch.Cfg.End && count < maxPeriods && (count < minPeriods || n <= horizon); count++ {
		w := wanted{since: ch.Clock.Running()}
		w.from, w.to = ch.period(n)
		votes := ch.MembershipAt(n).Mine || ch.MembershipAt(min(w.to, ch.Cfg.End)-1).Mine
		if !ch.has(w.from) && (votes || ch.Lacking() && count == 0) {
			all = append(all, ch.known(w))
		}
		n = w.to
	}
	ch.wanted = all
}

// known returns what the store has noted of a wanted period, or else w.
func (ch *Channel) known(w wanted) wanted {
	for _, noted := range ch.wanted {
		if noted.from == w.from {
			return noted
		}
	}
	return w
}

func (ch *Channel) has(from timeline.Slot) bool {
	i, found := ch.find(from)
	return found && ch.suffices(ch.sets[i])
}

// suffices is false for a set that was fetched before a track that it does not cover was planned.
func (ch *Channel) suffices(e entry) bool {
	_, to := presentation.KeyPeriod(ch.Cfg, e.From)
	for i := int(e.Tracks); e.Tracks != 0 && i < len(ch.Cfg.Tracks); i++ {
		if ch.Cfg.Encrypts(i) && ch.Cfg.Tracks[i].From < to {
			return false
		}
	}
	lacks := func(class presentation.Class) bool { return !e.Has(class) }
	return !slices.ContainsFunc(presentation.ClassesIn(ch.Cfg, e.From), lacks)
}

// askPeers makes up for a set that was sent while this store was away, or before it became a voter.
func (ch *Channel) askPeers() {
	if ch.Clock.Running() < ch.askAt {
		return
	}
	m := &wire.Keys{WrappingID: ch.host.WrappingID, WantsAll: ch.Lacking()}
	for _, w := range ch.wanted {
		m.Wants = append(m.Wants, w.from)
	}
	for _, p := range ch.MembershipAt(max(ch.wanted[0].from, ch.present())).Peers {
		if p.Live() {
			ch.Tell(p, m)
		}
	}
	wait := backOff(ch.asked)
	if ch.Lacking() {
		wait = policy.Repeat
	}
	ch.askAt = ch.Clock.Running() + wait
	ch.asked++
}

func backOff(tries int) time.Duration {
	return min(policy.KeyRetry<<min(tries, 10), policy.MaxKeyRetry)
}

// mayWrap reports whether this host's wrapping key is the channel's. Keys that were wrapped with another would stop the channel.
// So a channel's first set is fetched only once two sites have the same wrapping key, and every later one must match the first.
func (ch *Channel) mayWrap() bool {
	own := ch.host.WrappingID
	if len(ch.sets) > 0 {
		return ch.sets[0].WrappingID == own
	}
	return own != 0 && slices.Contains(ch.wrappingIDs[:], own)
}

// request asks for all sets at once, so that a slow server keeps up. After a failure it asks only for the most urgent.
func (ch *Channel) request() {
	now := ch.Clock.Running()
	var unanswered *wanted // the last so far
	for i := range ch.wanted {
		w := &ch.wanted[i]
		if ch.failures > 0 && (unanswered != nil || now < ch.retryAt) {
			return
		}
		rotated, _ := ch.Cfg.KeyPeriod(w.from)
		addsToWanted := unanswered != nil && unanswered.from >= rotated
		if w.lacks == "" {
			unanswered = w
		}
		if w.requested || addsToWanted || now < w.retryAt || now-w.since < ch.turn(w) {
			continue
		}
		r := presentation.KeyRequest{Channel: ch.Cfg, From: w.from, To: w.to, First: ch.Lacking() && i == 0, Kept: ch.kept(w.from)}
		if len(r.Classes()) == 0 && ch.At(w.from).Tracks == 0 { // a class comes back
			same := *ch.At(w.from)
			same.From = w.from
			ch.Fetched(w.from, &same, nil)
			continue
		}
		w.requested = true
		ch.host.requests = append(ch.host.requests, r)
	}
}

// turn returns how long this store leaves a set to the live sites before it. Channels begin the line at different sites.
func (ch *Channel) turn(w *wanted) (wait time.Duration) {
	left := ch.Cfg.Segment.Times(w.from) - ch.Now()
	each := min(max(left/4, policy.KeyTurn), policy.MaxKeyTurn)
	peers := ch.MembershipAt(max(w.from, ch.present())).Peers
	for site := outcome.Site(ch.ID % outcome.Sites); site != ch.Site; site = (site + 1) % outcome.Sites {
		if peers[site].Live() {
			wait += each
		}
	}
	return wait
}

// Fetched takes the host's answer to a request: a set, or why there is none.
func (ch *Channel) Fetched(from timeline.Slot, set *presentation.KeySet, err error) {
	w := new(wanted)
	for i := range ch.wanted {
		if ch.wanted[i].from == from {
			w = &ch.wanted[i]
		}
	}
	w.requested, w.lacks = false, ""
	if ch.has(from) {
		return // a peer was quicker
	}
	var lacks string
	if errors.As(err, new(presentation.LackingClassError)) && ch.stopsNoTrack(set.Keeping(ch.kept(from))) {
		lacks, err = err.Error(), nil
	}
	if err == nil {
		set = set.Keeping(ch.kept(from))
		err = ch.check(set)
	}
	if err != nil {
		wait := backOff(ch.failures)
		if ch.Lacking() {
			wait = policy.KeyRetry
		}
		ch.failure, ch.retryAt = err.Error(), ch.Clock.Running()+wait
		ch.failures++
		return
	}
	ch.failures, ch.failure = 0, ""
	if lacks != "" {
		w.lacks, w.retryAt = lacks, ch.Clock.Running()+policy.KeyReread
	}
	ch.share(set)
}

// stopsNoTrack reports whether a set has some key, and lacks only classes that have none before it either.
// For any other, it is better that the last keys go on.
func (ch *Channel) stopsNoTrack(set *presentation.KeySet) bool {
	before := ch.At(set.From)
	loses := func(class presentation.Class) bool { return before != nil && before.Has(class) && !set.Has(class) }
	return len(set.Keys) > 0 && !slices.ContainsFunc(presentation.ClassesIn(ch.Cfg, set.From), loses)
}

// share takes a set from the host, and gives it to the peers.
func (ch *Channel) share(set *presentation.KeySet) {
	ch.Take(set, false)
	for _, p := range ch.MembershipAt(max(set.From, ch.present())).Peers {
		ch.tell(p, entry{KeySet: set})
	}
}

// check refuses a set that would not play beside the others.
func (ch *Channel) check(set *presentation.KeySet) error {
	if set.WrappingID != ch.host.WrappingID || !ch.mayWrap() {
		return errors.New("the wrapping key changed during the request")
	}
	for _, e := range ch.sets {
		if e.clashes(set) {
			return errors.New("the answer has a new key under an id that another period uses")
		}
	}
	return nil
}
