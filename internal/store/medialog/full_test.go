package medialog

import (
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/base/disk/disktest"
	"lockstep/internal/store/policy"
)

func TestEachPurposeLeavesRoomForTheNext(t *testing.T) {
	t.Run("with loans", func(t *testing.T) { fillByPurpose(t, true) })
	t.Run("without", func(t *testing.T) { fillByPurpose(t, false) })
}

func fillByPurpose(t *testing.T, withLoans bool) {
	synctest.Test(t, func(t *testing.T) {
		l, segment := open(t, Options{MaxDisk: smallDisk}), noise(1, mib/16)
		l.SetReserve(2 * mib)
		for purpose := Backlog; purpose <= Move; purpose++ {
			if purpose == Lent && !withLoans {
				continue
			}
			saved := 0
			for ; ; saved += len(segment) {
				synctest.Wait()
				if _, err := save(l, purpose, segment, mib); errors.Is(err, ErrNoRoom) {
					break
				} else if err != nil {
					t.Fatal(err)
				}
			}
			share := mib
			if purpose == Lent {
				share /= 2
			}
			if stuck := l.Space().Stuck(); saved < share*3/4 || stuck != (purpose == Move) {
				t.Fatalf("purpose %d had room for %d bytes; stuck: %v", purpose, saved, stuck)
			}
		}
		if s := l.Space(); s.Free < s.votes || l.Stats().Failures > 0 {
			t.Fatalf("%d bytes are left for votes, after %d failed writes", s.Free, l.Stats().Failures)
		}
	})
}

func TestEachPurposeGetsTheSameRoomHoweverSlowlyFilesAreMade(t *testing.T) {
	shares := func(delay time.Duration) (copies [Move + 1]int) {
		synctest.Test(t, func(t *testing.T) {
			o := withFaults(t, disktest.Faulty{BeforeCreate: func(string) error { time.Sleep(delay); return nil }})
			o.MaxDisk = smallDisk
			l, segment := open(t, o), noise(1, mib/4)
			l.SetReserve(2 * mib)
			for purpose := range copies {
				for ; ; copies[purpose]++ {
					synctest.Wait()
					if _, err := save(l, Purpose(purpose), segment, mib); errors.Is(err, ErrNoRoom) {
						break
					} else if err != nil {
						t.Fatal(err)
					}
				}
			}
		})
		return copies
	}
	if prompt, slow := shares(0), shares(200*time.Millisecond); slow != prompt || slow[Repair] == 0 {
		t.Errorf("the purposes had room for %v copies, and for %v with files that are made at once", slow, prompt)
	}
}

func TestAHungDiskHoldsNoCopyForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back := make(chan struct{})
		l := open(t, withSyncHook(t, func() error { <-back; return nil }))
		time.AfterFunc(time.Hour, func() { close(back) })
		if _, err := save(l, Repair, noise(1, 100), 100); !errors.Is(err, ErrSlow) || !errors.Is(l.Refusal(Ingest), ErrSlow) {
			t.Errorf("the copy got %v, and the next would get %v", err, l.Refusal(Ingest))
		}
		<-back
		synctest.Wait()
		mustSave(t, l, noise(1, 100))
	})
}

func TestADiskThatKeepsFailingIsNotLoggedAtEveryAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		o := withFaults(t, disktest.Faulty{BeforeCreate: func(string) error { return syscall.EROFS }})
		o.Log = slog.New(slog.NewTextHandler(&log, nil))
		l, err := Open(o)
		if err != nil {
			t.Fatal(err)
		}
		for range 10 {
			_, _ = save(l, Ingest, noise(1, 100), 100)
			time.Sleep(policy.ReopenAfter)
		}
		failures := l.Stats().Failures
		if err := l.Close(); err != nil || failures != 10 || strings.Count(log.String(), "\n") != 1 {
			t.Fatalf("%v, after %d failures:\n%s", err, failures, log.String())
		}
	})
}
