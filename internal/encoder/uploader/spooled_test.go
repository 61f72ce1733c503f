package uploader

import (
	"net/http"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/disk/disktest"
	"lockstep/internal/encoder/spool"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/cue"
	"lockstep/internal/protocol/wire"
)

func openSpool(t *testing.T, folder disk.Folder) *spool.Spool {
	s, err := spool.Open(folder, func() (int64, error) { return 1 << 40, nil })
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func finishWork(t *testing.T, s *spool.Spool) {
	for more := true; more; {
		var err error
		if more, err = s.Work(time.UnixMilli(0), nil); err != nil {
			t.Fatal(err)
		}
	}
}

// newSpoolingRig starts an encoder on a folder. It has no init segments until it is given some.
func newSpoolingRig(t *testing.T, folder disk.Folder, channels int, feed *config.Feed) *crowdRig {
	r := newCrowdRig(0, nil)
	r.Spool, r.Failed = openSpool(t, folder), func(*Upload, int, string) {}
	r.Abandoned = func(_ *config.Channel, _ int, n timeline.Slot) { t.Fatalf("slot %d is given up", n) }
	for i := range channels {
		cfg := &config.Channel{Name: strconv.Itoa(i), Segment: timeline.NewRatio(2, 1), End: config.Forever, Tracks: []config.Track{{Name: "v"}}, Feed: feed}
		r.Open(cfg).Route(cfg, config.Tenures{{Store: "store", To: config.Forever}})
	}
	return r
}

func TestAnOverloadThatOutlastsKeepLosesNoSegment(t *testing.T) {
	const channels, limit = 90, 30
	const kept = int(DefaultKeep / (2 * time.Second))
	const slots = 3 * kept
	folder := disktest.Memory{}
	r := newSpoolingRig(t, folder, channels, nil)
	for _, ch := range r.channels {
		ch.Track(0).SetInit([]byte("init"))
	}
	r.Tick(0)
	r.take(channels, Overloaded)
	for n := range timeline.Slot(slots) {
		r.endSlot(n)
		r.take(limit, Overloaded)
		finishWork(t, r.Spool)
	}
	for _, ch := range r.channels {
		if held := len(ch.Track(0).parcels); held > kept+2+readAhead {
			t.Fatalf("a track has %d segments in memory", held)
		}
	}
	r.now += overloadLasts
	r.Tick(r.now)
	r.take(slots*channels, http.StatusOK)
	lost := slots * channels
	for _, got := range r.got {
		lost -= len(slices.Compact(slices.Sorted(slices.Values(got))))
	}
	if finishWork(t, r.Spool); lost > 0 || len(folder) > 0 {
		t.Errorf("%d of %d segments are never sent, and %d files are left", lost, slots*channels, len(folder))
	}
}

// leaveBacklog returns the folder of an encoder of a feed that was killed after its store had been away for so many slots.
func leaveBacklog(t *testing.T, slots timeline.Slot, signals ...cue.Signal) disktest.Memory {
	folder := disktest.Memory{}
	r := newSpoolingRig(t, folder, 1, new(config.Feed))
	ch := r.channels[0]
	ch.OnAir = func(s cue.Signal) bool { return s.Source == 2 }
	ch.Track(0).SetInit([]byte("init"))
	r.Tick(0)
	r.take(1, NoAnswer)
	for _, s := range signals {
		ch.Signal(s)
	}
	for n := range slots {
		ch.SetTime(ch.cfg.Segment.Times(n+1), true)
		ch.Track(0).Put(n, Segment{State: Complete, Body: Chunks{{'i', byte(n)}, {'m', byte(n)}}}, 0)
		r.Tick(0)
		finishWork(t, r.Spool)
	}
	return folder
}

func TestAnEncoderThatRestartsWithNoFeedStatesAndSendsItsBacklog(t *testing.T) {
	const slots, now = 150, 310 * time.Second
	standby := cue.Signal{Section: "a", At: now - time.Minute, Sent: now - time.Minute, Source: 1}
	onAir := cue.Signal{Section: "b", At: now - time.Minute, Sent: now - time.Minute, Source: 2}
	folder := leaveBacklog(t, slots, standby, onAir)
	r := newSpoolingRig(t, folder, 1, new(config.Feed))
	var stated wire.ProgressReport
	r.State = func(_ string, all []wire.ProgressReport) { stated = all[0] }
	r.Send = func(p Part) {
		if body := p.Append(nil); !p.Init && (!p.FromSpool() || !slices.Equal(body, []byte{'i', byte(p.Slot), 'm', byte(p.Slot)})) {
			t.Errorf("slot %d is sent as %q", p.Slot, body)
		}
		r.queue = append(r.queue, p.Upload)
	}
	ch := r.channels[0]
	ch.SetTime(now, false)
	r.Tick(0)
	r.Report(0)
	if !slices.Equal(stated.Pending[0], []wire.Pending{{From: 0, To: slots}}) || !slices.Equal(stated.Signals, []cue.Signal{onAir}) || !slices.Equal(stated.Standby, []cue.Signal{standby}) {
		t.Errorf("its first report is %+v", stated)
	}
	// The first twenty are decided, and two of those are gaps, whose late copies are wanted.
	r.Replied("store", []wire.Reply{{Channel: ch.topic.ID, Done: [][]wire.Pending{{{From: 0, To: 20}}}, Gaps: [][]wire.Pending{{{From: 18, To: 20}}}}})
	r.take(2*slots, http.StatusOK)
	if got := slices.Sorted(slices.Values(r.got[ch.cfg])); len(slices.Compact(got)) != slots-18 || got[0] != 18 {
		t.Errorf("the store got %v", got)
	}
	r.say(wire.Reply{Safe: ofOneTrack(0, slots)})
	r.Tick(0)
	if finishWork(t, r.Spool); len(folder) > 0 {
		t.Errorf("%d files are left", len(folder))
	}
}

func TestADeletedChannelLeavesNoFile(t *testing.T) {
	folder := leaveBacklog(t, 150, cue.Signal{Section: "a", At: time.Minute, Sent: time.Minute})
	r := newSpoolingRig(t, folder, 1, new(config.Feed))
	r.Abandoned = func(*config.Channel, int, timeline.Slot) {}
	r.channels[0].SetTime(310*time.Second, true)
	r.Tick(0)
	r.channels[0].Close()
	if finishWork(t, r.Spool); len(folder) > 0 {
		t.Errorf("%d files are left", len(folder))
	}
}

// A store answers 200 to an empty body, which is what a failed read leaves.
func TestASegmentThatCannotBeReadIsTriedAgainForKeep(t *testing.T) {
	const slots = 5
	for _, failsFor := range []time.Duration{time.Second, DefaultKeep / 2, 2 * DefaultKeep} {
		folder := &disktest.Faulty{Folder: leaveBacklog(t, slots)}
		r := newSpoolingRig(t, folder, 1, new(config.Feed))
		folder.BeforeRead = func(string, int64, int) error {
			if r.now < failsFor {
				return syscall.EIO
			}
			return nil
		}
		var sent, abandoned int
		r.Abandoned = func(*config.Channel, int, timeline.Slot) { abandoned++ }
		r.Send = func(p Part) {
			if r.queue = append(r.queue, p.Upload); len(p.Append(nil)) > 0 && !p.Init {
				sent++
			}
		}
		for ; r.now < 3*DefaultKeep; r.now += time.Second {
			r.channels[0].SetTime(time.Hour+r.now, true)
			r.Tick(r.now)
			r.take(2*slots, http.StatusOK)
		}
		if sent+abandoned != slots || (abandoned > 0) != (failsFor > DefaultKeep) {
			t.Errorf("with reads failing for %v, %d of %d segments are sent and %d reported lost", failsFor, sent, slots, abandoned)
		}
	}
}
