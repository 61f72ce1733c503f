package formats

import (
	"bytes"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/protocol/paxos"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/voterset"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/health"
	"lockstep/internal/store/policy"
	"lockstep/internal/store/slots"
)

// A store keeps one presentation record for each channel, and merges every record that it hears into it. Records lie
// among the lead track's init segments, and so are saved, asked for and pruned as those are.
//
// Invariant: a store takes a peer's part in a slot only if it has all that the part names. So both voters of an outcome
// have its record and its gap's init segment on disk, and whoever proposes a gap knows the formats that its fellow does.

// presenting is a store's record of a channel.
type presenting struct {
	record   presentation.Record              // its formats
	inForce  inForce                          // the rest of the record that RecordDigest names
	declared struct{ from, to timeline.Slot } // the slots whose declarations have been noted
	ahead    sentAhead
	recalled bool // from the disk
	merged   bool // it has taken in another record
	given    [outcome.Sites]givenRecord

	lastReading lastReading
}

// givenRecord is the last record that a site's member of a voter set was sent unasked, or is presumed to have.
type givenRecord struct {
	digest   outcome.Digest
	voterSet uint64
}

func (ch *Channel) addFormat(f presentation.Format) {
	if ch.presenting.record.Add(f) {
		ch.RecordDigest = outcome.Digest{}
	}
}

// awaitsRecord reports whether the store has taken over from earlier voters, and is yet to hear their record.
// A format that it noted now would pass for one that began in slot n, and would start a DASH Period.
// A store that is reading its own ledger at a start has no memberships yet, and awaits nothing.
func (ch *Channel) awaitsRecord(n timeline.Slot) bool {
	return !ch.presenting.merged && len(ch.Memberships) > 0 && voterset.IsSuccessor(ch.MembershipAt(n).VoterSet)
}

// MergeRecord takes bytes that have come among a track's init segments.
func (ch *Channel) MergeRecord(coded []byte) {
	if !presentation.Is(coded) {
		return
	}
	heard, err := presentation.Decode(coded)
	if err != nil {
		return
	}
	ch.presenting.merged = true
	if ch.presenting.record.Merge(heard) {
		ch.RecordDigest = outcome.Digest{}
	}
	ch.keys.Take(heard.Keys, false)
}

// RecallRecord rebuilds the record from the disk at the start, and has a new cluster file's declarations noted.
func (ch *Channel) RecallRecord(voterSets voterset.Chain) {
	ch.presenting.declared.from, ch.presenting.declared.to = slots.BeforeAll, slots.BeforeAll
	if ch.presenting.recalled {
		return
	}
	ch.presenting.recalled = true
	for known := range ch.lead().AllInits {
		ch.MergeRecord(known)
	}
	for _, t := range ch.tracks {
		t.recallFormats()
		if len(t.Ledger()) > 0 {
			t.inits.lastNames = t.Ledger()[len(t.Ledger())-1].Val.Names
		}
	}
	// Other nodes have the last record already. Sending every channel's again would take the links just when they are needed.
	for site := range ch.presenting.given {
		if len(voterSets) > 0 {
			ch.presenting.given[site] = givenRecord{ch.lead().inits.lastNames.Record(), voterSets.Last().Number}
		}
	}
}

// saveRecord makes sure that the record of the slots [from, to) is among the init segments, and returns its digest.
func (ch *Channel) saveRecord(from, to timeline.Slot) outcome.Digest {
	now := ch.inForceIn(from, to)
	stale := ch.RecordDigest.IsZero() || !now.equal(ch.presenting.inForce)
	ch.presenting.inForce = now
	if stale {
		ch.RecordDigest = ch.keepRecord(now)
	}
	return ch.RecordDigest
}

func (ch *Channel) keepRecord(with inForce) outcome.Digest {
	record := ch.presenting.record
	record.Keys, record.Blackouts, record.Bitrates, record.Sounds, record.Version = with.keys, with.blackouts, with.bitrates, with.sounds, with.version
	record.Pictures = with.pictures
	coded := bytes.Clone(record.Encode()) // with no room to spare, since it is kept
	digest := outcome.DigestOf(coded)
	ch.lead().KeepNamed(digest, coded)
	return digest
}

