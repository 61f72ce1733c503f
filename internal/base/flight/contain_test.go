package flight

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestAJobThatPanicsFailsAlone(t *testing.T) {
	p := NewPool[string, int](t.Context(), Limits{Running: 1, Jobs: 1, Callers: 1, Queued: time.Hour, Timeout: time.Hour})
	for divisor, want := range []error{ErrPanicked, nil} {
		ended := make(chan error)
		p.Do("key", func(context.Context) (int, error) { return 1 / divisor, nil }, func(_ int, err error) { ended <- err })
		if err := <-ended; !errors.Is(err, want) {
			t.Errorf("dividing by %d gave %v", divisor, err)
		}
	}
}

func TestAVitalPanicIsNotContained(t *testing.T) {
	const child = "FLIGHT_TEST_CHILD"
	if os.Getenv(child) != "" {
		_ = Contain(func() error {
			defer Vital()
			panic("half done")
		})
		return
	}
	run := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	run.Env = append(os.Environ(), child+"=1")
	if output, err := run.CombinedOutput(); err == nil || !strings.Contains(string(output), "panic: half done") {
		t.Errorf("the process ended with %v:\n%s", err, output)
	}
}
