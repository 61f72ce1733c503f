// Package late decides which late copy of a gap is kept, and keeps track of it until the archives have it.
//
// A gap is final for every manifest. But its media may still reach a store, or may have been at one site when time won. Each such
// slot of a track gets a second instance of Paxos among the slot's own voters, which nothing waits for:
//
//	open     stores tell each other what they hold, and one of them leads a ballot (ballots.go)
//	chosen   two sites have voted for one copy, and so hold it; the third fetches it too (fetches.go).
//	         If no two can vote, one that holds a copy chooses it alone
//	done     two archives have reported it, or it is taken down, and the bytes are freed (archives.go)
//
// Some time after the store's retention has passed it, the slot is forgotten. The store then takes no new part in that slot or any
// earlier one, so a vote that it has forgotten can never be cast again.
//
// A Book is a state machine. It owns its state, reads no clock and does no I/O. Each call is given what the store knows
// of the slot, as a Scene, and returns Actions.
package late

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lockstep/internal/base/minheap"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/medialog"
	"lockstep/internal/store/policy"
)

// MaxSlots is how many slots a Book knows at once, counting each track. Each takes about a kilobyte of memory.
const MaxSlots = 1 << 16

// Key names one slot of one track.
type Key struct {
	Channel uint64
	Track   uint8
	Slot    timeline.Slot
}

// Copy is a complete segment on this store's disk.
type Copy struct {
	outcome.Value
	At medialog.Location
}

// Origin is where a copy has come from. The zero Origin is another store.
type Origin struct {
	Own     bool // this site's encoder made it
	Flawed  bool // and it ranks last
	Doubted bool // it may be of a later time than its slot's; see Pace
}

// Scene is what the store knows of a slot just now.
type Scene struct {
	Now      time.Duration // running time
	Me       outcome.Site
	VoterSet uint64                // the number of the slot's
	Voters   [outcome.Sites]string // the other stores on it
	Votes    bool                  // this store is on it too, and may vote
	Rank     int                   // of this site in the channel's order, from 0
	Trusted  outcome.SiteSet       // the sites whose pictures the cluster file allows in the slot
	Expired  bool                  // the slot is past the store's retention
	Verdict  Verdict               // on its copy, if that is doubted
	Patience time.Duration         // how much longer an expired slot waits for a second site, or for its chosen bytes
	Gated    bool                  // a release without late copies may still run, so none may be chosen

	// Lent is this site's copy, if the store has it in memory alone.
	Lent         outcome.Value
	LentIsFlawed bool
}

// Actions is what the store must do after a call. Its messages may leave, and its freed bytes go, only once its records are durable.
type Actions struct {
	Save         []Record
	Tell         []Message
	Retain, Free []Copy
}

// Message is for one store.
type Message struct {
	To string
	wire.Late
}

// Book is a store's late copies. The zero Book is empty.
type Book struct {
	channels map[uint64]*channel
	count    int
	counts   Counts
	lostAt   time.Duration
	archives map[string]uint64   // the id by which each region last asked
	visits   minheap.Heap[visit] // one for each entry, or after a start perhaps more
	wanting  []Key               // entries that wait for their turn to fetch
}

type channel struct {
	entries []*entry // by slot and track
	// closedBelow is one past the highest slot on which the store may have forgotten a vote.
	closedBelow timeline.Slot
	upToDate    []Archive // those that were found to have reported every chosen copy, since a slot last changed
}

// entry is one slot.
//
// Invariant: it holds one copy at most. Once it has voted, it gives that up only for the bytes of a later vote or of the decision.
// So whoever has the latest vote has its bytes.
type entry struct {
	Key
	state
	votes paxos.Slot // its own record is in state too
	peers []peer

	reports    []report
	fetch      fetch
	loanIsGone bool // it went with the last run's memory, and no other copy has turned up

	madeAt    time.Duration
	changedAt time.Duration // when it was made, or a ballot last moved, or it was done
	askedAt   time.Duration
	stuckAt   time.Duration // when it was first found expired with nothing for the archives; 0 if it is not
}

// state is the part of an entry that is saved.
type state struct {
	mine     paxos.Record
	copy     Copy
	held     bool // the copy is retained; otherwise there is none, or it could not be read
	doubted  bool // it is retained, and waits for a Verdict
	evidence wire.LateEvidence
	chosen   outcome.Value
	unvoted  bool // see chooseAlone
	done     bool
	lent     bool // its only known copy is in memory, or was before the start
}

// peer is what another store last said that it holds. It need not be a voter.
type peer struct {
	name     string
	held     outcome.Value
	evidence wire.LateEvidence
	lent     bool
}

// maxPeers allows for two stores at each other site, as during a move.
const maxPeers = 4

