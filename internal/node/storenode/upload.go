package storenode

import (
	"cmp"
	"context"
	"lockstep/internal/ingest"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
	"time"
)

const (
	// A smaller upload is saved and answered at once, since its write is a few blocks of a sync that others share.
	// An encoder sends many of them in turn over each connection, so one that waited for the other sites
	// would hold up those behind it, which the other sites may be waiting for.
	minReserve = store.SmallSegment
	// maxReserve bounds the memory of one reserve. An upload that outgrows it goes to the disk.
	maxReserve = 8 << 20
)

// ingestHost gives the adapter this node's clock, core and media log.
type ingestHost struct{ *node }

func (ingestHost) Now() timeline.Instant             { return timeline.Now() }
func (ingestHost) Sleep(d time.Duration)             { time.Sleep(d) }
func (h ingestHost) Incarnation() ingest.Incarnation { return ingestIncarnation{h.voter.current()} }

func (h ingestHost) Latest(ch *config.Channel) *config.Channel {
	return cmp.Or(h.lineup.Load().channels[ch.Name].Channel, ch)
}

func (h ingestHost) Dropped(ref store.Ref, err error) {
	h.refused(ref.Channel.Name, ref.Channel.Tracks[ref.Track].Name, err, "slot", ref.Slot)
}

func (h ingestHost) Open(ref store.Ref) (ingest.Draft, error) {
	intake := h.lineup.Load().intakeOf(ref)
	if intake == nil {
		return nil, store.ErrNotMine
	}
	return h.open(ref, intake)
}

func (h ingestHost) open(ref store.Ref, intake *intake) (ingest.Draft, error) {
	var mayReserve bool
	var err error
	l := h.voter.current()
	l.read(func(core *store.Store, now timeline.Instant) {
		mayReserve, err = core.MayReserve(ref, now), core.LateRefusal(ref)
	})
	err = cmp.Or(context.Cause(l.writable), l.hung(), err)
	if err != nil {
		return h.openLoan(ref, err)
	}
	c, err := h.media.Begin(h.purposeOf(ref))
	if err != nil {
		return h.openLoan(ref, err)
	}
	d := &draft{slot: ref.Slot, stager: stager{Copy: c, pieceSize: pieceSize(segmentSize(ref.Channel, ref.Track))}}
	d.inMemory, d.digester = mayReserve, new(outcome.Digester)
	intake.drafts.begin(d)
	return &upload{draft: d, ref: ref, node: h.node, drafts: &intake.drafts}, nil
}

func (h ingestHost) purposeOf(ref store.Ref) medialog.Purpose {
	purpose := medialog.Ingest
	if h.media.Space().Filling() {
		h.voter.current().read(func(core *store.Store, _ timeline.Instant) { purpose = core.PurposeOf(ref) })
	}
	return purpose
}

type ingestIncarnation struct{ *incarnation }

func (l ingestIncarnation) Do(call func(s ingest.Store, now timeline.Instant) error) error {
	return l.change(func(core *store.Store, now timeline.Instant) error { return call(core, now) })
}

// upload takes a copy from this site's encoder to the media log, where peers may read it as it grows.
type upload struct {
	*draft
	ref    store.Ref
	node   *node
	drafts *drafts
	batch  *uploadBatch // that its stream is gathering; nil if it is a request

	made    outcome.Digest // by makeDigest
	refusal error          // the disk has failed it part of the way, and the rest is gathered only to be lent
}

func (u *upload) Write(p []byte) error {
	u.inMemory = u.refusal != nil || u.inMemory && u.size < maxReserve
	before := u.size
	_, err := u.stager.Write(p)
	if err != nil && u.goOnInMemory(err) == nil {
		_, err = u.stager.Write(p[u.size-before:])
	}
	return err
}

func (u *upload) Pause() error {
	u.drafts.update(u.draft, progress{readable: u.size})
	return u.goOnInMemory(u.pause())
}

func (u *upload) Save(c ingest.Copy, done func(store.Location, error)) {
	done = u.lendingOnFailure(c, done)
	if u.refusal != nil {
		u.makeDigest()
		done(store.Location{}, u.refusal)
		return
	}
	r, need := reserve{u, c.Value.Checksum, done}, store.Needed
	if u.inMemory && (u.size >= minReserve || u.batch != nil) {
		u.node.voter.current().read(func(core *store.Store, now timeline.Instant) { need = core.NeedOf(u.ref, r.checksum, now) })
	}
	switch {
	case need == store.NotYet && u.size >= minReserve:
		u.drafts.update(u.draft, progress{readable: u.size})
		u.node.reserves.add(r)
	case need != store.Superseded && u.batch != nil:
		u.batch.seal(r)
	default:
		r.settle(need)
	}
}

// makeDigest is called once for a complete copy that may be needed. A peer that is reading it syncs at the same time.
func (u *upload) makeDigest() {
	u.feedDigester()
	u.made = u.digester.End()
	u.drafts.update(u.draft, progress{readable: u.size, digest: u.made})
}

// Digest implements ingest.Digesting.
func (u *upload) Digest() outcome.Digest { return u.made }

func (u *upload) Close() {
	u.node.metrics.ingested.Add(float64(u.size))
	u.drafts.update(u.draft, progress{abandoned: true})
	u.close()
}
