package tape

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/base/disk/disktest"
	"lockstep/internal/base/span"
	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/anchor"
	"lockstep/internal/protocol/wire"
)

type rig struct {
	*Tape
	t         *testing.T
	path      string
	faults    disktest.Faulty
	files     int64 // that fit
	now       time.Time
	takedowns config.Takedowns
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, path: t.TempDir(), files: 100, now: time.UnixMilli(1e12)}
	r.faults.Folder = disk.Dir(r.path)
	r.restart()
	return r
}

func (r *rig) restart() {
	var err error
	if r.Tape, err = Open(&r.faults, func() (int64, error) {
		names, err := r.faults.List()
		return reserve + (share*r.files-int64(len(names)))*leastRoom, err
	}); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) work() error {
	r.now = r.now.Add(reviewEvery)
	return r.Work(r.now, r.takedowns)
}

func labelOf(n int64) Label {
	began := time.UnixMilli(1e12 + 2000*n).UTC()
	return Label{
		Channel: "match-1", Fingerprint: 7, Input: anchor.Backup, Number: n, Stretch: 1, Began: began, Ended: began.Add(time.Second),
		From: 2 * n, To: 2*n + 2, PerSegment: 2, First: 90, Last: 180, Key: None, Lacks: 2,
	}
}

func (r *rig) save(from, to int64) (pieces []*Piece) {
	for n := from; n < to; n++ {
		pieces = append(pieces, r.New([]byte{byte(n)}))
		pieces[n-from].Save(labelOf(n))
		_ = r.work()
	}
	return pieces
}

// expect checks the bytes of the pieces that wait, and that the State counts every file.
func (r *rig) expect(want ...byte) {
	r.t.Helper()
	_, _ = r.work(), r.work()
	var got []byte
	for _, p := range r.Waiting("match-1") {
		p.Bytes()
		_ = r.work()
		data, _ := p.Bytes()
		got = append(got, data...)
	}
	names, _ := r.faults.List()
	if state := r.State(); !bytes.Equal(got, want) || state.Channels[0].Files != len(names) || state.Channels[0].Oldest != names[0] {
		r.t.Fatalf("it has %v, want %v; the files are %v, and it states %+v", got, want, names, state)
	}
}

func TestARestartFindsWhatWaitsAndStillNamesWhatWasLeft(t *testing.T) {
	r := newRig(t)
	pieces, left := r.save(1, 6), labelOf(2)
	left.Left = true
	pieces[1].Save(left)
	pieces[2].Drop()
	r.New([]byte{9}).Drop()
	r.expect(1, 4, 5)
	r.restart()
	r.expect(1, 4, 5)
	if got := r.State().Channels[0]; got.Files != 4 || got.Waiting != 3 || r.Waiting("match-1")[0].Label() != labelOf(1) {
		t.Errorf("it states %+v", got)
	}
}

func TestFilesGoWhenTakenDownOrRemovedAndADamagedOneIsNotEncoded(t *testing.T) {
	r := newRig(t)
	pieces := r.save(1, 6)
	r.takedowns = config.Takedowns{{Channel: "match-1", From: 2, To: 3}, {Channel: "match-2", From: 0, To: 100}}
	if os.Remove(filepath.Join(r.path, pieces[2].file)) != nil || os.WriteFile(filepath.Join(r.path, pieces[3].file), []byte{0}, 0o600) != nil {
		t.Fatal("cannot change the files")
	}
	r.expect(1, 5)
}

func TestAFullDiskRaisesAnAlarmBeforeItLosesTheOldest(t *testing.T) {
	r := newRig(t)
	r.files = 8
	if r.save(1, 7); r.State().Alarm != "" {
		t.Errorf("with room to spare, the alarm is %q", r.State().Alarm)
	}
	if r.save(7, 8); !strings.Contains(r.State().Alarm, "will be lost") {
		t.Errorf("the alarm is %q", r.State().Alarm)
	}
	if r.save(8, 11); !strings.Contains(r.State().Alarm, "was lost") {
		t.Errorf("the alarm is %q", r.State().Alarm)
	}
	r.expect(3, 4, 5, 6, 7, 8, 9, 10)
}

func TestTheOldestIsNamedAndLostFirstThoughItWasSavedLast(t *testing.T) {
	r := newRig(t)
	r.files = 3
	r.save(2, 4)
	r.save(1, 2)
	r.expect(1, 2, 3)
	r.save(4, 5)
	r.expect(2, 3, 4)
}

func TestAFailedWriteRaisesAnAlarmAndIsTriedAgain(t *testing.T) {
	r := newRig(t)
	r.faults.BeforeSync = func() error { return syscall.EIO }
	if data, _ := r.save(1, 3)[0].Bytes(); len(data) != 1 || !strings.Contains(r.State().Alarm, "cannot be written") {
		t.Errorf("the piece reads as %v, and the alarm is %q", data, r.State().Alarm)
	}
	r.faults.BeforeSync = nil
	if r.expect(1, 2); r.State().Alarm != "" {
		t.Errorf("the alarm is still %q", r.State().Alarm)
	}
}

