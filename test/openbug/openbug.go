// Package openbug marks one assertion of a test as expected to fail, because it shows a bug that the
// manual lists among the known issues.
package openbug

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
)

// Expect returns a stand-in for t, to be given to the assertion that shows the named bug. A failure whose
// text contains message is only logged, and ends the test as skipped if it was fatal. Any other fails the test.
//
// A run in which the bug does not show passes too, so a mark cannot make a test flaky. With
// LOCKSTEP_OPEN_BUGS=strict such a run fails, which finds the marks that are no longer needed.
func Expect(t testing.TB, bug, message string) testing.TB {
	t.Helper()
	if message == "" {
		t.Fatalf("the mark of %s would match every failure", bug)
	}
	m := &mark{TB: t, bug: bug, message: message}
	t.Cleanup(func() {
		if !m.shown.Load() && os.Getenv("LOCKSTEP_OPEN_BUGS") == "strict" {
			t.Errorf("the open bug %s did not show: no failure said %q", bug, message)
		}
	})
	return m
}

type mark struct {
	testing.TB
	bug, message string
	shown        atomic.Bool
}

func (m *mark) Error(args ...any) { m.Helper(); m.Errorf("%s", fmt.Sprintln(args...)) }
func (m *mark) Fatal(args ...any) { m.Helper(); m.Fatalf("%s", fmt.Sprintln(args...)) }

func (m *mark) Errorf(format string, args ...any) {
	m.Helper()
	if !m.shows(fmt.Sprintf(format, args...)) {
		m.TB.Errorf(format, args...)
	}
}

func (m *mark) Fatalf(format string, args ...any) {
	m.Helper()
	m.Errorf(format, args...)
	m.SkipNow() // a test that has failed stays failed
}

// shows reports whether a failure is the bug's own, and logs it if so.
func (m *mark) shows(failure string) bool {
	m.Helper()
	if !strings.Contains(failure, m.message) {
		return false
	}
	m.shown.Store(true)
	m.Logf("the open bug %s shows: %s", m.bug, failure)
	return true
}
