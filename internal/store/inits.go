package store

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"lockstep/internal/config"
	"lockstep/internal/outcome"
	"lockstep/internal/span"
	"lockstep/internal/timeline"
	"lockstep/internal/wire"
)

// maxHeardInits bounds the undecided init segments that a track keeps for its peers.
const maxHeardInits = 8

// inits is a track's init segments. They are decided like a slot, but their bytes travel with the
// votes and are kept in the votes log.
type inits struct {
	own     []byte // what this site's encoder sent last
	decided []byte
	held    [][]byte      // the bytes of the open run's copies
	heard   [][]byte      // from peers, and not on disk
	heardAt time.Duration // when the latest of those came
}

func (in *inits) usable() bool {
	return in.own != nil && (in.decided == nil || bytes.Equal(in.own, in.decided))
}

func (in *inits) find(v outcome.Value) []byte {
	for _, segment := range slices.Concat(in.held, in.heard) {
		if outcome.Of(segment) == v {
			return segment
		}
	}
	return nil
}

// PutInit takes an init segment from this site's encoder, and keeps the slice.
func (s *Store) PutInit(cfg *config.Channel, track int, segment []byte, now timeline.Instant) error {
	s.advance(now)
	t, err := s.trackOf(cfg, track)
	if err != nil {
		return err
	}
	if !bytes.Equal(t.inits.own, segment) {
		t.inits.own = segment
		t.saveInits()
	}
	t.offerInit()
	if !t.inits.usable() {
		return fmt.Errorf("%w: expected %d bytes with digest %s; every site's encoder needs the same settings",
			ErrWrongInit, len(t.inits.decided), outcome.Of(t.inits.decided).Digest)
	}
	return nil
}

// Init returns the init segment of this site's encoder, or nil if it has sent none or a wrong one.
func (s *Store) Init(cfg *config.Channel, track int) []byte {
	if t, err := s.trackOf(cfg, track); err == nil && t.inits.usable() {
		return t.inits.own
	}
	return nil
}

// DecidedInit returns a track's init segment, or nil if none is decided yet.
func (s *Store) DecidedInit(cfg *config.Channel, track int) []byte {
	if t, err := s.trackOf(cfg, track); err == nil {
		return t.inits.decided
	}
	return nil
}

// offerInit puts the encoder's init segment forward, once the site is trusted.
func (t *track) offerInit() {
	if ch := t.ch; t.inits.own == nil || t.inits.decided != nil || !ch.seats[0].mine || !ch.cfg.Trusts(ch.s.site, ch.slot()) {
		return
	}
	if r := t.runAt(wire.InitSlot, wire.InitSlot+1); r.Val.copies[0].IsGap() {
		t.holdInit(r, t.inits.own)
		t.step(r)
	}
}

func (t *track) holdInit(r *span.Span[run], segment []byte) {
	t.inits.held = append(t.inits.held, segment)
	r.Val.add(Copy{Value: outcome.Of(segment)})
	t.saveInits()
	t.saveRun(r)
}

// adoptInit stands in for a fetch: the bytes came with the peer's offer.
func (t *track) adoptInit(r *span.Span[run], v outcome.Value) bool {
	segment := t.inits.find(v)
	if segment == nil || len(t.inits.held) >= maxHeardInits {
		return false
	}
	t.holdInit(r, segment)
	return true
}

func (t *track) hearInit(m *wire.Init) {
	in := &t.inits
	switch {
	case in.decided == nil && m.Decided:
		t.learnInit(m.Bytes)
	case in.decided == nil && in.find(outcome.Of(m.Bytes)) == nil:
		in.heard = append(in.heard[max(0, len(in.heard)-maxHeardInits+1):], m.Bytes)
		in.heardAt = t.ch.s.now.Mono
	case m.Decided && !bytes.Equal(in.decided, m.Bytes):
		t.ch.halt(fmt.Sprintf("track %s has two init segments", t.ch.cfg.Tracks[t.index].Name))
	}
}

func (t *track) decideInit(v outcome.Value) bool {
	segment := t.inits.find(v)
	if segment == nil {
		return false
	}
	t.learnInit(segment)
	for _, p := range t.ch.seats[0].peers {
		t.tellInit(p)
	}
	return true
}

func (t *track) learnInit(segment []byte) {
	t.inits = inits{own: t.inits.own, decided: segment}
	t.open.Delete(wire.InitSlot, wire.InitSlot+1)
	t.saveInits()
	t.ch.tellPackagers(&wire.Init{Track: t.index, Decided: true, Bytes: segment})
}

// tellInit sends the decided init segment, or else those that this site's record may name.
func (t *track) tellInit(p *peer) {
	if t.inits.decided != nil {
		t.ch.tell(p, &wire.Init{Track: t.index, Decided: true, Bytes: t.inits.decided})
	}
	for _, segment := range t.inits.held {
		t.ch.tell(p, &wire.Init{Track: t.index, Bytes: segment})
	}
}

func (ch *channel) initsDecided() bool {
	return !slices.ContainsFunc(ch.tracks, func(t *track) bool { return t.inits.decided == nil })
}

// pursueInits offers the undecided init segments, and asks in case the store missed their decision.
func (ch *channel) pursueInits() {
	if ch.initsDecided() {
		return
	}
	for _, t := range ch.tracks {
		t.offerInit()
	}
	for _, p := range ch.seatAt(ch.slot()).peers {
		if ch.s.live(p) {
			ch.tell(p, &wire.Want{From: wire.InitSlot, To: wire.InitSlot + 1, Inits: true})
		}
	}
}
