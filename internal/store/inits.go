package store

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// inits is what sites have told and asked each other of a track's init segments.
type inits struct {
	asked   outcome.Digest        // what the other sites were last asked for
	askedAt time.Duration         // running time
	told    outcome.Digest        // what was last announced
	toldAt  time.Duration         // running time
	shared  [outcome.Sites]uint64 // the boot of each peer that was live when it was given that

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

// MaxRuns is how many named runs of encoders a track remembers.
const MaxRuns = slots.MaxRuns

// PutInit keeps the init segment that this site's encoder sent last, as it was sent, and keeps the slice.
// Outcomes name its canonical form; see AnnounceInit.
func (s *Store) PutInit(cfg *config.Channel, track int, segment []byte, now timeline.Instant) error {
	s.clock.Advance(now)
	t, err := s.trackOf(cfg, track)
	if err != nil {
		return err
	}
	t.PutOwnInit(segment)
	return nil
}

// AnnounceInit gives peers and packagers the canonical form of this site's init segment, so that the
// first slot which names it waits for nothing.
func (s *Store) AnnounceInit(cfg *config.Channel, track int, segment []byte, now timeline.Instant) {
	s.clock.Advance(now)
	t, err := s.trackOf(cfg, track)
	if err != nil {
		return
	}
	m, in := &wire.Init{Track: t.Index, Digest: t.keepInit(segment), Bytes: segment, Own: true}, &t.inits
	if m.Digest == in.told && s.clock.RanSince(in.toldAt) < t.ch.Segment {
		return // encoders probe a store that has stalled with their init segments, which then arrive all at once
	}
	if m.Digest != in.told {
		clear(in.shared[:])
	}
	in.told, in.toldAt = m.Digest, s.clock.Running()
	t.noteAgreement()
	for _, p := range t.ch.MembershipAt(t.ch.Slot()).Peers {
		t.ch.Tell(p, m)
	}
	t.ch.tellPackagers(m)
}

// shareInit makes up for an announcement that a peer missed. It would otherwise learn of this site's init segment
// only when a route turns here, and a stream that was through before the answer would be fetched all over again.
func (t *track) shareInit() {
	in := &t.inits
	if !t.Differs || in.told.IsZero() {
		return
	}
	for _, p := range t.ch.MembershipAt(t.ch.Slot()).Peers {
		if p.Live() && in.shared[p.Site] != p.Stamp.Boot {
			in.shared[p.Site] = p.Stamp.Boot
			t.ch.hearWantInit(p, &wire.WantInit{Track: t.Index, Digest: in.told})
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
	for _, sp := range slices.Backward(t.Ledger().Within(t.ch.LiveFrom(), config.Forever)) {
		if !sp.Val.IsGap() {
			rivals.OnAir = t.Init(sp.Val.Init)
			break
		}
	}
	for _, other := range t.inits.sites {
		if other.bytes != nil && s.clock.Since(other.heardAt) < time.Duration(s.cluster.Window)*t.ch.Segment {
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
		if seen = append(seen, v.Init); t.Init(v.Init) != nil {
			inits = append(inits, t.Init(v.Init))
		}
	}
	from := t.ch.Cfg.SegmentStart(ref.Slot)
	to := from + t.ch.Cfg.Slots(1)
	for _, e := range t.Ledger().Within(from, to) {
		add(e.From, e.Val.Value)
	}
	if len(inits) > 0 {
		return inits, true
	}
	ranges := t.Open().Within(from, to)
	for i := range ranges {
		r := &ranges[i]
		add(r.From, r.Val.OwnValue())
		for site := range r.Val.Records {
			add(r.From, r.Val.Records[site].Offer.Value)
		}
	}
	return inits, false
}

func (ch *channel) hearSitesInit(p *health.Peer, m *wire.Init) {
	t := ch.track(m.Track)
	if t == nil {
		return
	}
	if t.hearInit(m); m.Own {
		t.inits.sites[p.Site] = announcedInit{m.Bytes, ch.Clock.Now.Mono}
		t.noteAgreement()
	}
}

// OwnInit returns the init segment for uploads that name no run: the last that came with no name, or else the
// newest run's, or nil. One that the store only remembers
// may be from an old disk, and replaced since. So it is sure only once witnesses have had their say.
func (s *Store) OwnInit(cfg *config.Channel, track int) (segment []byte, sure bool) {
	t, err := s.trackOf(cfg, track)
	if err != nil {
		return nil, false
	}
	segment, fresh := t.OwnInit()
	return segment, fresh || s.self.WitnessesHeard()
}

// Init returns the init segment that an outcome names, or nil if this store does not have it.
func (s *Store) Init(cfg *config.Channel, track int, d outcome.Digest) []byte {
	if t, _ := s.trackOf(cfg, track); t != nil {
		return t.Init(d)
	}
	return nil
}

// OldestInit returns the digest of the init segment that the oldest outcome here names.
func (s *Store) OldestInit(cfg *config.Channel, track int) outcome.Digest {
	if t, _ := s.trackOf(cfg, track); t != nil {
		for i := range t.Ledger() {
			if e := &t.Ledger()[i].Val; !e.IsGap() {
				return e.Init
			}
		}
	}
	return outcome.Digest{}
}

// keepInit makes sure that the track has an init segment, and returns its digest.
func (t *track) keepInit(segment []byte) outcome.Digest {
	d := t.DigestOfInit(segment)
	t.hearInit(&wire.Init{Digest: d, Bytes: segment})
	return d
}

func (t *track) hearInit(m *wire.Init) {
	if t.KeepNamed(m.Digest, m.Bytes) {
		t.ch.mergeRecord(m.Bytes)
	}
}

// wantInit asks the other sites for the init segment that v names, unless it is here.
func (t *track) wantInit(n timeline.Slot, v outcome.Value) {
	in, s := &t.inits, t.ch.s
	justAsked := in.asked == v.Init && s.clock.RanSince(in.askedAt) < policy.Repeat // for another slot
	if !v.IsGap() && !justAsked && t.Init(v.Init) == nil {
		in.asked, in.askedAt = v.Init, s.clock.Running()
		for _, p := range t.ch.MembershipAt(n).Peers {
			t.ch.Tell(p, &wire.WantInit{Track: t.Index, Digest: v.Init})
		}
	}
}

func (ch *channel) hearWantInit(p *health.Peer, m *wire.WantInit) {
	if t := ch.track(m.Track); t != nil {
		if segment := t.Init(m.Digest); segment != nil {
			ch.Tell(p, &wire.Init{Track: m.Track, Digest: m.Digest, Bytes: segment})
		}
	}
}

// PutRunInit is PutInit for a run that has a name. It leaves every other run's init segment as it was.
func (s *Store) PutRunInit(ref Ref, run string, segment []byte, now timeline.Instant) error {
	s.clock.Advance(now)
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return err
	}
	if t.PutRunInit(run, segment) {
		t.ch.mergeRecord(segment)
	}
	return nil
}

// RunInit is OwnInit for a run that has a name.
func (s *Store) RunInit(ref Ref, run string) (segment []byte, sure bool) {
	t, err := s.trackOf(ref.Channel, ref.Track)
	if err != nil {
		return nil, false
	}
	segment, fresh, known := t.RunInit(run)
	return segment, known && (fresh || s.self.WitnessesHeard())
}
