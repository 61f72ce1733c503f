package sim

import (
	"testing"
	"time"

	"lockstep/test/openbug"
)

// onBusyStores plays a story on the reference channels, with stores whose steady work takes that share of their processors.
func onBusyStores(t *testing.T, share float64, story func(*world)) {
	t.Parallel()
	r := play(0, nil, func(w *world) {
		buildChannels(w, referenceChannels, 0, 1)
		w.weight = 20
		w.fillProcessors(share)
		w.catchUp = time.Hour // lag is judged here
		w.runFor(10 * time.Second)
		story(w)
	})
	if r.Violation != nil {
		t.Error(r.Violation)
	}
}

func (w *world) worstLagIn(d time.Duration) time.Duration {
	end := w.now + d
	_, lag := w.until(func() bool { return w.now >= end })
	return lag
}

func loseASite(t testing.TB) func(*world) {
	return func(w *world) {
		each(w.processesAt(0), (*process).kill)
		if lag := w.worstLagIn(40 * time.Second); lag > 3*w.segment() {
			t.Errorf("with two sites left, live trailed by %v", lag)
		}
	}
}

func TestStoresThatAreHalfBusyStayOnTimeThroughTheLossOfASite(t *testing.T) {
	onBusyStores(t, 0.5, loseASite(t))
}

func TestStoresWithLittleToSpareStayOnTimeThroughTheLossOfASite(t *testing.T) {
	onBusyStores(t, 0.8, loseASite(openbug.Expect(t, "busy-stores-late-after-site-loss", "live trailed by")))
}

func TestStoresWithLittleToSpareComeBackFromAPause(t *testing.T) {
	inTime := openbug.Expect(t, "busy-stores-come-back-late", "live came back after")
	onBusyStores(t, 0.7, func(w *world) {
		w.during(25*time.Second, faultNamed("pause every store").begin(w, 0))
		if took, _ := w.until(func() bool { return w.trailing() < 3*w.segment() }); took > time.Minute {
			t.Errorf("live is still late after %v", took)
		} else if took > grace {
			inTime.Errorf("live came back after %v", took)
		}
	})
}

func TestStartOverComesBackInTimeAfterALongPause(t *testing.T) {
	onReference(t, 0, func(t *testing.T, w *world) {
		each(w.processesAt(0), (*process).kill)
		w.during(30*time.Second, each(w.processesAt(1), (*process).kill))
		if took, _ := w.until(func() bool { return w.servesLive() && w.filledIn() }); took > 3*w.segment() {
			openbug.Expect(t, "start-over-waits-for-the-backlog", "start= came back after").Errorf("start= came back after %v", took)
		}
	})
}
