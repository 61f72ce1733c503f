package gaprule

import (
	"slices"
	"time"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/wire"
)

// Room is what a shortage of room means for a slot. The zero Room has none.
type Room struct {
	// ShortFor is how long ago the last shortage began, and Wait how long it and encoders' resends are still waited for.
	ShortFor, Wait time.Duration
	// SpanOver says that the slot's archive span has ended, and is the next to be archived. Full disks give their last room to the first undecided span alone.
	SpanOver bool
	// BlocksFor is how long such a span has kept live slots off the disks, whose last room is reserved for it.
	BlocksFor time.Duration
}

// OutOfRoom reports whether no two of the disks in reach could save a slot. That takes one with room for its encoder's
// copy, and another with room to fetch that. It sorts the disks.
func OutOfRoom(disks []wire.Fullness) bool {
	slices.Sort(disks)
	return disks[0] >= wire.FetchesOnly || len(disks) > 1 && disks[1] >= wire.Shut
}

// lacksRoom reports whether a peer is waited for because a gap would gain no time. One that is out of reach may merely be
// unable to write its votes, so it is too, unless it went with room and was presumed down before the shortage began.
func (j *judge) lacksRoom(peer *Site) bool {
	if peer.Lent && peer.Delivers && j.Sites[j.Me].Disk >= wire.FetchesOnly {
		return true // only this site's own disk keeps the loan from coming
	}
	wentEarlier := !peer.Live && peer.Disk < wire.FetchesOnly && peer.Unheard-j.Room.ShortFor >= j.PresumedDown
	return !wentEarlier && !j.over(0, j.Room.Wait)
}

// outlastsEncoders reports whether an absent site has kept live off the disks for so long that encoders would come to drop it.
func (j *judge) outlastsEncoders(peer *Site) bool {
	return j.absent(peer) && j.Room.BlocksFor > 0 && j.over(min(j.Room.BlocksFor, peer.Silent), j.LongestBlock)
}

// blocksRoom reports whether waiting for a site would cost later slots. It does not while two stores take every
// copy, or one of the pair does and is being fed: that one keeps whatever comes meanwhile. Nor does it while the site's encoder
// goes on sending, since a store lends a copy that it has no room for.
func (j *judge) blocksRoom(site outcome.Site) bool {
	if j.mayYetLend(&j.Sites[site]) {
		return false
	}
	for other := range outcome.Site(outcome.Sites) {
		s := &j.Sites[other]
		if other != site && s.Disk == wire.Roomy && s.OnTime() {
			return false
		}
	}
	return j.Room.SpanOver && !j.hasRoomyPair()
}

// hasRoomyPair reports whether two stores in reach take every copy.
func (c *Case) hasRoomyPair() bool {
	roomy := 0
	for i := range c.Sites {
		if c.Sites[i].Live && c.Sites[i].Disk == wire.Roomy {
			roomy++
		}
	}
	return roomy >= 2
}

// mayYetLend reports whether a site in reach is being sent copies that its disk refuses. It asks first for those that the others lack.
func (j *judge) mayYetLend(peer *Site) bool {
	return !j.absent(peer) && peer.Encoder == wire.EncoderRefused
}

// underPressure reports whether a disk in reach is short of room. Slots may then be late because this one is undecided.
func (c *Case) underPressure() bool {
	return slices.ContainsFunc(c.Sites[:], func(s Site) bool { return s.Live && s.Disk != wire.Roomy })
}