func TestADiskThatHangsTakesBoundedMemoryAndRaisesAnAlarm(t *testing.T) {
	r, data := newRig(t), make([]byte, maxQueued/8)
	hangs, goOn, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
	r.faults.BeforeSync = func() error { close(hangs); <-goOn; return nil }
	r.New([]byte{1}).Save(labelOf(1))
	go func() { defer close(done); _ = r.work() }()
	defer func() { close(goOn); <-done }()
	<-hangs
	for n := int64(2); n < 20; n++ {
		r.New(data).Save(labelOf(n))
		if alarm := r.State().Alarm; n == 6 && !strings.Contains(alarm, "will be lost") || n > 8 && !strings.Contains(alarm, "was lost") {
			t.Fatalf("after piece %d the alarm is %q", n, alarm)
		}
	}
	if kept := r.Waiting("match-1"); len(kept) != 8 || kept[0].Label() != labelOf(12) {
		t.Errorf("%d pieces are in memory", len(kept))
	}
}

func TestTheFilesOfAFolderThatIsRemovedAreNamedNoMore(t *testing.T) {
	r := newRig(t)
	r.save(1, 3)
	if err := os.RemoveAll(r.path); err != nil {
		t.Fatal(err)
	}
	if _ = r.work(); len(r.State().Channels) > 0 {
		t.Errorf("it states %+v", r.State())
	}
}

const stableName = "match-1,backup,20010909T014642.000Z,v1,7,1_1_rs_2_2_2_2i_50_-1_0_2_0_0_0_0_0,ab,waiting.ts"

func TestTheFormatIsStable(t *testing.T) {
	if label, sum, ok := parseName(stableName); !ok || sum != 0xab || label != labelOf(1) {
		t.Errorf("the name reads as %+v", label)
	}
}

func TestTheLongestNameFitsAFolder(t *testing.T) {
	const slot, timestamp = 1 << 38, timeline.PTSWrap - 1
	l := labelOf(1)
	l.Channel, l.Input, l.Fingerprint, l.Number, l.Stretch = strings.Repeat("a", 63), anchor.Primary, 1<<63, 1<<43, 1<<43
	l.From, l.To, l.First, l.Last, l.Key, l.Shown, l.Lacks = slot, slot+1000, timestamp, timestamp, timestamp, timestamp, 1<<31
	l.Anchor, l.EndsPush = anchor.Anchor{From: slot, Offset: timestamp, Series: 1 << 43}, true
	l.Moved = -time.Minute
	name := l.name(1 << 63)
	if read, _, ok := parseName(name); !ok || read != l || len(name) > 255 {
		t.Errorf("a name of %d bytes reads as %+v", len(name), read)
	}
}

func FuzzName(f *testing.F) {
	f.Add(stableName)
	f.Fuzz(func(t *testing.T, name string) {
		if label, sum, ok := parseName(name); ok && (label.name(sum) != name || label.From >= label.To) {
			t.Errorf("%q reads as %+v", name, label)
		}
	})
}

func TestADiskThatOthersFillCostsOnlyTheFilesBeyondTheLimit(t *testing.T) {
	r := newRig(t)
	r.files = 40
	r.save(0, 40)
	r.files = 10
	for n := range int64(3) {
		r.New([]byte{byte(40 + n)}).Save(labelOf(40 + n))
	}
	r.expect(33, 34, 35, 36, 37, 38, 39, 40, 41, 42)
}

func TestFilesGoWhenTheyExpireOrAnotherChannelOfTheirFeedIsTakenDown(t *testing.T) {
	r := newRig(t)
	pieces, left, rebooked := r.save(1, 9), labelOf(6), labelOf(8)
	left.Left, rebooked.Fingerprint = true, 9
	pieces[5].Save(left)
	pieces[7].Save(rebooked)
	u := wire.Unwanted{Fingerprint: 7, Expired: span.Range[int64](0, 7), TakenDown: span.Range[int64](11, 13), IsActive: true}
	u.ExpiredTimes = span.Range(0, labelOf(7).Began.UnixMilli())
	r.Erase(map[string]wire.Unwanted{"match-2": {Fingerprint: 7, Expired: span.Range[int64](0, 100)}, r.Channels()[0]: u})
	if r.expect(3, 4, 5, 7, 8); !pieces[5].IsGone() {
		t.Error("a piece that cannot air has outlasted the takedown")
	}
	u.IsActive, u.ExpiredTimes = false, span.Range[int64](0, 2e12)
	r.Erase(map[string]wire.Unwanted{"match-1": u})
	r.expect(3, 4, 7)
}

// A channel that is ahead of the clock puts its input in later slots than those of the time at which it came.
func TestAFileThatCameDuringAHoldOutlastsItsSlots(t *testing.T) {
	r := newRig(t)
	r.save(1, 6)
	held := span.Range(labelOf(3).Began.UnixMilli()+1, labelOf(4).Began.UnixMilli()+1)
	u := wire.Unwanted{Fingerprint: 7, Expired: span.Range[int64](0, 100), ExpiredTimes: span.Range[int64](0, 2e12).Minus(held)}
	r.Erase(map[string]wire.Unwanted{"match-1": u})
	r.expect(3, 4)
}
