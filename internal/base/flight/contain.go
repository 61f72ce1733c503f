package flight

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
)

// ErrPanicked says that work met a bug.
var ErrPanicked = errors.New("the work panicked")

// Contain runs work, and turns a panic into an error, so that a bug which one request or one channel's
// media reaches costs only that request. Whatever shared state work changes must guard itself with Vital.
func Contain(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a request met a bug, and has failed", "panic", cause, "stack", string(debug.Stack()))
			err = ErrPanicked
		}
	}()
	return work()
}

// Vital is deferred by code that a panic would leave half done. It ends the process, whoever would have
// recovered, and never returns meanwhile, so the caller's locks stay held.
func Vital() {
	if cause := recover(); cause != nil {
		stack := debug.Stack()
		go func() { panic(fmt.Sprintf("%v\n\n%s", cause, stack)) }()
		select {}
	}
}
