package store

import (
	"bytes"
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// spareInits is how many init segments a track may gain before it drops those that nothing names.
const spareInits = 8

// inits is a track's init segments. An outcome names one by its digest, so they need no agreement.
// They are small: they travel in messages, and are kept in the votes log.
//
// Invariant: a store takes a copy of an undecided slot only if it has that copy's init segment. So
// whatever is saved at two sites can be decoded at both.
type inits struct {
	asked   outcome.Digest        // what the other sites were last asked for
	askedAt time.Duration         // running time
	told    outcome.Digest        // what was last announced
	toldAt  time.Duration         // running time
	shared  [outcome.Sites]uint64 // the boot of each peer that was live when it was given that

	known  []namedInit // oldest first
	runs   runInits
	own    outcome.Digest               // what this site's encoder sent last, if it names no run; zero until it has sent one
	fresh  bool                         // it has sent own since this store started
	needed int                          // how many were known after the last pruning
	sites  [outcome.Sites]announcedInit // not kept on disk
	delays announcedDelays

	lastNames  outcome.Names // of the last outcome whose Names were sent ahead to the packagers
	askedNames [outcome.Sites]askedNames
}

// announcedInit is what another site has said that its encoder sends.
type announcedInit struct {
	bytes   []byte
	heardAt time.Duration
}

type namedInit struct {
	digest outcome.Digest
	bytes  []byte
}

func (in *inits) find(d outcome.Digest) []byte {
	for _, known := range in.known {
		if known.digest == d {
			return known.bytes
		}
	}
	return nil
}

// add reports whether the segment is new.
func (in *inits) add(d outcome.Digest, segment []byte) bool {
	isNew := in.find(d) == nil
	if isNew {
		in.known = append(in.known, namedInit{d, segment})
	}
	return isNew
}

// PutInit keeps the init segment that this site's encoder sent last, as it was sent, and keeps the slice.
// Outcomes name its canonical form; see AnnounceInit.
func (s *Store) PutInit(cfg *config.Channel, track int, segment []byte, now timeline.Instant) error {
	s.advance(now)
	t, err := s.trackOf(cfg, track)
	if err != nil {
		return err
	}
	d, in := outcome.DigestOf(segment), &t.inits
	if in.fresh = true; in.own == d {
		return nil
	}
	in.own = d
	in.add(d, segment)
	t.saveInit(d)
	t.pruneInits()
	return nil
}

// AnnounceInit gives peers and packagers the canonical form of this site's init segment, so that the
// first slot which names it waits for nothing.
func (s *Store) AnnounceInit(cfg *config.Channel, track int, segment []byte, now timeline.Instant) {
	s.advance(now)
	t, err := s.trackOf(cfg, track)
	if err != nil {
		return
	}
	m, in := &wire.Init{Track: t.index, Digest: t.keepInit(segment), Bytes: segment, Own: true}, &t.inits
	if m.Digest == in.told && s.ranSince(in.toldAt) < t.ch.segment {
		return // encoders probe a store that has stalled with their init segments, which then arrive all at once
	}
	if m.Digest != in.told {
		clear(in.shared[:])
	}
	in.told, in.toldAt = m.Digest, s.running()
	t.noteAgreement()
	for _, p := range t.ch.membershipAt(t.ch.slot()).peers {
		t.ch.tell(p, m)
	}
	t.ch.tellPackagers(m)
}

// shareInit makes up for an announcement that a peer missed. It would otherwise learn of this site's init segment
// only when a route turns here, and a stream that was through before the answer would be fetched all over again.
func (t *track) shareInit() {
	in := &t.inits
	if !t.differs || in.told.IsZero() {
		return
	}
	for _, p := range t.ch.membershipAt(t.ch.slot()).peers {
		if t.ch.s.live(p) && in.shared[p.site] != p.stamp.Boot {
			in.shared[p.site] = p.stamp.Boot
			t.ch.hearWantInit(p, &wire.WantInit{Track: t.index, Digest: in.told})
		}
	}
}

// RivalInits is the init segments that players would have to cross to reach this site's.
type RivalInits struct {
	OnAir []byte   // that of the newest media in the live window; nil if it has none
	Sites [][]byte // what other sites have lately said that their encoders send

	Delays []int64 // and how late, in ticks, if they differ in that
}

// RivalInits returns a track's.
func (s *Store) RivalInits(cfg *config.Channel, track int) (rivals RivalInits) {
	t, err := s.trackOf(cfg, track)
	if err != nil {
		return rivals
	}
	for _, sp := range slices.Backward(t.ledger.Within(t.ch.liveFrom(), config.Forever)) {
		if !sp.Val.IsGap() {
			rivals.OnAir = t.inits.find(sp.Val.Init)
			break
		}
	}
	for _, other := range t.inits.sites {
		if other.bytes != nil && s.since(other.heardAt) < time.Duration(s.cluster.Window)*t.ch.segment {
			rivals.Sites = append(rivals.Sites, other.bytes)
		}
	}
	rivals.Delays = t.rivalDelays()
	return rivals
}

// SegmentInits returns the init segments of the other parts of a part's segment. If any of those is decided with media,
// it returns only such. Otherwise it returns those of the copies that this site has or knows to be offered.
func (s *Store) SegmentInits(ref Ref) (inits [][]byte, decided bool) {
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return nil, false
	}
	var seen []outcome.Digest
	add := func(from timeline.Slot, v outcome.Value) {
		if from == ref.Slot || v.IsGap() || slices.Contains(seen, v.Init) {
			return
		}
		if seen = append(seen, v.Init); t.inits.find(v.Init) != nil {
			inits = append(inits, t.inits.find(v.Init))
		}
	}
	from := t.ch.cfg.SegmentStart(ref.Slot)
	to := from + t.ch.cfg.Slots(1)
	for _, e := range t.ledger.Within(from, to) {
		add(e.From, e.Val.Value)
	}
	if len(inits) > 0 {
		return inits, true
	}
	ranges := t.open.Within(from, to)
	for i := range ranges {
		r := &ranges[i]
		add(r.From, r.Val.ownValue)
		for site := range r.Val.Records {
			add(r.From, r.Val.Records[site].Offer.Value)
		}
	}
	return inits, false
}