type visit struct {
	at time.Duration
	Key
}

func (v visit) Before(other visit) bool { return v.at < other.at }

func (ch *channel) search(key Key) (int, bool) {
	return slices.BinarySearchFunc(ch.entries, key, func(e *entry, key Key) int {
		return cmp.Or(cmp.Compare(e.Slot, key.Slot), cmp.Compare(e.Track, key.Track))
	})
}

func (b *Book) find(key Key) *entry {
	ch := b.channels[key.Channel]
	if ch == nil {
		return nil
	}
	i, found := ch.search(key)
	if !found {
		return nil
	}
	return ch.entries[i]
}

func (b *Book) channel(id uint64) *channel {
	if b.channels == nil {
		b.channels = map[uint64]*channel{}
	}
	if b.channels[id] == nil {
		b.channels[id] = new(channel)
	}
	return b.channels[id]
}

// channelIDs returns them in a repeatable order.
func (b *Book) channelIDs() []uint64 { return slices.Sorted(maps.Keys(b.channels)) }

func (b *Book) add(key Key, now time.Duration) *entry {
	ch, e := b.channel(key.Channel), &entry{Key: key, madeAt: now, changedAt: now, askedAt: now}
	at, _ := ch.search(key)
	ch.entries = slices.Insert(ch.entries, at, e)
	b.count++
	b.counts.add(e.state, 1)
	b.visits.Push(visit{now, key})
	return e
}

// begin is add for a slot on which the store may have forgotten a vote.
func (b *Book) begin(key Key, now time.Duration) *entry {
	e := b.add(key, now)
	if key.Slot < b.channel(key.Channel).closedBelow {
		e.mine.Stage = paxos.Abstains
	}
	return e
}

// forget drops an entry, and closes its slot and all earlier ones.
func (b *Book) forget(key Key) {
	ch := b.channel(key.Channel)
	ch.closedBelow = max(ch.closedBelow, key.Slot+1)
	at, found := ch.search(key)
	if found {
		b.counts.add(ch.entries[at].state, -1)
		ch.entries = slices.Delete(ch.entries, at, at+1)
		b.count--
	}
}

// Knows reports whether the Book has a slot, which is then a gap.
func (b *Book) Knows(key Key) bool { return b.find(key) != nil }

// KnowsChannel reports whether the Book has any slot of a channel.
func (b *Book) KnowsChannel(id uint64) bool {
	return b.channels[id] != nil && len(b.channels[id].entries) > 0
}

// Held returns a slot's copy, if there is one.
func (b *Book) Held(key Key) (Copy, bool) {
	e := b.find(key)
	if e == nil || !e.held {
		return Copy{}, false
	}
	return e.copy, true
}

// EachHeld visits every copy of one channel.
func (b *Book) EachHeld(id uint64, visit func(Key, Copy)) {
	if ch := b.channels[id]; ch != nil {
		for _, e := range ch.entries {
			if e.held {
				visit(e.Key, e.copy)
			}
		}
	}
}

// Lacks reports whether a copy of a gap could be of use.
func (b *Book) Lacks(key Key) bool {
	e := b.find(key)
	return e == nil || !e.done && !e.held || e.isOpen() && (e.evidence.Flawed || e.doubted)
}

// Awaits reports whether a gap has no chosen copy, and none on this disk.
func (b *Book) Awaits(key Key) bool {
	e := b.find(key)
	return e == nil || e.isOpen() && !e.held
}

// IsNowhere is Awaits, if no other store has said that it has one either.
func (b *Book) IsNowhere(key Key) bool {
	e := b.find(key)
	return e == nil || e.isOnNoDisk()
}

func (e *entry) isOnNoDisk() bool {
	return e.isOpen() && !e.held && !slices.ContainsFunc(e.peers, func(p peer) bool { return !p.lent })
}

// followLoan records that a copy is in memory alone, so that the next run can count its loss. That one first
// gives the encoder and the peers time to come up with it.
func (b *Book) followLoan(e *entry, scene Scene) {
	e.loanIsGone = e.loanIsGone && e.isOnNoDisk() && scene.Lent.IsGap()
	if e.loanIsGone && scene.Now >= scene.Patience && len(e.peers) == 0 {
		e.loanIsGone = false
		b.NoteLost(scene.Now)
	}
	e.lent = e.loanIsGone || e.isOnNoDisk() && !scene.Lent.IsGap()
}

// Lend tells the other voters of the Scene's copy in memory.
func (b *Book) Lend(key Key, scene Scene) (do Actions) {
	e := b.find(key)
	if e == nil && b.HasRoom(key) {
		e = b.begin(key, scene.Now)
	}
	if e != nil {
		b.followLoan(e, scene)
		do.Save = append(do.Save, e.record())
		e.tellVoters(scene, false, &do)
	}
	return do
}

