package main

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"lockstep/internal/base/monitor"
)

// lastLinesWithin is how long a service that has ended waits for its log to be read.
const lastLinesWithin = time.Second

// service is a command that runs until it is stopped. Unlike a tool, it outlives whoever reads its output.
type service interface{ isService() }

func (*nodeFlags) isService()  {}
func (*hostCmd) isService()    {}
func (*upCmd) isService()      {}
func (*consoleCmd) isService() {}

// serviceLog returns a standard error that neither blocks the process nor ends it.
func serviceLog() *monitor.Outlet {
	// Go ends a program that writes to a closed standard error, even if it inherited SIGPIPE as ignored.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	return monitor.NewOutlet(os.Stderr, func(lines int) {
		slog.Error("log lines were lost, because standard error did not take them", "lines", lines)
	})
}
