package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"lockstep/test/openbug"
)

func TestASlotThatTheSourceJumpsBackOverIsNoGap(t *testing.T) {
	if v := Run(3100080288, nil).Violation; v != nil {
		t.Error(v)
	}
}

// playSeeds plays each seed as a test of its own, and gives its violation to the judge.
func playSeeds(t *testing.T, judge func(*testing.T) testing.TB, seeds ...uint64) {
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			v := Run(seed, nil).Violation
			if v != nil {
				judge(t).Error(v)
			}
		})
	}
}

// playLateSeeds gives the judge each seed's lateness, if that is over within a bound. The rest of the run must keep every promise.
func playLateSeeds(t *testing.T, judge func(*testing.T) testing.TB, bound time.Duration, seeds ...uint64) {
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var first *Violation
			marked, r := judge(t), play(seed, nil, func(w *world) {
				w.onLate = func(v *Violation) {
					if first = cmp.Or(first, v); v.At > first.At+bound {
						w.failf("late for too long", "it began at %v, and is %v", first.At, v)
					}
				}
				w.playSeed()
			})
			if r.Violation != nil {
				t.Error(r.Violation)
			} else if first != nil {
				marked.Error(first)
			}
		})
	}
}

func unmarked(t *testing.T) testing.TB { return t }

func TestTheSeedsThatASweepFoundLateAreOnTime(t *testing.T) {
	playSeeds(t, unmarked,
		3100012890, 4100003445, 3100025885, 2000009104855, 3200001502, 3400031102, 3500009276, 3500035935, 7200004966,
		1003400102868, 1003400108955, 2003400206279, 8844643, 4100045430, 4100069789, 1004100007836, 1007100002271,
		5100003327, 5100005579, 2005100001618, 2005100005778, 7100011253, 7100017332, 7100017760, 3400052992, 3400046316, 7100021876,
		11000000903, 11000002443, 16000000671, 16000008001, 7773262, 3400026994, 77301910, 4100024894, 4100037606, 3500051142, 10799303634, 3100020882,
		1000730006024)

	late := func(t *testing.T) testing.TB { return openbug.Expect(t, "rare-seeds-late", "late at") }
	playLateSeeds(t, late, 8*time.Second, 516000007845, 250760000694, 2250740004628)
}

func TestAFileOfCorruptLateCopiesIsFreedInTime(t *testing.T) {
	playSeeds(t, func(t *testing.T) testing.TB { return openbug.Expect(t, "rare-seeds-late", "has not freed") }, 1000760003013)
}

func TestASlotAtTheFarEndOfTheWindowWaitsForTheOnlySiteThatHasIt(t *testing.T) {
	if v := Run(2005100003209, nil).Violation; v != nil {
		t.Error(v)
	}
}

func TestSubtitlesThatOneSiteHadInTimeAreKept(t *testing.T) {
	for _, seed := range []uint64{2003400206591, 2003500208248} {
		if v := Run(seed, nil).Violation; v != nil {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}

// Every site's new store is late, and their encoders' backlog then comes in any order.
func TestALateGroupsBacklogIsNotTakenForAnotherSitesEncoder(t *testing.T) {
	if v := Run(1007100002664, nil).Violation; v != nil {
		t.Error(v)
	}
}

func TestAStandInDoesNotWaitForAnEncoderThatHasMoved(t *testing.T) {
	if v := Run(4100003330, nil).Violation; v != nil {
		t.Error(v)
	}
}

// A recovery of the control log loses a move that has been made, so no packager knows the store that voted meanwhile.
func TestAStoreThatVotedUnderALostMoveFreesItsCopies(t *testing.T) {
	if v := Run(8100005449, nil).Violation; v != nil {
		t.Error(v)
	}
}

func TestASlotThatWasGivenUpWhileLiveIsWaitedForOnceItIsOld(t *testing.T) {
	if v := Run(13000008050, nil).Violation; v != nil {
		t.Error(v)
	}
}

func TestAnEncoderThatKeepsNothingHoldsNothingBack(t *testing.T) {
	if v := Run(1016000013683, nil).Violation; v != nil {
		t.Error(v)
	}
}

func TestAStoreStartsWithOutcomesWhoseRecordItLacks(t *testing.T) {
	playSeeds(t, unmarked, 6660005, 6660017, 6660137)
}

// The restart was taken for the end of a stall, after which stores wait 3.5 s for the third site.
func TestAnEncodersRestartPutsNoGapOff(t *testing.T) {
	playSeeds(t, unmarked, 770019444)
}

func TestTheBestCopyOfAChannelsFirstSlotAirs(t *testing.T) {
	playSeeds(t, unmarked, 250760004675)
}
