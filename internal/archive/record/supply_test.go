package record

import (
	"context"
	"testing"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/reader"
	"lockstep/internal/archive/reconcile"
	"lockstep/internal/media/timeline"
	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
	"lockstep/internal/packager/segments"
	"lockstep/internal/plan/config"
)

// freeingStores have every slot until they are asked for one, by when the other regions have archived it.
type freeingStores struct {
	Live
	archiveElsewhere func()
}

func (freeingStores) Rows(*config.Channel, timeline.Slot, timeline.Slot) ([]outcome.Row, bool) {
	return nil, false
}

func (freeingStores) Stored(*config.Channel) reconcile.Slots {
	return reconcile.Range(0, config.Forever)
}

func (s freeingStores) Segments(context.Context, []segments.Decided, *segments.Scratch) ([][]byte, error) {
	s.archiveElsewhere()
	return nil, segments.ErrNotHeld
}

func TestASegmentOnItsWayFromTheStoresToTheRegionsIsNotMissed(t *testing.T) {
	ch, media := local.ReferenceChannel(0, 0.01, time.Unix(2000, 0)), []byte("a segment")
	row := outcome.Row{From: ch.First, To: ch.First + 1, Tracks: make([]outcome.Choice, len(ch.Tracks))}
	row.Tracks[0].Value = outcome.Value{Digest: outcome.DigestOf(media), Checksum: outcome.ChecksumOf(media), Size: uint32(len(media))}
	x := object.NewIndex(ch, 30, row.From, row.To, []outcome.Row{row})
	own, other, key := blob.NewFolder(t.TempDir()), blob.NewFolder(t.TempDir()), object.TrackKey(ch, 0, x.From, x.To)
	w := &Writer{
		Store: own, Pace: NewPace(), Stats: new(Stats), Takedowns: func() config.Takedowns { return nil },
		Others: func() reader.Set { return reader.Alone(&reader.Reader{Reader: other, Region: "other"}) },
		Live: freeingStores{archiveElsewhere: func() {
			err := WriteTrack(t.Context(), other.Put, key, x.Track(0), func(context.Context, object.Segment) ([]byte, error) { return media, nil })
			if err != nil {
				t.Error(err)
			}
		}},
	}
	s := w.newSupply(ch, x)
	defer s.close()
	if err := s.write(t.Context(), own.Put, 0, false); err != nil {
		t.Error(err)
	}
}
