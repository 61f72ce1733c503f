package formats

import (
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
)

// inits is what sites have told and asked each other of a track's init segments.
type inits struct {
	asked   outcome.Digest        // what the other sites were last asked for
	askedAt time.Duration         // running time
	told    outcome.Digest        // what was last announced
	toldAt  time.Duration         // running time
	shared  [outcome.Sites]uint64 // the boot of each peer that was live when it was given that

	sites [outcome.Sites]announcedInit // not kept on disk

	lastNames  outcome.Names // of the last outcome whose Names were sent ahead to the packagers
	askedNames [outcome.Sites]askedNames
}

// announcedInit is what another site has said that its encoder sends.
type announcedInit struct {
	bytes   []byte
	heardAt time.Duration
}

// AnnounceInit gives peers and packagers the canonical form of this site's init segment.
func (t *Track) AnnounceInit(segment []byte) {
	m, in := &wire.Init{Track: t.Index, Digest: t.KeepInit(segment), Bytes: segment, Own: true}, &t.inits
	if m.Digest == in.told && t.ch.Clock.RanSince(in.toldAt) < t.ch.Segment {
		return // encoders probe a store that has stalled with their init segments, which then arrive all at once
	}
	if m.Digest != in.told {
		clear(in.shared[:])
	}
	in.told, in.toldAt = m.Digest, t.ch.Clock.Running()
	t.noteAgreement()
	for _, p := range t.ch.MembershipAt(t.ch.Slot()).Peers {
		t.ch.Tell(p, m)
	}
	t.ch.TellPackagers(m)
}

// ShareInit makes up for an announcement that a peer missed. It would otherwise learn of this site's init segment
// only when a route turns here, and a stream that was through before the answer would be fetched all over again.
func (t *Track) ShareInit() {
	in := &t.inits
	if !t.Differs || in.told.IsZero() {
		return
	}
	for _, p := range t.ch.MembershipAt(t.ch.Slot()).Peers {
		if p.Live() && in.shared[p.Site] != p.Stamp.Boot {
			in.shared[p.Site] = p.Stamp.Boot
			t.SendInit(p, in.told)
		}
	}
}

// KeepInit makes sure that the track has an init segment, and returns its digest.
func (t *Track) KeepInit(segment []byte) outcome.Digest {
	d := t.DigestOfInit(segment)
	t.HearInit(&wire.Init{Digest: d, Bytes: segment})
	return d
}

// HearInit keeps an init segment or a presentation record that another node has sent.
func (t *Track) HearInit(m *wire.Init) {
	if t.KeepNamed(m.Digest, m.Bytes) || !t.ch.presenting.merged { // the first record may be just like its own
		t.ch.MergeRecord(m.Bytes)
	}
}

// WantInit asks the other sites for the init segment that v names, unless it is here.
func (t *Track) WantInit(n timeline.Slot, v outcome.Value) {
	in := &t.inits
	justAsked := in.asked == v.Init && t.ch.Clock.RanSince(in.askedAt) < policy.Repeat // for another slot
	if !v.IsGap() && !justAsked && t.Init(v.Init) == nil {
		in.asked, in.askedAt = v.Init, t.ch.Clock.Running()
		for _, p := range t.ch.MembershipAt(n).Peers {
			t.ch.Tell(p, &wire.WantInit{Track: t.Index, Digest: v.Init})
		}
	}
}

// HearSitesInit is HearInit for a store, which may say that the init segment is its encoder's.
func (t *Track) HearSitesInit(p *health.Peer, m *wire.Init) {
	t.HearInit(m)
	if m.Own {
		t.inits.sites[p.Site] = announcedInit{m.Bytes, t.ch.Clock.Now.Mono}
		t.noteAgreement()
	}
}

// SendInit sends p the init segment or presentation record with that digest, if it is here.
func (t *Track) SendInit(p *health.Peer, d outcome.Digest) {
	segment := t.Init(d)
	if segment != nil {
		t.ch.Tell(p, &wire.Init{Track: t.Index, Digest: d, Bytes: segment})
	}
}
