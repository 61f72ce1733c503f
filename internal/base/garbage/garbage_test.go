package garbage

import (
	"runtime"
	"testing"
)

var kept, dropped []byte

func collections() uint32 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.NumGC
}

func TestADoubledHeapIsCollectedInALullAndNotBefore(t *testing.T) {
	t.Setenv("GOGC", "")
	lull := Postpone()
	kept, dropped = make([]byte, 64<<20), nil
	runtime.GC()
	before := collections()
	dropped = make([]byte, len(kept)*6/10)
	lull()
	dropped = make([]byte, len(dropped))
	if collections() != before {
		t.Error("it collected early")
	}
	lull()
	if collections() != before+1 {
		t.Error("it did not collect in the lull")
	}
}