// HasRoom reports whether a copy of a slot could be taken.
func (b *Book) HasRoom(key Key) bool { return b.count < MaxSlots || b.Knows(key) }

// Take is given a durable copy of a gap, and retains it if it is or may become the chosen one.
func (b *Book) Take(key Key, c Copy, origin Origin, scene Scene) (do Actions) {
	if !b.HasRoom(key) {
		b.NoteLost(scene.Now)
		return do
	}
	e := b.find(key)
	if e == nil {
		e = b.begin(key, scene.Now)
	}
	before := e.state
	e.restore(scene)
	mayBeChosen := !e.done && (e.chosen.IsGap() || e.chosen == c.Value)
	evidence := e.evidenceOn(c.Value, origin, scene)
	isBetter := e.isOpen() && !e.mine.Voted && !origin.Doubted && (e.doubted || e.evidence.Flawed && !evidence.Flawed)
	if mayBeChosen && (!e.held || isBetter || e.needs(scene) == c.Value) {
		e.hold(c, evidence, &do)
		e.doubted = origin.Doubted
	}
	b.step(e, before, scene, &do)
	return do
}

// evidenceOn returns that of a copy which has just come.
func (e *entry) evidenceOn(v outcome.Value, origin Origin, scene Scene) wire.LateEvidence {
	switch i := slices.IndexFunc(e.peers, func(p peer) bool { return p.held == v }); {
	case origin.Own:
		return wire.LateEvidence{Maker: outcome.SiteSet(0).With(scene.Me), Flawed: origin.Flawed}
	case v == e.copy.Value:
		return e.evidence
	case i >= 0:
		return e.peers[i].evidence
	}
	return wire.LateEvidence{} // the store fetched it for the first decision, and judged its maker then
}

func (e *entry) hold(c Copy, evidence wire.LateEvidence, do *Actions) {
	e.release(do)
	e.copy, e.evidence, e.held, e.fetch.failures = c, evidence, true, 0
	do.Retain = append(do.Retain, c)
}

func (e *entry) release(do *Actions) {
	if e.held {
		do.Free = append(do.Free, e.copy)
	}
	e.held, e.doubted, e.copy.At = false, false, medialog.Location{}
}

// Moved says that a slot's copy now lies at another place. The caller accounts for the two places itself.
func (b *Book) Moved(key Key, to medialog.Location) Actions {
	e := b.find(key)
	e.copy.At = to
	return Actions{Save: []Record{e.record()}}
}

// Unreadable says that a slot's copy has failed a read, and that the caller has freed it. If it is read again, Take takes it back.
func (b *Book) Unreadable(key Key) Actions {
	e := b.find(key)
	before := e.state
	e.release(new(Actions))
	b.changed(e, before)
	return Actions{Save: []Record{e.record()}}
}

// Misses reports whether a copy that could not be read is still worth trying.
func (b *Book) Misses(key Key, v outcome.Value) bool {
	e := b.find(key)
	return e != nil && !e.done && !e.held && (e.chosen.IsGap() || e.chosen == v)
}

// Hear takes another store's word. site is where that store is.
func (b *Book) Hear(key Key, from string, site outcome.Site, m *wire.Late, scene Scene) (do Actions) {
	e := b.find(key)
	if e == nil {
		isClosed := key.Slot < b.channel(key.Channel).closedBelow
		if !b.HasRoom(key) || isClosed && m.Held.IsGap() {
			return do
		}
		e = b.begin(key, scene.Now)
	}
	before := e.state
	e.restore(scene)
	e.hearHeld(peer{from, m.Held, m.Evidence, m.Lent})
	if was := e.votes.Records[site]; scene.Voters[site] == from && m.VoterSet == scene.VoterSet && e.isOpen() {
		e.votes.Hear(site, m.Record)
		if e.votes.Records[site] != was {
			e.changedAt = scene.Now
		}
	}
	if overrules := e.unvoted && !m.Unvoted; !m.Chosen.IsGap() && (e.chosen.IsGap() || overrules) {
		e.chosen, e.unvoted, e.reports = m.Chosen, m.Unvoted, nil
	}
	e.done = e.done || m.Done
	b.step(e, before, scene, &do)
	if m.Asks && !slices.ContainsFunc(do.Tell, func(told Message) bool { return told.To == from }) {
		do.Tell = append(do.Tell, Message{from, e.word(scene)})
	}
	return do
}

func (e *entry) hearHeld(p peer) {
	e.peers = slices.DeleteFunc(e.peers, func(other peer) bool { return other.name == p.name })
	if !p.held.IsGap() && len(e.peers) < maxPeers {
		e.peers = append(e.peers, p)
		slices.SortFunc(e.peers, func(a, b peer) int { return cmp.Compare(a.name, b.name) })
	}
}