func (ch *channel) hearSitesInit(p *peer, m *wire.Init) {
	t := ch.track(m.Track)
	if t == nil {
		return
	}
	if t.hearInit(m); m.Own {
		t.inits.sites[p.site] = announcedInit{m.Bytes, ch.s.now.Mono}
		t.noteAgreement()
	}
}

// doubtOwnInit makes the encoder send its init segment again, unless it has since the start.
func (t *track) doubtOwnInit() {
	if !t.inits.fresh {
		t.inits.own = outcome.Digest{}
	}
	t.inits.runs = slices.DeleteFunc(t.inits.runs, func(known runInit) bool { return !known.fresh })
}

// OwnInit returns the init segment for uploads that name no run: the last that came with no name, or else the
// newest run's, or nil. One that the store only remembers
// may be from an old disk, and replaced since. So it is sure only once witnesses have had their say.
func (s *Store) OwnInit(cfg *config.Channel, track int) (segment []byte, sure bool) {
	t, err := s.trackOf(cfg, track)
	if err != nil {
		return nil, false
	}
	if runs := t.inits.runs; t.inits.own.IsZero() && len(runs) > 0 {
		return s.RunInit(Ref{Channel: cfg, Track: track}, runs[len(runs)-1].run)
	}
	return t.inits.find(t.inits.own), t.inits.fresh || s.witnessesHeard()
}

func (s *Store) witnessesHeard() bool {
	return s.started() || s.since(s.startedAt) >= policy.WitnessWait
}

