package ingest

import (
	"net/http"
	"testing"
)

// relived is a Host whose store can fail and be opened again.
type relived struct {
	*rig
	number int
}

func (h *relived) Incarnation() Incarnation { return *h }

func TestARequestThatOutlivesItsStoreIsNotConfirmed(t *testing.T) {
	for _, fails := range []bool{false, true} {
		r := newRig(t, false)
		host, u := &relived{rig: r}, new(Upload)
		u.Reset(Request{Host: host, Channel: r.ch, Index: video, Track: &r.tracks[video], ProgressSource: &r.progressSource})
		first := u.Write(frames(960, 1019))
		if fails {
			host.number++
		}
		if second, end := u.Write(frames(1019, 1079)), u.Close(); first != nil || second != nil || end != nil {
			t.Fatal(first, second, end)
		}
		answer, ready := u.Answer()
		mayTryAgain := answer.Err != nil && CauseOf(answer.Err).Status == http.StatusServiceUnavailable
		if !ready || mayTryAgain != fails {
			t.Errorf("the store failed between the slots: %v; the answer is %+v, ready: %v", fails, answer, ready)
		}
	}
}
