package uploader

import (
	"slices"
	"sync/atomic"

	"lockstep/internal/base/span"
	"lockstep/internal/encoder/spool"
	"lockstep/internal/media/timeline"
)

// A complete segment that a store does not take at once is also saved in the spool. After `keep` it leaves memory and is only
// there, as all are after a restart. Such a slot is still pending, but has no parcel until its turn is near, so a long backlog
// makes no tick longer. Its file goes when its slot is safe (kept.go), or no store has a use for it.
//
// Invariant: no slot that is only on disk has a parcel in the track's backlog.

// readAhead is how many parcels older than `keep` a track has ready for a store.
const readAhead = 4

// spooled is a track's part of the spool.
type spooled struct {
	key        spool.Key
	inUse      bool
	saved      spool.Slots // at the last tick
	onlyOnDisk spool.Slots
	unread     int64 // uploads in a row whose file could not be read
}

// savedBody is read from the spool each time that it is sent. It starts with its own init segment.
type savedBody struct {
	spool  *spool.Spool
	key    spool.Key
	slot   timeline.Slot
	unread atomic.Bool // the last read failed
}

func (*savedBody) Pieces() int { return 1 }

func (b *savedBody) AppendChunk(dst []byte, from int) ([]byte, int) {
	s := b.spool.Read(b.key, b.slot)
	b.unread.Store(len(s.Media) == 0)
	return append(append(dst, s.Init...), s.Media...), from + 1
}

func (p *parcel) isFromSpool() bool {
	_, is := p.Body.(*savedBody)
	return is
}

// FromSpool reports whether the body is read from disk, and starts with an init segment that may be an earlier run's.
// The host sends it under another name of run than the rest, or the store would read those under that init segment.
func (u *Upload) FromSpool() bool { return slices.ContainsFunc(u.parcels, (*parcel).isFromSpool) }

// noteUnread reports whether an upload went empty because its file could not be read. A store accepts an empty body.
// Tries come about a slot apart, so a disk that stays unreadable holds up the track's backlog for `keep`.
func (t *Track) noteUnread(u *Upload) bool {
	s := &t.spooled
	for _, p := range u.parcels {
		switch body, is := p.Body.(*savedBody); {
		case !is:
		case !body.unread.Load():
			s.unread = 0
		default:
			if s.unread++; s.unread > t.channel.keep() {
				t.channel.uploader.Spool.Drop(s.key, span.Range(p.slot, p.slot+1))
			}
			return true
		}
	}
	return false
}

func (ch *Channel) spoolKey(track string) spool.Key {
	return spool.Key{Channel: ch.cfg.Name, Track: track, Fingerprint: ch.topic.Fingerprint, PerSegment: ch.cfg.Slots(1)}
}

// openSpool takes on what an earlier process has left of the track.
func (t *Track) openSpool() {
	ch, s := t.channel, &t.spooled
	if ch.uploader.Spool == nil {
		return
	}
	s.key = ch.spoolKey(ch.cfg.Tracks[t.index].Name)
	s.saved, s.inUse = ch.uploader.Spool.Saved(s.key)
	// Nothing goes to a store before an init segment has, and the feed may never bring another.
	s.onlyOnDisk, t.init = s.saved, ch.uploader.Spool.Newest(s.key).Init
}

// SpoolAll saves every complete segment that is not known to be safe. Call it before the process ends.
func (c *Uploader) SpoolAll() {
	for _, ch := range c.channels {
		for _, t := range ch.tracks {
			t.save(func(*parcel) bool { return true })
			for _, p := range t.kept.parcels {
				t.saveSpare(p)
			}
		}
		ch.saveCues()
	}
}

func (t *Track) save(which func(*parcel) bool) {
	to := t.channel.uploader.Spool
	for _, list := range [...][]*parcel{t.parcels, t.late.parcels} {
		for _, p := range list {
			if to == nil || p.spooled || p.State != Complete || !which(p) {
				continue
			}
			to.Save(t.spooled.key, p.slot, t.contentOf(p.Body, p.Size))
			p.spooled, t.spooled.inUse = true, true
		}
	}
}

// contentOf returns a function that makes a body's bytes, and that any goroutine may call.
func (t *Track) contentOf(body Body, size int) func() spool.Segment {
	init, bringsInit := t.init, t.channel.cfg.Feed != nil
	return func() spool.Segment {
		media := Part{Body: body}
		if bringsInit {
			init, media.From = body.AppendChunk(nil, 0)
		}
		return spool.Segment{Init: init, Media: media.Append(make([]byte, 0, size+size/8))}
	}
}

