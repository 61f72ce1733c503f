package monitor

import (
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func countingOutlet(to io.Writer) (o *Outlet) {
	o = NewOutlet(to, func(lines int) { fmt.Fprintln(o, "lost", lines) })
	return o
}

func TestALogThatIsNotReadHoldsUpNobodyAndSaysWhatItLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		o := countingOutlet(writer)
		const lineBytes, extra = 1024, 7
		var want strings.Builder
		for i := range outletBytes/lineBytes + extra {
			line := fmt.Sprintf("%0*d\n", lineBytes-1, i)
			if fmt.Fprint(o, line); i < outletBytes/lineBytes {
				want.WriteString(line)
			}
		}
		began := time.Now()
		if o.Flush(time.Second); time.Since(began) != time.Second {
			t.Errorf("an exit waited %v for the log", time.Since(began))
		}
		go func() {
			o.Flush(time.Hour)
			_ = writer.Close()
		}()
		if got, _ := io.ReadAll(reader); string(got) != want.String()+fmt.Sprintln("lost", extra) {
			t.Errorf("the reader got %d bytes, which end with %q", len(got), got[len(got)-20:])
		}
	})
}

type brokenLog struct {
	strings.Builder
	broken bool
}

func (l *brokenLog) Write(line []byte) (int, error) {
	if l.broken {
		return 0, syscall.EPIPE
	}
	return l.Builder.Write(line)
}

func TestLinesThatALogRefusedAreCounted(t *testing.T) {
	log := &brokenLog{broken: true}
	o := countingOutlet(log)
	fmt.Fprintln(o, "one")
	fmt.Fprintln(o, "two")
	o.Flush(time.Hour)
	log.broken = false
	fmt.Fprintln(o, "three")
	if o.Flush(time.Hour); log.String() != "three\nlost 2\n" {
		t.Errorf("the log has %q", log.String())
	}
}