// Init returns the init segment that an outcome names, or nil if this store does not have it.
func (s *Store) Init(cfg *config.Channel, track int, d outcome.Digest) []byte {
	if t, _ := s.trackOf(cfg, track); t != nil {
		return t.inits.find(d)
	}
	return nil
}

// OldestInit returns the digest of the init segment that the oldest outcome here names.
func (s *Store) OldestInit(cfg *config.Channel, track int) outcome.Digest {
	if t, _ := s.trackOf(cfg, track); t != nil {
		for i := range t.ledger {
			if e := &t.ledger[i].Val; !e.IsGap() {
				return e.Init
			}
		}
	}
	return outcome.Digest{}
}

// keepInit makes sure that the track has an init segment, and returns its digest.
func (t *track) keepInit(segment []byte) outcome.Digest {
	if in := &t.inits; !in.own.IsZero() && bytes.Equal(in.find(in.own), segment) {
		return in.own
	}
	d := outcome.DigestOf(segment)
	t.hearInit(&wire.Init{Digest: d, Bytes: segment})
	return d
}

func (t *track) hearInit(m *wire.Init) {
	if t.keepNamed(m.Digest, m.Bytes) {
		t.ch.mergeRecord(m.Bytes)
	}
}

// keepNamed saves an init segment or a presentation record, and reports whether it is new.
func (t *track) keepNamed(d outcome.Digest, coded []byte) bool {
	isNew := t.inits.add(d, coded)
	if isNew {
		t.saveInit(d)
		t.pruneInits()
	}
	return isNew
}

// wantInit asks the other sites for the init segment that v names, unless it is here.
func (t *track) wantInit(n timeline.Slot, v outcome.Value) {
	in, s := &t.inits, t.ch.s
	justAsked := in.asked == v.Init && s.ranSince(in.askedAt) < policy.Repeat // for another slot
	if !v.IsGap() && !justAsked && in.find(v.Init) == nil {
		in.asked, in.askedAt = v.Init, s.running()
		for _, p := range t.ch.membershipAt(n).peers {
			t.ch.tell(p, &wire.WantInit{Track: t.index, Digest: v.Init})
		}
	}
}

func (ch *channel) hearWantInit(p *peer, m *wire.WantInit) {
	if t := ch.track(m.Track); t != nil {
		if segment := t.inits.find(m.Digest); segment != nil {
			ch.tell(p, &wire.Init{Track: m.Track, Digest: m.Digest, Bytes: segment})
		}
	}
}

// pruneInits drops the init segments that no slot names, but for the newest few, whose slots may be
// still to come. Their records go with the next checkpoint.
func (t *track) pruneInits() {
	in := &t.inits
	if len(in.known) <= 2*in.needed+spareInits {
		return
	}
	named := map[outcome.Digest]bool{in.own: true, t.ch.presenting.digest: true}
	for _, run := range in.runs {
		named[run.digest] = true
	}
	newest := map[bool]int{} // by whether they are presentation records
	for _, known := range slices.Backward(in.known) {
		isRecord := presentation.Is(known.bytes)
		newest[isRecord]++
		if newest[isRecord] <= spareInits {
			named[known.digest] = true
		}
	}
	note := func(names outcome.Names) { named[names.GapInit()], named[names.Record()] = true, true }
	for i := range t.ledger {
		named[t.ledger[i].Val.Init] = true
		note(t.ledger[i].Val.Names)
	}
	for i := range t.open {
		for _, c := range t.open[i].Val.copies {
			named[c.Init] = true
		}
		for _, r := range t.open[i].Val.Records {
			note(r.Offer.Names)
			note(r.Vote.Names)
		}
	}
	t.ch.eachLateCopy(func(_ place, c Copy) { named[c.Init] = true })
	in.known = slices.DeleteFunc(in.known, func(known namedInit) bool { return !named[known.digest] })
	in.needed = len(in.known)
}
