package main

import (
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/fields"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store"
)

// These match the product's.
const (
	beatEvery   = 100 * time.Millisecond
	heardWithin = 500 * time.Millisecond
	resendEvery = 300 * time.Millisecond
	gapDeadline = slotLength * 3 / 2
	gapSilence  = time.Second
)

// rival decides slots through a Raft log. Each site tells both others what it holds, so a new leader
// needs nothing resent and a site with a short copy knows whom to ask. The leader proposes a segment
// once two sites hold it, and the first entry for a slot wins. Every site announces what it applies.
type rival struct {
	env     store.Env
	cluster *config.Cluster
	me      outcome.Site
	now     timeline.Instant
	log     *decisionLog

	names    [outcome.Sites]string
	topics   []wire.Topic
	position map[*config.Channel]uint32

	heardAt, sentAt [outcome.Sites]time.Duration
	open            map[slotKey]*contest
	rows            map[slotKey]*row // by track 0

	reports, proposals []claim // not yet sent
	announcements      wire.Outbox
}

type slotKey struct {
	channel uint32
	track   uint8
	slot    timeline.Slot
}

// claim is a site's report on a slot, where a gap means "no copy", or else the log's decision.
type claim struct {
	slotKey
	outcome.Choice
}

func codeClaims(c *codec.Coder, claims *[]claim) {
	codec.Slice(c, claims, 1<<20, func(c *codec.Coder, m *claim) {
		codec.Uint(c, &m.channel)
		codec.Uint(c, &m.track)
		codec.Int(c, &m.slot)
		fields.Choice(c, &m.Choice)
	})
}

// contest is an undecided slot. Encoders' bytes match in this race, so there is one value.
type contest struct {
	value             outcome.Value
	holders, empty    outcome.SiteSet
	offeredAt, toldAt time.Duration
	proposedIn        uint64 // term
	fetching          bool
}

type row struct {
	decided uint32 // a bit for each track
	choices []outcome.Choice
}

func newRival(o store.Options, me outcome.Site, who contender, now timeline.Instant) (*rival, error) {
	r := &rival{
		env: o.Env, cluster: o.Cluster, me: me, now: now,
		position: map[*config.Channel]uint32{}, open: map[slotKey]*contest{}, rows: map[slotKey]*row{},
	}
	for site := range r.names {
		r.names[site] = o.Cluster.Sites[site].Stores[0].Name
	}
	for i, ch := range o.Cluster.Channels {
		r.position[ch], r.topics = uint32(i), append(r.topics, wire.Topic{ID: ch.ID(), Fingerprint: ch.Fingerprint()})
	}
	var err error
	r.log, err = openLog(o, me, who, r.apply)
	return r, err
}

// The rival is spared init segments and the source's clock.
func (*rival) PutInit(*config.Channel, int, []byte, timeline.Instant) error  { return nil }
func (*rival) Begin(store.Ref, timeline.Instant) (bool, error)               { return true, nil }
func (*rival) Progress(store.Ref, timeline.Instant)                          {}
func (*rival) State(*config.Channel, store.ProgressReport, timeline.Instant) {}

func (r *rival) Complete(ref store.Ref, c store.Copy, _ []byte, now timeline.Instant) error {
	r.report(ref, c.Value, now)
	return nil
}

func (*rival) MarkIncomplete(store.Ref, timeline.Instant) {} // a log has no routes to turn

func (r *rival) Short(ref store.Ref, now timeline.Instant) { r.report(ref, outcome.Value{}, now) }

func (r *rival) Fetched(f store.Fetch, _ store.Location, now timeline.Instant) {
	r.report(f.Ref, f.Value, now)
}

func (r *rival) FetchFailed(f store.Fetch, _ bool, _ timeline.Instant) {
	if c := r.open[r.keyOf(f.Ref)]; c != nil {
		c.fetching = false
	}
}

func (r *rival) keyOf(ref store.Ref) slotKey {
	return slotKey{r.position[ref.Channel], uint8(ref.Track), ref.Slot}
}

func (r *rival) report(ref store.Ref, v outcome.Value, now timeline.Instant) {
	r.now = now
	m := claim{r.keyOf(ref), outcome.Choice{Value: v}}
	if c := r.hear(r.me, m); c != nil {
		c.toldAt, r.reports = now.Mono, append(r.reports, m)
	}
}

// hear takes a site's report, and returns nil if the slot is already decided.
func (r *rival) hear(site outcome.Site, m claim) *contest {
	if row := r.rows[slotKey{m.channel, 0, m.slot}]; row != nil && row.decided&(1<<m.track) != 0 {
		return nil
	}
	c := r.open[m.slotKey]
	if c == nil {
		c = &contest{}
		r.open[m.slotKey] = c
	}
	if m.IsGap() {
		c.empty = c.empty.With(site)
	} else {
		if c.holders == 0 {
			c.value, c.offeredAt = m.Value, r.now.Mono
		}
		c.holders = c.holders.With(site)
	}
	r.step(m.slotKey, c)
	return c
}

func (r *rival) live(site outcome.Site) bool {
	return site == r.me || r.now.Mono-r.heardAt[site] < heardWithin
}

