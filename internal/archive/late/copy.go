// Package late keeps the late copies of gaps in an archive. Each store offers its own (package store/late), so a
// slot may have one from every site. Only clips read them, and Rank says which they take.
//
// Each is an object of its own, which no span's index refers to; object.LateIndex lists them. It holds an index of its one slot, then its init segment, and then
// its segment. So it can be checked, copied and played with nothing else at hand, and every region writes the same bytes.
package late

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/wire"
)

// maxInit and maxSegment are above what a store takes.
const maxInit, maxSegment = 4 << 20, 128 << 20

// Name is one of the late copies of a track's slot.
type Name struct {
	Track  int
	Slot   timeline.Slot
	Origin object.LateOrigin
}

// NameOf returns that of a copy which a store offers.
func NameOf(c wire.LateCopy) Name {
	return Name{int(c.Track), c.Slot, object.LateOrigin{Digest: [8]byte(c.Digest[:]), Maker: c.Maker, Flawed: c.Flawed, Doubted: c.Doubted}}
}

// Key returns the name of its object.
func (n Name) Key(ch *config.Channel) string {
	return object.LateCopies.Key(ch, n.Track, n.Slot, n.Origin)
}

func (n Name) indexKey(ch *config.Channel) string {
	return object.LateIndex.Key(ch, n.Track, n.Slot, n.Origin)
}

// isVoted reports whether the stores of an earlier release chose it.
func (n Name) isVoted() bool { return n.Origin == object.LateOrigin{} }

// Rank returns some copies of one slot from the best to the worst, less those of sites that the channel distrusts there.
// One that was voted for comes first, so that old clips keep their bytes. Then sound ones go before flawed, and those before doubted,
// each by the channel's order of sites.
func Rank(cluster *config.Cluster, ch *config.Channel, copies []Name) []Name {
	place := func(n Name) int {
		if n.isVoted() {
			return -1
		}
		order := cluster.Preference(ch, n.Slot)
		at := slices.IndexFunc(order[:], n.Origin.Maker.Has)
		if at < 0 {
			at = outcome.Sites
		}
		const class = outcome.Sites + 1
		if n.Origin.Flawed {
			at += class
		}
		if n.Origin.Doubted {
			at += 2 * class
		}
		return at
	}
	ranked := slices.DeleteFunc(slices.Clone(copies), func(n Name) bool {
		return n.Origin.Maker != 0 && !ch.Trusts(outcome.Site(bits.TrailingZeros(uint(n.Origin.Maker))), n.Slot)
	})
	slices.SortFunc(ranked, func(a, b Name) int { return cmp.Or(cmp.Compare(place(a), place(b)), compare(a, b)) })
	return ranked
}

// Copy is a late copy and its init segment.
type Copy struct {
	Name
	Value         outcome.Value
	Init, Segment []byte
}

// Encode returns the object's bytes.
func (c Copy) Encode(ch *config.Channel) []byte {
	row := outcome.Row{From: c.Slot, To: c.Slot + 1, Tracks: []outcome.Choice{{Value: c.Value}}}
	return slices.Concat(object.NewIndex(ch, 1, row.From, row.To, []outcome.Row{row}).Encode(), c.Init, c.Segment)
}

// check reports bytes that are not those that the Value names.
func (c Copy) check() error {
	if !c.Value.Matches(c.Segment) || outcome.DigestOf(c.Init) != c.Value.Init {
		return fmt.Errorf("%w: the late copy of slot %d does not match its digests", object.ErrDamaged, c.Slot)
	}
	return nil
}

// Decode is the inverse of Encode, and checks every byte.
func Decode(ch *config.Channel, name Name, b []byte) (Copy, error) {
	value, rest, err := decodeIndex(ch, name, b)
	if err != nil {
		return Copy{}, err
	}
	c := split(name, value, rest)
	return c, c.check()
}

// split takes an init segment that is followed by its segment.
func split(name Name, v outcome.Value, both []byte) Copy {
	initSize := max(len(both)-int(v.Size), 0)
	return Copy{Name: name, Value: v, Init: both[:initSize], Segment: both[initSize:]}
}

func decodeIndex(ch *config.Channel, name Name, b []byte) (v outcome.Value, rest []byte, err error) {
	x, rest, err := object.Decode(b)
	if err != nil {
		return v, nil, err
	}
	if x.Fingerprint != ch.Fingerprint() || x.From != name.Slot || x.To != name.Slot+1 || x.Tracks() != 1 || x.Blank() {
		return v, nil, fmt.Errorf("%w: it is not a late copy of slot %d of this channel", object.ErrDamaged, name.Slot)
	}
	v = x.Rows[0].Tracks[0].Value
	if !name.isVoted() && [8]byte(v.Digest[:]) != name.Origin.Digest {
		return outcome.Value{}, nil, fmt.Errorf("%w: it is not the late copy that its name says", object.ErrDamaged)
	}
	return v, rest, nil
}

// Read returns one archive's late copy.
func Read(ctx context.Context, archive blob.Reader, ch *config.Channel, name Name) (Copy, error) {
	body, err := archive.Get(ctx, name.Key(ch), 0, maxInit+maxSegment)
	if err != nil {
		return Copy{}, err
	}
	defer func() { _ = body.Close() }()
	b, err := io.ReadAll(body)
	if err != nil {
		return Copy{}, err
	}
	return Decode(ch, name, b)
}

// ReadValue returns what one archive's late copy says of itself, and reads none of its media.
func ReadValue(ctx context.Context, archive blob.Reader, ch *config.Channel, name Name) (outcome.Value, error) {
	head, err := blob.Read(ctx, archive, name.Key(ch), 0, object.MaxHeaderBytes(1))
	if err != nil {
		return outcome.Value{}, err
	}
	v, _, err := decodeIndex(ch, name, head)
	return v, err
}

// ReadAny returns a late copy from the first region that has it whole.
func ReadAny(ctx context.Context, regions reader.Set, ch *config.Channel, name Name) (Copy, error) {
	return reader.First(ctx, regions, func(ctx context.Context, r *reader.Reader) (Copy, error) { return Read(ctx, r, ch, name) })
}
