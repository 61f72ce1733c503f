package transcodernode

import (
	"bufio"
	"io"
	"os"
	"os/exec"

	"golang.org/x/sync/errgroup"

	"lockstep/internal/encoder/evidence"
	"lockstep/internal/media/timeline"
)

// addMeter gives an ffmpeg that has not started one more output, whose readings go to the run. The caller closes cmd.ExtraFiles.
func (p *process) addMeter(cmd *exec.Cmd, readers *errgroup.Group) error {
	from, to, err := os.Pipe()
	if err != nil {
		return err
	}
	cmd.ExtraFiles = append(cmd.ExtraFiles, to)
	readers.Go(func() error {
		defer from.Close()
		p.measure(bufio.NewReaderSize(from, 64<<10))
		return nil // how ffmpeg ended says why
	})
	return nil
}

// measure takes the lock once for all the readings that came together.
func (p *process) measure(from *bufio.Reader) {
	var readings []evidence.Reading
	raw := make([]byte, p.meter.Size)
	for {
		_, err := io.ReadFull(from, raw)
		if err != nil {
			return
		}
		readings = append(readings, p.meter.Read(raw))
		if from.Buffered() < len(raw) {
			p.lock.Lock()
			p.run.Measured(readings, timeline.Now())
			p.lock.Unlock()
			readings = readings[:0]
		}
	}
}
