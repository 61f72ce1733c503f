package transcoder_test

import (
	"fmt"
	"testing"
	"time"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"lockstep/test/openbug"
)

// newAwaited returns sites whose channel is parked at a slot. Its sender's next picture is a keyframe, some frames after slot 2 begins.
func newAwaited(t *testing.T, copies bool, parked timeline.Slot, frames int) *reconnects {
	r := newReconnects(t, copies)
	cfg := *r.cfg
	cfg.AwaitsPushFrom, cfg.First = cfg.Start(first), first+parked
	r.cfg = &cfg
	for _, p := range r.at {
		p.Configure(r.cfg, time.Minute, tenures)
	}
	r.leave(2*perSlot+frames, true)
	return r
}

func (r *reconnects) startedAt(slot timeline.Slot) *config.Channel {
	cfg := *r.cfg
	cfg.AwaitsPushFrom, cfg.First = time.Time{}, first+slot
	return &cfg
}

// startAt does as the leader does. To the stores that is a new channel.
func (r *reconnects) startAt(slot timeline.Slot) {
	r.cfg = r.startedAt(slot)
	for _, p := range r.at {
		p.Start(r.cfg, p.uploader.Open(r.cfg))
		p.Configure(r.cfg, time.Minute, tenures)
		p.voter = anchor.Voter{}
	}
}

// expectFromFirst demands each of the first pictures that were sent, at every site.
func (r *reconnects) expectFromFirst(pictures int) {
	r.t.Helper()
	for i, p := range r.at {
		aired := p.aired()
		for n, picture := range r.sent[:pictures] {
			if !aired[picture] {
				r.t.Fatalf("site %d has not aired picture %d of the push\n%s", i, n, &p.log)
			}
		}
	}
}

func TestAPushIsAiredFromItsFirstPictureHoweverLateItsChannelIsStarted(t *testing.T) {
	t.Parallel()
	// The delay line holds 300 frames, and the rest comes from the tape.
	for _, waits := range []int{10, 295, 310, 900} {
		for _, into := range []int{3, 40} {
			for _, does := range []string{"goes on", "is copied", "ends", "reconnects", "outlasts the encoders"} {
				t.Run(fmt.Sprintf("it comes at frame %d, waits for %d and %s", into, waits, does), func(t *testing.T) {
					r := newAwaited(t, does == "is copied", 1000, into)
					some := min(waits, 140)
					r.send(some)
					switch does {
					case "ends":
						r.leave(waits-some, true)
						r.senders = nil
						r.startAt(2)
						r.run(0, r.frame+12*perSlot)
						r.expectFromFirst(some - 1) // a picture is known to be whole only when the next begins
						return
					case "reconnects":
						r.leave(70, true)
					case "outlasts the encoders":
						for i := range r.at {
							r.stop(i)
						}
					}
					r.send(waits - some)
					r.startAt(2)
					r.send(8 * perSlot)
					r.expectFromFirst(len(r.sent) - 3*perSlot)
				})
			}
		}
	}
}

func TestAPushThatHasEndedIsAiredThoughAllItsEncodersRestartBeforeItsChannelIsStarted(t *testing.T) {
	t.Parallel()
	for _, copies := range []bool{false, true} {
		for _, pushes := range []int{1, 2} {
			for _, waits := range []int{-1, 20, 8 * perSlot} { // after the restart, or -1 if it is started meanwhile
				t.Run(fmt.Sprintf("copied: %v, %d pushes, started after %d", copies, pushes, waits), func(t *testing.T) {
					r := newAwaited(t, copies, 1000, 3)
					r.decideByCopies()
					for range pushes {
						r.send(140)
						r.leave(70, true)
					}
					r.senders = nil
					if waits < 0 {
						r.cfg = r.startedAt(2)
					}
					for i := range r.at {
						r.stop(i)
					}
					if waits > 0 {
						r.run(0, r.frame+waits)
						r.startAt(2)
					}
					r.run(0, r.frame+12*perSlot)
					r.expectFromFirst(len(r.sent))
				})
			}
		}
	}
}

func TestAPushThatNoLeaderHearsOfStaysInFiles(t *testing.T) {
	t.Parallel()
	r := newAwaited(t, false, 20, 0)
	r.send(40 * perSlot)
	for i, p := range r.at {
		kept := p.tape.State().Channels
		if len(kept) != 1 || kept[0].Waiting > 0 || !kept[0].From.Equal(r.cfg.Start(first+2)) || kept[0].To.Before(r.cfg.Start(r.cfg.First-2)) {
			t.Errorf("site %d has kept %+v", i, kept)
		}
		if made := p.complete(0, r.cfg.First); len(made) < 10 || made[0] != 0 {
			t.Errorf("site %d has made the slots %v from the parked one", i, made)
		}
	}
}

func TestAPushIsAiredFromItsFirstPictureIfNoLeaderComesWithinItsWait(t *testing.T) {
	t.Parallel()
	const parked = 20
	r := newAwaited(t, false, parked, 0)
	r.send(2 * parked * perSlot)
	unaired := openbug.Expect(t, "push-without-a-leader-stays-in-files", "only in files")
	for i, p := range r.at {
		_ = p.tape.Work(r.now(i).Wall, nil) // its folder never fails
		aired, inFiles, lacked := p.aired(), p.picturesInFiles(), 0
		for n, picture := range r.sent[:len(r.sent)-3*perSlot] {
			switch {
			case aired[picture]:
			case n >= (parked-2)*perSlot || !inFiles[picture]:
				t.Fatalf("site %d has lost picture %d, which the bug does not explain", i, n)
			default:
				lacked++
			}
		}
		if lacked > 0 {
			unaired.Errorf("site %d has %d pictures only in files", i, lacked)
		}
	}
}
