package openbug

import "testing"

// spy stands in for a test, and keeps what was done to it.
type spy struct {
	testing.TB
	failed, stopped bool
	cleanup         func()
}

func (s *spy) Errorf(string, ...any) { s.failed = true }
func (s *spy) SkipNow()              { s.stopped = true }
func (s *spy) Cleanup(f func())      { s.cleanup = f }

func TestOnlyTheBugsOwnFailureIsExcused(t *testing.T) {
	cases := map[string]struct {
		mode            string
		body            func(testing.TB)
		failed, stopped bool
	}{
		"it shows":             {body: func(t testing.TB) { t.Errorf("slot %d is late", 7) }},
		"it shows, fatally":    {body: func(t testing.TB) { t.Fatal("slot", 7, "is late") }, stopped: true},
		"it does not show":     {body: func(testing.TB) {}},
		"another failure":      {body: func(t testing.TB) { t.Error("slot 7 is lost") }, failed: true},
		"another, fatally":     {body: func(t testing.TB) { t.Fatalf("no cluster") }, failed: true, stopped: true},
		"both":                 {body: func(t testing.TB) { t.Error("is late"); t.Error("is lost") }, failed: true},
		"strict, and it shows": {mode: "strict", body: func(t testing.TB) { t.Error("is late") }},
		"strict, and it hides": {mode: "strict", body: func(testing.TB) {}, failed: true},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Setenv("LOCKSTEP_OPEN_BUGS", c.mode)
			s := &spy{TB: t}
			c.body(Expect(s, "example", "is late"))
			s.cleanup()
			if s.failed != c.failed || s.stopped != c.stopped {
				t.Errorf("failed %v and stopped %v, want %v and %v", s.failed, s.stopped, c.failed, c.stopped)
			}
		})
	}
}
