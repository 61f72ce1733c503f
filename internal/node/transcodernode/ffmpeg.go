package transcodernode

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/encoder/evidence"
	"lockstep/internal/encoder/ffmpeg"
	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/media/cmaf"
	"lockstep/internal/media/timeline"
)

const (
	// maxQueued is how many units may wait for ffmpeg: more than come in twice transcoder.MaxBehind.
	maxQueued = 32768
	maxBox    = 64 << 20
	// hungAfter ends an ffmpeg that has had all its input and gives nothing. Its run may have been replaced, and no longer watch it.
	hungAfter = 2 * transcoder.MaxBehind
)

// process is a transcoder.Process.
type process struct {
	lock   sync.Locker
	run    *transcoder.Run
	meter  *evidence.Meter
	queue  chan queued
	vetted func() error // waits for the checks so far, and returns the first failure
	ended  func() error
	end    context.CancelCauseFunc
	hung   *time.Timer // nil until its input has ended
}

type queued struct {
	vetted func() error
	bytes  []byte
}

// Launch starts a run's ffmpeg, which ends with ctx. It calls the run with the lock held.
func Launch(ctx context.Context, lock sync.Locker, r *transcoder.Run) transcoder.Process {
	ctx, end := context.WithCancelCause(ctx)
	p := &process{lock: lock, run: r, meter: r.Measure(), queue: make(chan queued, maxQueued), vetted: ctx.Err, ended: ctx.Err, end: end}
	args, sounds := r.Arguments(), make([][]string, r.Outputs())
	for output := range sounds {
		sounds[output] = r.SoundArguments(output)
	}
	go func() {
		err := errors.Join(p.live(ctx, args, sounds), context.Cause(ctx))
		lock.Lock()
		defer lock.Unlock()
		r.Ended(err, timeline.Now())
	}()
	return p
}

func (p *process) Write(b []byte) {
	if len(p.queue) == maxQueued {
		p.end(errors.New("it does not read its input"))
		return
	}
	p.queue <- queued{p.vetted, b}
}

// Vet starts the check as soon as the one before is done, so that it runs beside ffmpeg and not by turns with it.
func (p *process) Vet(check func() error) {
	var err error
	before, done := p.vetted, make(chan struct{})
	p.vetted = func() error { <-done; return err }
	go func() {
		defer close(done)
		if err = cmp.Or(before(), p.ended()); err == nil {
			err = check()
		}
	}()
}

func (p *process) Finish() {
	close(p.queue)
	p.hung = time.AfterFunc(hungAfter, p.Kill)
}

func (p *process) Kill() { p.end(nil) }

// live runs ffmpeg, and another for each output that has arguments in sounds. It returns once all have ended, and all that they wrote has been handed over.
func (p *process) live(ctx context.Context, args []string, sounds [][]string) error {
	cmd := ffmpeg.Command(ctx, args...)
	cmd.Stderr = complaints{p}
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	defer stdin.Close()
	go p.feed(ctx, stdin)
	var readers errgroup.Group
	for output := 0; output < len(sounds) && err == nil; output++ {
		var from, to *os.File
		if from, to, err = os.Pipe(); err == nil {
			cmd.ExtraFiles = append(cmd.ExtraFiles, to)
			readers.Go(func() error {
				defer from.Close()
				if sounds[output] != nil {
					return p.encodeSound(ctx, output, sounds[output], from)
				}
				return p.read(output, bufio.NewReader(from))
			})
		}
	}
	if err == nil && sounds[0] == nil && p.meter != nil {
		err = p.addMeter(cmd, &readers)
	}
	if err == nil {
		err = ffmpeg.Run(cmd)
	}
	if err != nil {
		p.end(err) // before the sound's input ends, at which its encoder would fill a last frame with silence
	}
	for _, to := range cmd.ExtraFiles {
		_ = to.Close()
	}
	return readers.Wait()
}

// complaints hands over what ffmpeg says.
type complaints struct{ *process }

func (c complaints) Write(said []byte) (int, error) {
	c.lock.Lock()
	defer c.lock.Unlock()
	c.run.Complained(string(said), timeline.Now().Mono)
	return len(said), nil
}

// encodeSound runs the ffmpeg that encodes one output's sound, and hands over what it writes.
func (p *process) encodeSound(ctx context.Context, output int, args []string, mixed *os.File) error {
	from, to, err := os.Pipe()
	if err != nil {
		return err
	}
	defer from.Close()
	cmd := ffmpeg.Command(ctx, args...)
	cmd.Stdin, cmd.Stdout = mixed, to
	var readers errgroup.Group
	err = p.addMeter(cmd, &readers)
	if err != nil {
		_ = to.Close()
		return err
	}
	go func() {
		defer to.Close()
		defer cmd.ExtraFiles[0].Close()
		if err := ffmpeg.Run(cmd); err != nil {
			p.end(err)
		}
	}()
	err = p.read(output, bufio.NewReader(from))
	if err != nil {
		p.end(err)
	}
	return cmp.Or(readers.Wait(), err)
}

// feed closes the input only when it has passed all on. At that, ffmpeg gives what it holds, and fills any hole in it.
func (p *process) feed(ctx context.Context, stdin io.WriteCloser) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case in, open := <-p.queue:
			if !open {
				_ = stdin.Close()
				return
			}
			if err := in.vetted(); err != nil {
				p.end(err)
				return
			}
			if _, err := stdin.Write(in.bytes); err != nil {
				return
			}
		}
	}
}

// read hands over one output's init segment and frames, until it ends.
func (p *process) read(output int, from *bufio.Reader) error {
	var init cmaf.Init
	var boxes []byte
	for {
		header, err := from.Peek(cmaf.MinHeaderSize)
		if err != nil {
			return nil // how ffmpeg ended says why
		}
		box, err := cmaf.ReadBoxHeader(header)
		if err != nil || box.Size > maxBox {
			return errors.New("ffmpeg wrote something other than fragmented MP4")
		}
		boxes = append(boxes, make([]byte, box.Size)...)
		if _, err := io.ReadFull(from, boxes[len(boxes)-int(box.Size):]); err != nil {
			return nil
		}
		if box.Type == cmaf.Moov || box.Type == cmaf.Mdat {
			if err := p.handOver(output, boxes, box.Type, &init); err != nil {
				return fmt.Errorf("ffmpeg's output: %w", err)
			}
			boxes = nil
		}
	}
}

func (p *process) handOver(output int, boxes []byte, last cmaf.Type, init *cmaf.Init) (err error) {
	p.lock.Lock()
	defer p.lock.Unlock()
	if p.hung != nil {
		p.hung.Reset(hungAfter)
	}
	if last == cmaf.Moov {
		if *init, err = cmaf.ParseInit(boxes); err == nil {
			p.run.Init(output, boxes, *init)
		}
		return err
	}
	samples, err := cmaf.Samples(boxes, *init)
	if err == nil {
		p.run.Samples(output, samples, timeline.Now())
	}
	return err
}