// NextDue returns a slot whose timers are due, if there is one. Visit must follow.
func (b *Book) NextDue(now time.Duration) (Key, bool) {
	for len(b.visits) > 0 && b.visits[0].at <= now {
		next := b.visits.Pop()
		if b.Knows(next.Key) { // the votes log may have made an entry and then dropped it
			return next.Key, true
		}
	}
	return Key{}, false
}

// Visit runs the timers of a slot from NextDue.
func (b *Book) Visit(key Key, scene Scene) (do Actions) {
	e := b.find(key)
	if e.isOver(scene) || b.makesWay(e, scene) {
		b.forget(key)
		e.release(&do)
		if len(do.Free) > 0 || e.loanIsGone {
			b.NoteLost(scene.Now)
		}
		do.Save = append(do.Save, Record{kind: forgotten, Key: key})
		return do
	}
	e.restore(scene)
	b.step(e, e.state, scene, &do)
	every, repeat := policy.LateRecheck, policy.LateRecheck
	if e.isOpen() {
		every, repeat = policy.LateTurn/2, policy.LateTurn
	}
	if !e.done && scene.Now-e.askedAt >= repeat {
		e.askedAt, do.Tell = scene.Now, nil
		e.tellVoters(scene, true, &do)
	}
	b.visits.Push(visit{scene.Now + every, key})
	return do
}

// isOver reports whether an entry may be forgotten. One that holds the chosen copy, or one that may become so, never is until it is done.
func (e *entry) isOver(scene Scene) bool {
	switch {
	case !scene.Expired || !e.chosen.IsGap() && e.held || e.isOpen() && (e.holdsTrusted(scene) || !scene.Lent.IsGap()):
		e.stuckAt = 0
		return false
	case e.done:
		return scene.Now-e.changedAt >= policy.LateLinger
	}
	e.stuckAt = cmp.Or(e.stuckAt, scene.Now)
	return scene.Now-e.stuckAt >= scene.Patience
}

// makesWay reports whether an entry that is done is forgotten before its time, since the Book is filling. That ends the
// store's voting on all earlier slots, so those must be done too.
func (b *Book) makesWay(e *entry, scene Scene) bool {
	if b.count <= MaxSlots/2 || !e.done || scene.Now-e.changedAt < policy.LateLinger {
		return false
	}
	ch := b.channels[e.Channel]
	end, _ := ch.search(Key{Slot: e.Slot + 1})
	return !slices.ContainsFunc(ch.entries[:end], func(earlier *entry) bool { return !earlier.done })
}

func (s *state) isOpen() bool { return s.chosen.IsGap() && !s.done }

// changed follows every change of an entry's state.
func (b *Book) changed(e *entry, before state) {
	b.counts.add(before, -1)
	b.counts.add(e.state, 1)
	b.channels[e.Channel].upToDate = nil
}

// step does all that an entry can do now, and saves and tells whatever has changed since before.
func (b *Book) step(e *entry, before state, scene Scene, do *Actions) {
	b.settleDoubt(e, scene, do)
	if e.isOpen() {
		e.contest(scene)
	}
	if e.isOpen() {
		e.chooseAlone(scene)
	}
	if e.done || !e.chosen.IsGap() && e.copy.Value != e.chosen {
		e.release(do)
	}
	if !e.isOpen() {
		e.mine = paxos.Record{} // it votes no more, and answers with the outcome
	}
	if e.mine != before.mine || e.done != before.done {
		e.changedAt = scene.Now
	}
	b.followLoan(e, scene)
	if e.state != before {
		b.changed(e, before)
		do.Save = append(do.Save, e.record())
		e.tellVoters(scene, false, do)
	}
	b.queueFetch(e, scene)
}

func (e *entry) word(scene Scene) wire.Late {
	m := wire.Late{Track: e.Track, Slot: e.Slot, VoterSet: scene.VoterSet, Record: e.mine, Chosen: e.chosen, Done: e.done, Unvoted: e.unvoted}
	if e.held && !e.doubted {
		m.Held, m.Evidence = e.copy.Value, e.evidence
	} else if e.isOpen() && !scene.Lent.IsGap() {
		m.Held, m.Evidence, m.Lent = scene.Lent, e.evidenceOn(scene.Lent, Origin{Own: true, Flawed: scene.LentIsFlawed}, scene), true
	}
	return m
}

func (e *entry) tellVoters(scene Scene, asks bool, do *Actions) {
	m := e.word(scene)
	m.Asks = asks
	for _, name := range scene.Voters {
		if name != "" {
			do.Tell = append(do.Tell, Message{name, m})
		}
	}
}
