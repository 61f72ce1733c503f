package anchor

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"lockstep/internal/base/codec"
	"lockstep/internal/media/timeline"
)

func expectReadAsWritten[T any](t *testing.T, written T, code func(*T, *codec.Coder)) {
	t.Helper()
	var read T
	var writer codec.Coder
	code(&written, &writer)
	reader := codec.Reader(writer.Buf)
	if code(&read, reader); reader.Err() != nil || !reflect.DeepEqual(read, written) {
		t.Errorf("%+v is read as %+v: %v", written, read, reader.Err())
	}
}

func TestGainsRoomAndMovesAreReadAsWritten(t *testing.T) {
	moves := Moves{{From: 4, Later: 3}, {From: 9, Sooner: 1}}
	expectReadAsWritten(t, Report{{TimeBase: 1, Gained: 5 * time.Second}, {TimeBase: 2, Gained: time.Second, Join: Join{Free: 7}}}, (*Report).Code)
	expectReadAsWritten(t, Answer{Number: 1, Moves: moves}, (*Answer).Code)
	expectReadAsWritten(t, Report{{Unrecorded: moves[0]}}, (*Report).Code)
	expectReadAsWritten(t, Answer{Number: 1, Clocks: time.Hour}, (*Answer).Code)
	expectReadAsWritten(t, *Decision{Number: 1, Moves: moves}.Notice(), (*Message).Code)
	expectReadAsWritten(t, Decision{Number: 1, Room: time.Second}, (*Decision).code)
}

func TestMovesThatMakeRoomForMoreStillCoverTheirSlots(t *testing.T) {
	var all, kept Moves
	for n := range timeline.Slot(3 * maxMoves) {
		m := Move{From: n, Sooner: n % 2, Later: 1 + n*7%5}
		all, kept = append(all, m), kept.with(m)
	}
	for _, m := range all {
		next := slices.IndexFunc(append(slices.Clip(kept), Move{From: 1000}), func(k Move) bool { return k.From > m.From })
		if len(kept) > maxMoves || next == 0 || !kept[next-1].covers(m) {
			t.Fatalf("%+v is not covered by %+v", m, kept)
		}
	}
}
