package storenode

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"

	"lockstep/internal/media/timeline"
	"lockstep/internal/store"
)

func TestAPanicInTheCoreEndsTheProcessThoughItsCallerRecovers(t *testing.T) {
	const child = "LOCKSTEP_TEST_PANIC"
	l := &incarnation{voter: &voter{}, ctx: context.Background()}
	calls := map[string]func(){
		"tell": func() { l.tell(func(*store.Store, timeline.Instant) { panic("half changed") }) },
		"read": func() { l.read(func(*store.Store, timeline.Instant) { panic("half changed") }) },
	}
	if call := calls[os.Getenv(child)]; call != nil {
		defer func() { _ = recover() }() // as net/http does
		call()
	}
	for name := range calls {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		cmd.Env = append(os.Environ(), child+"="+name)
		if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "in the store's core: half changed") {
			t.Errorf("%s: the process ended with %v:\n%s", name, err, out)
		}
	}
}
