package layout

import (
	"testing"
	"time"
)

func channel(t *testing.T, segment string, track trackFile) *Channel {
	t.Helper()
	ch, err := newChannel(channelFile{Start: "2030-01-01T00:00:01Z", Segment: segment}, []trackFile{track})
	if err != nil {
		t.Fatal(err)
	}
	return ch
}

// Frame k at 30000/1001 is at 1001k ticks of 1/30000 s, so plain integers can walk the grid and count.
func TestCutAgreesWithCountingFrames(t *testing.T) {
	const phase, from = 100, 946_728_000
	track := channel(t, "2", trackFile{Rate: "30000/1001", Phase: "1/300", Timescale: 30000}).Tracks[0]
	at, short := int64(from*60000/1001*1001+phase-1001), 0
	for ; at < from*60000; at += 1001 {
	}
	for slot := int64(from); slot < from+1001; slot++ {
		name, frames := at, int64(0)
		for ; at < (slot+1)*60000; at += 1001 {
			frames++
		}
		if cut := track.Cut(slot); cut.Name != name || cut.Frames != frames || cut.FrameTicks != 1001 {
			t.Fatalf("slot %d is %+v; want %d frames from %d", slot, cut, frames, name)
		}
		if frames == 59 {
			short++
		}
	}
	if short != 60 {
		t.Errorf("%d of 1,001 slots have 59 frames; want 60", short)
	}
}

func TestFirstSlotStartsAtOrAfterTheStart(t *testing.T) {
	for segment, want := range map[string]int64{"1": 1893456001, "2": 946728001} {
		if got := channel(t, segment, trackFile{Timescale: 48000}).First; got != want {
			t.Errorf("segment %s: first slot %d, want %d", segment, got, want)
		}
	}
}

func TestViewersOnEveryInterfaceAreReachedAtTheNodesHost(t *testing.T) {
	var c Cluster
	c.add(Packager, "north", Node{Address: "n1:7102", Viewers: ":7101"}, Node{Address: "n2:7102", Viewers: "cache:80"})
	if a, b := c.Nodes[0].Viewers, c.Nodes[1].Viewers; a != "n1:7101" || b != "cache:80" {
		t.Errorf("got %s and %s", a, b)
	}
}

func TestHasFrameIn(t *testing.T) {
	track := channel(t, "2", trackFile{Rate: "25", Timescale: 25000}).Tracks[0]
	for _, c := range []struct {
		from, to int64
		want     bool
	}{{2000, 2001, true}, {2001, 2040, false}, {1000, 2000, false}, {3960, 9000, true}, {3961, 9000, false}} {
		if got := track.HasFrameIn(1, time.UnixMilli(c.from), time.UnixMilli(c.to)); got != c.want {
			t.Errorf("%+v: got %t", c, got)
		}
	}
}
