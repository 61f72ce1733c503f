package monitor

import (
	"runtime/debug"
	"sync"
)

// Version returns the tag or commit that the Go tool stamped into the binary.
var Version = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
})
