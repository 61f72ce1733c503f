package storenode

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"lockstep/internal/ingest"
	"lockstep/internal/outcome"
	"lockstep/internal/store"
	"lockstep/internal/store/medialog"
	"lockstep/internal/transport/trunk"
)

var errOtherBytes = errors.New("the peer's bytes are not the copy that was asked for")

// ownFault is a failure of this store's disk, for which the peer is not to blame.
type ownFault struct{ error }

func own(err error) error {
	if err != nil {
		return ownFault{err}
	}
	return nil
}

// download is a peer's copy or draft on its way into the media log. Its files stay until it is closed.
//
// It makes no digest. The sender names the digest of what it sent, and the checksum shows that it came undamaged.
type download struct {
	node     *node
	arrived  *atomic.Int64 // bytes from its peer
	transfer *trunk.Transfer
	stager   stager
	checker  outcome.Checker
	limit    int64
}

// order starts a download of about that size. It does not block.
func (n *node) order(from string, ref store.Ref, purpose medialog.Purpose, class trunk.Class, o trunk.Order, size int64) (*download, error) {
	peer, known := n.lineup.Load().peers[from]
	if !known {
		return nil, trunk.ErrNotHeld
	}
	c, err := n.media.Begin(purpose)
	if err != nil {
		return nil, ownFault{err}
	}
	d := &download{node: n, arrived: n.arrivedFrom(from), stager: stager{Copy: c, pieceSize: pieceSize(size), inMemory: o.Standby}, limit: size}
	if o.Digest.IsZero() { // a draft's size is only a guess
		d.limit = max(size, ingest.CopyLimit(ref))
	}
	o.Channel, o.Track, o.Slot = ref.Channel.ID(), uint8(ref.Track), ref.Slot
	d.transfer = n.trunks.Ask(peer, class, o, size, d)
	return d, nil
}

// arrivedFrom returns the count of a store's bytes that the core has yet to hear of.
func (n *node) arrivedFrom(peer string) *atomic.Int64 {
	count, known := n.arrived.Load(peer)
	if !known {
		count, _ = n.arrived.LoadOrStore(peer, new(atomic.Int64))
	}
	return count.(*atomic.Int64)
}

func (d *download) Write(p []byte) (int, error) {
	d.arrived.Add(int64(len(p)))
	if d.node.fetched.Add(int64(len(p))); d.stager.size+int64(len(p)) > d.limit {
		return 0, errOtherBytes
	}
	d.checker.Add(p)
	size, err := d.stager.Write(p)
	return size, own(err)
}

// End starts the sync at once, since the core is likely to ask for the bytes.
func (d *download) End() error {
	if d.stager.inMemory {
		return nil
	}
	return own(d.stager.seal())
}

// hasBrought reports whether all of v's bytes have come, and their sync has been asked for. d may be nil.
func (d *download) hasBrought(v outcome.Value) bool {
	return d != nil && d.transfer.HasBrought(v.Digest) && !d.stager.inMemory && d.checker.Matches(v)
}

// await returns once the download is durable, if it is of v's bytes.
func (d *download) await(ctx context.Context, v outcome.Value, silence time.Duration) (store.Location, error) {
	digest, err := d.transfer.Wait(ctx, silence)
	if err != nil {
		return store.Location{}, err
	}
	if digest != v.Digest || !d.checker.Matches(v) {
		return store.Location{}, errOtherBytes
	}
	at, err := d.stager.commit()
	return at, own(err)
}

func (d *download) close() {
	if d != nil {
		d.transfer.Cancel()
		d.stager.close()
	}
}