// isDelayed reports whether a parcel is unlikely to be taken in a moment.
func (t *Track) isDelayed(p *parcel) bool {
	r := t.routeAt(p.slot)
	return p.tried || t.channel.classOf(p.slot) != live || r == nil || !r.store.answers()
}

// tendSpool moves segments between memory and the spool.
func (t *Track) tendSpool() {
	t.save(t.isDelayed)
	ch, s := t.channel, &t.spooled
	if !s.inUse {
		return
	}
	s.saved, s.inUse = ch.uploader.Spool.Saved(s.key)
	t.abandonOnDisk(s.onlyOnDisk.Minus(s.saved))
	mayLeaveMemory := func(p *parcel) bool { return ch.isPastKeep(p.slot) && p.upload == nil && t.isSaved(p) }
	t.parcels = slices.DeleteFunc(t.parcels, func(p *parcel) bool {
		if !mayLeaveMemory(p) {
			return false
		}
		if r := t.routeAt(p.slot); p.isFromSpool() && r != nil && t.isServed(r) {
			return false
		}
		s.onlyOnDisk = s.onlyOnDisk.Union(span.Range(p.slot, p.slot+1))
		return true
	})
	for _, p := range t.late.parcels {
		if mayLeaveMemory(p) && !p.isFromSpool() {
			p.Body = &savedBody{spool: ch.uploader.Spool, key: s.key, slot: p.slot}
		}
	}
	t.recall(span.Range(ch.current-ch.keep(), ch.current+ch.keep()+1))
	for _, r := range t.routes {
		if t.isServed(r) {
			t.recallOldest(r)
		}
	}
}

// isSaved reports whether a parcel is on disk, and worth keeping there.
func (t *Track) isSaved(p *parcel) bool {
	return p.spooled && !p.spurned() && t.spooled.saved.Has(p.slot)
}

// hasLapsed reports whether a parcel is to be given up: only the spool could keep it now, and does not.
func (t *Track) hasLapsed(p *parcel) bool {
	return t.channel.isPastKeep(p.slot) && t.channel.current >= p.keptUntil && !t.isSaved(p) || p.isFromSpool() && !t.spooled.saved.Has(p.slot)
}

// recallOldest makes parcels of a route's oldest slots, until it has enough.
func (t *Track) recallOldest(r *route) {
	wanted, below := timeline.Slot(readAhead), min(r.to, t.channel.current-t.channel.keep())
	for _, p := range t.parcels {
		if r.from <= p.slot && p.slot < below {
			wanted--
		}
	}
	for from, to := range t.spooled.onlyOnDisk.Intersect(span.Range(r.from, below)).Ranges() {
		if wanted <= 0 {
			break
		}
		t.recall(span.Range(from, min(to, from+wanted)))
		wanted -= to - from
	}
}

// recall makes parcels of those among some slots that are only on disk.
func (t *Track) recall(slots spool.Slots) {
	from, s := t.channel.uploader.Spool, &t.spooled
	for first, end := range s.onlyOnDisk.Intersect(slots).Ranges() {
		for n := first; n < end; n++ {
			p := t.parcelOf(n)
			p.Segment, p.spooled, p.broken = Segment{State: Complete, Body: &savedBody{spool: from, key: s.key, slot: n}, Size: from.Size(s.key, n)}, true, true
		}
	}
	s.onlyOnDisk = s.onlyOnDisk.Minus(slots)
}

// discard takes some parcels out of one of the track's lists for good.
func (t *Track) discard(list *[]*parcel, which func(*parcel) bool) {
	*list = slices.DeleteFunc(*list, func(p *parcel) bool {
		gone := which(p)
		if gone && p.spooled {
			t.channel.uploader.Spool.Drop(t.spooled.key, span.Range(p.slot, p.slot+1))
		}
		return gone
	})
}

// discardOnDisk does the same for those among some slots that have no parcel.
func (t *Track) discardOnDisk(slots spool.Slots) {
	if s := &t.spooled; len(s.onlyOnDisk) > 0 {
		t.channel.uploader.Spool.Drop(s.key, s.onlyOnDisk.Intersect(slots))
		s.onlyOnDisk = s.onlyOnDisk.Minus(slots)
	}
}

func (t *Track) abandonOnDisk(slots spool.Slots) {
	for from, to := range slots.Ranges() {
		for n := from; n < to; n++ {
			t.channel.uploader.Abandoned(t.channel.cfg, t.index, n)
		}
	}
	t.discardOnDisk(slots)
}

// oldestKept returns a slot below which the channel has nothing to send.
func (ch *Channel) oldestKept() timeline.Slot {
	oldest := ch.current - ch.keep()
	for _, t := range ch.tracks {
		if saved := t.spooled.saved; len(saved) > 0 {
			oldest = min(oldest, saved[0])
		}
	}
	return oldest
}
