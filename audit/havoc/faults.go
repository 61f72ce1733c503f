package havoc

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/audit/record"
)

// stage runs the overlapping faults of one episode.
type stage struct {
	Dropper
	ctx       context.Context
	processes []*process
	relays    network
	disks     map[string][]disk
	feed      *feed
	venue     *venue
	next      string  // the binary to upgrade to
	large     int     // how many of the first channels
	byteRate  float64 // of all channels
	began     time.Time
	random    *rand.Rand
	group     errgroup.Group
}

type fault func(*process) error

// after does a fault to each process once a delay has passed, and any earlier fault of that process has ended.
func (s *stage) after(delay time.Duration, do fault, processes ...*process) {
	for _, p := range processes {
		s.group.Go(func() error {
			if !wait(s.ctx, delay) {
				return nil
			}
			p.Lock()
			defer p.Unlock()
			if p.lost.Load() {
				return nil
			}
			if !running(p.PID) {
				return fmt.Errorf("%s ended unasked; see %s", p.Name, p.Log)
			}
			return do(p)
		})
	}
}

// again repeats a fault for a time, with a rest after each.
func (s *stage) again(length, rest time.Duration, do fault, processes ...*process) {
	s.after(0, func(p *process) (err error) {
		for end := time.Now().Add(length); err == nil && time.Now().Before(end) && wait(s.ctx, rest); {
			err = do(p)
		}
		return err
	}, processes...)
}

func (s *stage) note(kind string, p *process, from time.Time) {
	s.Note(record.Fault{Kind: kind, Nodes: []string{p.Name}, From: from, To: time.Now()})
}

func (s *stage) pause(length time.Duration) fault { return s.halt(record.Pause, length) }

func (s *stage) halt(kind string, length time.Duration) fault {
	return func(p *process) error {
		defer s.note(kind, p, time.Now())
		p.signal(syscall.SIGSTOP)
		wait(s.ctx, length)
		p.signal(syscall.SIGCONT)
		return nil
	}
}

// down kills a process, does something to its data, and starts it again.
func (s *stage) down(kind string, p *process, length time.Duration, meanwhile func() error) error {
	defer s.note(kind, p, time.Now())
	p.kill()
	err := meanwhile()
	wait(s.ctx, length)
	return errors.Join(err, p.restart())
}

func (s *stage) kill(length time.Duration) fault {
	return func(p *process) error { return s.down(record.Kill, p, length, func() error { return nil }) }
}

func (s *stage) emptyDisk(length time.Duration) fault {
	return func(p *process) error {
		return s.down(record.EmptyDisk, p, length, func() error { return os.RemoveAll(p.Data) })
	}
}

// oldDisk puts back a copy of the data that is so old, and does not tell the node.
func (s *stage) oldDisk(age time.Duration) fault {
	return func(p *process) error {
		backup := p.Data + ".backup"
		// The copy is synced, or a later power cut would empty its files.
		save := func() error { return errors.Join(os.CopyFS(backup, os.DirFS(p.Data)), s.eachDisk(p, disk.sync)) }
		if err := s.down(record.Kill, p, 0, save); err != nil {
			return err
		}
		wait(s.ctx, age)
		return s.down(record.OldDisk, p, 0, func() error { return errors.Join(os.RemoveAll(p.Data), os.Rename(backup, p.Data)) })
	}
}

// corrupt flips a bit in every 32 KiB of a running store's media, and keeps the audit's rereads away for a time.
func (s *stage) corrupt(quiet time.Duration) fault {
	return func(p *process) error {
		from := time.Now()
		paths, err := filepath.Glob(filepath.Join(p.Data, "media", "*"))
		for _, path := range paths {
			if damage := flipBits(path); !errors.Is(damage, os.ErrNotExist) {
				err = errors.Join(err, damage)
			}
		}
		s.Note(record.Fault{Kind: record.Corrupt, Nodes: []string{p.Name}, From: from, To: time.Now(), Quiet: quiet})
		return err
	}
}

func flipBits(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	var one [1]byte
	for at := int64(1000); ; at += 32 << 10 {
		if n, _ := file.ReadAt(one[:], at); n == 0 {
			return nil
		}
		if one[0] == 0 {
			continue // perhaps not written yet
		}
		one[0] ^= 0x10
		if _, err := file.WriteAt(one[:], at); err != nil {
			return err
		}
	}
}

// dropAfter withholds frames of a tenth of the channels once a delay has passed.
func (s *stage) dropAfter(delay, length time.Duration, sites ...string) {
	s.dropOn(s.someChannels(s.random, max(2, len(s.Cluster.Channels)/10)), "", delay, length, sites...)
}

// dropOn withholds the frames of some channels, or only one kind of them, once a delay has passed.
func (s *stage) dropOn(channels []string, only string, delay, length time.Duration, sites ...string) {
	s.group.Go(func() error {
		if !wait(s.ctx, delay) {
			return nil
		}
		return s.drop(sites, channels, only, length)
	})
}

// cutAfter holds the bytes between two groups of places, or only those from the first, once a delay has passed.
func (s *stage) cutAfter(delay, length time.Duration, oneWay bool, these, those []string) {
	s.hold(delay, length, oneWay, these, those, record.Fault{Kind: record.Partition, Sides: [][]string{these, those}})
}

// hold is cutAfter for a cut that is noted as some other fault.
func (s *stage) hold(delay, length time.Duration, oneWay bool, these, those []string, noted record.Fault) {
	s.group.Go(func() error {
		wait(s.ctx, delay)
		noted.From = time.Now()
		change := func(by int) error {
			err := s.relays.cut(Cut{these, those, by})
			if !oneWay {
				err = errors.Join(err, s.relays.cut(Cut{those, these, by}))
			}
			return err
		}
		err := change(1)
		wait(s.ctx, length)
		err = errors.Join(err, change(-1))
		noted.To = time.Now()
		s.Note(noted)
		return err
	})
}

// throttle limits the link between two sites to a multiple of the channels' bitrate, for a time.
func (s *stage) throttle(length time.Duration, times float64, a, b string) {
	s.group.Go(func() error {
		from := time.Now()
		err := s.relays.limit(Limit{[2]string{a, b}, times * s.byteRate})
		wait(s.ctx, length)
		s.Note(record.Fault{Kind: record.SlowLink, Nodes: []string{a, b}, From: from, To: time.Now()})
		return errors.Join(err, s.relays.limit(Limit{}))
	})
}

// loseArchive takes a region's archive away as it runs, and leaves an empty folder. It is not noted, since it excuses nothing.
func (s *stage) loseArchive(region string) error {
	dir := filepath.Join(filepath.Dir(s.Config), "archive", region)
	channels, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	lost, err := os.MkdirTemp(filepath.Dir(s.Config), "lost")
	if err != nil {
		return err
	}
	for _, channel := range channels {
		err = errors.Join(err, os.Rename(filepath.Join(dir, channel.Name()), filepath.Join(lost, channel.Name())))
	}
	return err
}

// loseAndRecover empties stores at once, and then does what the runbook says.
func (s *stage) loseAndRecover(stores []*process) {
	s.after(0, s.emptyDisk(time.Second), stores...)
	s.group.Go(func() error {
		wait(s.ctx, 3*time.Second)
		return run(s.Binary, "recover", "--config", s.Config, "--yes")
	})
}
