package monitor

import (
	"runtime/debug"
	"sync"
)

// release is set by deploy/release.sh, and by the container file.
var release string

// Version returns the release's name, or else the tag or commit that the Go tool stamped into the binary.
var Version = sync.OnceValue(func() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
})