func (r *rival) step(k slotKey, c *contest) {
	if term, leading := r.log.leading(); leading && c.proposedIn != term {
		if choice, ok := r.choose(k, c); ok {
			c.proposedIn, r.proposals = term, append(r.proposals, claim{k, choice})
		}
	}
	if c.fetching || c.holders == 0 || c.holders.Has(r.me) || c.holders&(c.holders-1) != 0 {
		return
	}
	holder, third := (r.me+1)%outcome.Sites, (r.me+2)%outcome.Sites
	if c.holders.Has(third) {
		holder, third = third, holder
	}
	// As in the product: move bytes only when no second copy is to be expected.
	overdue := r.now.Mono-c.offeredAt > r.cluster.RepairAfter
	if r.live(holder) && (c.empty.Has(r.me) && (overdue || c.empty.Has(third) || !r.live(third)) || r.now.Mono-c.offeredAt > slotLength/2) {
		c.fetching = true
		r.env.Fetch(store.Fetch{Ref: store.Ref{Channel: r.cluster.Channels[k.channel], Track: int(k.track), Slot: k.slot}, Value: c.value, From: r.names[holder]})
	}
}

func (r *rival) choose(k slotKey, c *contest) (outcome.Choice, bool) {
	if c.holders&(c.holders-1) != 0 {
		return outcome.Choice{Value: c.value, Holders: c.holders}, true
	}
	empty, silent := 0, 0
	for site := range outcome.Site(outcome.Sites) {
		if c.empty.Has(site) {
			empty++
		} else if site != r.me && r.now.Mono-r.heardAt[site] > gapSilence {
			silent++
		}
	}
	return outcome.Choice{}, empty == 3 || empty == 2 && silent == 1 && r.now.Wall.Sub(r.cluster.Channels[k.channel].Start(k.slot+1)) > gapDeadline
}

func (r *rival) apply(entry []byte) {
	var decisions []claim
	c := codec.Reader(entry)
	codeClaims(c, &decisions)
	must(c.Err())
	liveFrom := r.cluster.Channels[0].SlotAt(r.now.Wall) - r.cluster.Window
	for _, m := range decisions {
		k := slotKey{m.channel, 0, m.slot}
		if r.rows[k] == nil {
			r.rows[k] = &row{choices: make([]outcome.Choice, len(r.cluster.Channels[m.channel].Tracks))}
		}
		row := r.rows[k]
		if row.decided&(1<<m.track) != 0 {
			continue
		}
		delete(r.open, m.slotKey)
		row.decided, row.choices[m.track] = row.decided|1<<m.track, m.Choice
		if row.decided == 1<<len(row.choices)-1 && m.slot >= liveFrom {
			r.announcements.Add(r.topics[m.channel], &wire.Row{Row: outcome.Row{From: m.slot, To: m.slot + 1, Tracks: row.choices}})
		}
	}
}

// An envelope between sites is one of these bytes, and then reports or a Raft message.
const (
	reportsKind = 2
	raftKind    = 3
)

func (r *rival) Receive(from string, envelope []byte, now timeline.Instant) error {
	r.now = now
	for site := range outcome.Site(outcome.Sites) {
		if r.names[site] != from {
			continue
		}
		if r.heardAt[site] = now.Mono; envelope[0] == raftKind {
			return r.log.receive(envelope[1:], now)
		}
		var reports []claim
		c := codec.Reader(envelope[1:])
		codeClaims(c, &reports)
		for _, m := range reports {
			r.hear(site, m)
		}
		return c.Err()
	}
	return nil // a region's heartbeat
}

func (r *rival) Tick(now timeline.Instant) (more bool) {
	r.now = now
	clock := r.cluster.Channels[0]
	r.log.tick(now, now.Wall.Sub(clock.Start(clock.SlotAt(now.Wall))))
	for k, c := range r.open {
		r.step(k, c)
		if (c.holders | c.empty).Has(r.me) && now.Mono-c.toldAt > resendEvery {
			m := claim{slotKey: k}
			if c.toldAt = now.Mono; c.holders.Has(r.me) {
				m.Value = c.value
			}
			r.reports = append(r.reports, m)
		}
	}
	return false
}

func (r *rival) Synced(now timeline.Instant) {
	r.now = now
	r.log.synced()
}

func (r *rival) Flush(now timeline.Instant) {
	r.now = now
	if r.log.justElected() {
		for k, c := range r.open {
			r.step(k, c)
		}
	}
	if len(r.proposals) > 0 && !r.log.busy() {
		c := codec.Coder{}
		if codeClaims(&c, &r.proposals); r.log.node.Propose(c.Buf) != nil {
			for _, m := range r.proposals {
				if open := r.open[m.slotKey]; open != nil {
					open.proposedIn = 0
				}
			}
		}
		r.proposals = r.proposals[:0]
	}
	r.log.flush()

	// A report needs no write: it says only that a copy is on disk.
	c := codec.Coder{Buf: []byte{reportsKind}}
	codeClaims(&c, &r.reports)
	for site, name := range r.names {
		if outcome.Site(site) != r.me && (len(r.reports) > 0 || now.Mono-r.sentAt[site] >= beatEvery) {
			r.sentAt[site] = now.Mono
			r.env.Send(name, c.Buf)
		}
	}
	r.reports = r.reports[:0]
	for _, body := range r.announcements.Take() {
		envelope := wire.Seal(wire.Header{}, body)
		for _, p := range r.cluster.Packagers() {
			r.env.Send(p.Name, envelope)
		}
	}
}
