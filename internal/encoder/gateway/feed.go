package gateway

import (
	"lockstep/internal/media/mpegts"
	"lockstep/internal/media/timeline"
)

// Item is the next thing that a push has brought. It is never changed, so Feeds may share it.
type Item struct {
	kind    itemKind
	unit    mpegts.Unit      // of a loss, only its stream; of a cue, the section too
	streams []*mpegts.Stream // those listed at the time
}

type itemKind uint8

const (
	pictureItem itemKind = iota
	soundItem
	lossItem
	cueItem
	tablesItem
	endItem // of the pictures' stream
)

// Size returns about how many bytes the item adds to a Feed.
func (it Item) Size() int {
	const tables = 8 * mpegts.PacketSize // at most
	if it.kind == tablesItem || it.unit.Key {
		return len(it.unit.Data) + tables
	}
	return max(len(it.unit.Data), mpegts.PacketSize)
}

// Feed makes a transport stream of a push's items, for the channels that have one rate.
// Channels that share a key may differ in that, and each one's pictures must be on its own grid.
type Feed struct {
	steadier steadier
	muxer    mpegts.Muxer
	streams  []*mpegts.Stream // nil until a keyframe has come
	made     []byte
}

// NewFeed returns one that puts pictures on the grid of a rate, unless that is zero.
func NewFeed(rate timeline.Ratio) *Feed {
	f := &Feed{}
	f.steadier = steadier{rate: rate, give: f.write}
	return f
}

// Packets takes the next items, and returns the whole packets that are then ready. The first start with a keyframe.
func (f *Feed) Packets(items []Item) (packets []byte) {
	for _, it := range items {
		if f.streams != nil || it.unit.Key {
			f.take(it)
		}
	}
	packets, f.made = f.made, nil
	return packets
}

func (f *Feed) take(it Item) {
	isFirst := f.streams == nil
	if it.kind != endItem {
		f.streams = it.streams
	}
	if isFirst || it.kind == tablesItem {
		f.made = f.muxer.AppendTables(f.made, f.streams)
	}
	switch it.kind {
	case pictureItem:
		f.steadier.take(it.unit)
	case soundItem:
		f.write(it.unit)
	case lossItem:
		f.made = f.muxer.AppendLoss(f.made, it.unit.Stream)
	case cueItem:
		f.made = f.muxer.AppendCue(f.made, it.unit.Stream, it.unit.Data)
	case endItem:
		f.steadier.flush()
		f.streams = nil
	}
}

func (f *Feed) write(u mpegts.Unit) {
	if u.Key {
		f.made = f.muxer.AppendTables(f.made, f.streams)
	}
	f.made = f.muxer.AppendUnit(f.made, u, 0)
}