// Present adds to a scene what a decree that starts here says of its presentation.
func (t *Track) Present(sp *slots.Span, scene *policy.Scene) {
	ch := t.ch
	ch.noteDeclared(sp.From)
	if scene.MayGiveUp(&sp.Val.Contest) {
		marks, gapInit := t.gapIn(sp.From, sp.To)
		scene.Marks, scene.GapInit = scene.Marks|marks, gapInit
	}
	if t.IsLead() {
		scene.Record = ch.saveRecord(sp.From, sp.To)
		scene.Outdated = t.outdatedOffers(sp)
	}
}

// askedNames is what a site was last asked for, and when in running time.
type askedNames struct {
	names outcome.Names
	at    time.Duration
}

// HoldNamed reports whether the track has what a decree names. It takes a gap's init segment from the record if need be.
// Otherwise it asks p, if that is not nil. A backlog names the same things many times over, and is one question.
func (t *Track) HoldNamed(p *health.Peer, names outcome.Names) bool {
	var lacked []outcome.Digest
	for d := range names.Each {
		if t.Init(d) != nil {
			continue
		}
		if init := t.ch.presenting.record.Init(d); init != nil {
			t.KeepNamed(d, init)
		} else {
			lacked = append(lacked, d)
		}
	}
	if p == nil || len(lacked) == 0 {
		return len(lacked) == 0
	}
	if last := &t.inits.askedNames[p.Site]; last.names != names || t.ch.Clock.RanSince(last.at) >= policy.Repeat {
		*last = askedNames{names, t.ch.Clock.Running()}
		for _, d := range lacked {
			t.ch.Tell(p, &wire.WantInit{Track: t.Index, Digest: d})
		}
	}
	return false
}

// AdmitsPart reports whether the store has all that a peer's part names. If not, the part counts as lost, and the peer repeats it.
func (t *Track) AdmitsPart(p *health.Peer, m *wire.Part) bool {
	if e := t.Decided(m.From); e != nil && e.To >= m.To {
		return true // it is only answered
	}
	hasRecord := t.ch.lead().HoldNamed(p, outcome.NamesOf(outcome.Digest{}, m.Presentation))
	hasOffer, hasVote := t.HoldNamed(p, m.Record.Offer.Names), t.HoldNamed(p, m.Record.Vote.Names)
	hasLastCopy := t.hearLastCopy(p, m.LastCopy)
	return hasRecord && hasOffer && hasVote && hasLastCopy
}

// TellRecord adds this store's record to a part that may lead to a gap. It sends ahead any record that the part names, once.
func (t *Track) TellRecord(p *health.Peer, part *wire.Part) {
	ch := t.ch
	if part.Record.Stage != paxos.Waiting && !part.Record.Offered() && !t.IsText() {
		ch.noteDeclared(part.From)
		part.Presentation, part.LastCopy = ch.saveRecord(part.From, part.To), t.lastCopyBefore(part.From)
	}
	for _, d := range [...]outcome.Digest{part.Record.Offer.Names.Record(), part.Record.Vote.Names.Record(), part.Presentation} {
		given := givenRecord{d, part.VoterSet}
		if !d.IsZero() && ch.presenting.given[p.Site] != given {
			ch.presenting.given[p.Site] = given
			if given != ch.presenting.ahead.givenRecord {
				ch.lead().SendInit(p, d)
			}
		}
	}
}

// LearnNames follows a new outcome. It asks for what that names, or sends it ahead to the packagers, who would have to ask.
func (t *Track) LearnNames(n timeline.Slot, names outcome.Names) {
	t.noteFirstKeys(n, names.Record())
	if names.IsZero() || names == t.inits.lastNames {
		return
	}
	if !t.HoldNamed(nil, names) {
		for _, p := range t.ch.MembershipAt(n).Peers {
			t.HoldNamed(p, names)
		}
		return
	}
	for d := range names.Each {
		if last := t.inits.lastNames; d != last.GapInit() && d != last.Record() && d != t.ch.presenting.ahead.digest {
			t.ch.TellPackagers(&wire.Init{Track: t.Index, Digest: d, Bytes: t.Init(d)})
		}
	}
	t.notePublishedKeys(names.Record())
	t.inits.lastNames = names
}
