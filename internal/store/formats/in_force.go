package formats

import (
	"slices"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/store/slots"
)

// inForce is the part of a record that depends on the slot. Two stores' records may differ in their formats for a
// moment, and either will do. If they differ in this, the older will not.
type inForce struct {
	keys      *presentation.KeySet
	blackouts []config.Blackout
	bitrates  []int64
	sounds    []uint8
	pictures  config.Pictures
	version   outcome.Version
}

func (ch *Channel) inForceIn(from, to timeline.Slot) inForce {
	f := inForce{keys: ch.keys.In(from, to), blackouts: ch.blackouts.In(from, to), bitrates: ch.Cfg.ChangedBitrates(from), version: ch.gate.Version()}
	if !ch.gate.Writes(outcome.Recorded) {
		return f
	}
	if f.pictures = ch.Cfg.Pictures; ch.Cfg.Feed != nil {
		f.sounds = ch.Cfg.Sounds()
	}
	return f
}

func (f inForce) equal(other inForce) bool {
	sameLadder := slices.Equal(f.bitrates, other.bitrates) && slices.Equal(f.sounds, other.sounds) && f.pictures == other.pictures
	return sameLadder && f.version == other.version && f.keys.Equal(other.keys) && slices.EqualFunc(f.blackouts, other.blackouts, config.Blackout.Equal)
}

// outdatedOffers returns the sites whose offers in a range have other keys or blackouts than the record that was saved last.
// The store has taken all that their records and plans had to tell, so its own is the newer.
func (t *Track) outdatedOffers(sp *slots.Span) (outdated outcome.SiteSet) {
	ch := t.ch
	if !ch.Cfg.Protected() && ch.Blackouts.Edition == 0 {
		return 0
	}
	for site := range outcome.Site(outcome.Sites) {
		theirs := &sp.Val.Records[site]
		if !theirs.Offered() || theirs.Offer.Names.Record() == ch.RecordDigest {
			continue
		}
		r, err := presentation.Decode(t.Init(theirs.Offer.Names.Record()))
		// Bitrates, sounds and pictures come from the plan alone, so the store cannot tell whose are the newer, and either will do. So will either version.
		if own := ch.presenting.inForce; err != nil || !own.equal(inForce{r.Keys, r.Blackouts, own.bitrates, own.sounds, own.pictures, own.version}) {
			outdated = outdated.With(site)
		}
	}
	return outdated
}

// notePublishedKeys tells the keyring which set an outcome names.
func (t *Track) notePublishedKeys(record outcome.Digest) {
	if !t.ch.Cfg.Protected() {
		return
	}
	r, err := presentation.Decode(t.Init(record))
	if err == nil {
		t.ch.keys.Take(r.Keys, true)
	}
}

// noteFirstKeys records the keys of the tracks that begin with slot n. If its record is not here yet, its voters' next one has them.
func (t *Track) noteFirstKeys(n timeline.Slot, record outcome.Digest) {
	cfg := t.ch.Cfg
	if !cfg.Protected() || record.IsZero() {
		return
	}
	for i := range cfg.Tracks {
		if first, _ := cfg.Span(i); first != n || !cfg.Encrypts(i) {
			continue
		}
		r, err := presentation.Decode(t.Init(record))
		if err == nil && r.Keys != nil && t.ch.presenting.record.AddFirstKey(i, r.Key(&cfg.Tracks[i])) {
			t.ch.RecordDigest = outcome.Digest{}
		}
	}
}
