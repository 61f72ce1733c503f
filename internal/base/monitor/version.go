package monitor

import (
	"runtime/debug"
	"sync"
)

// Release is the number of the newest section of the changelog.
const Release = "0.6.0"

// Version returns Release, and after a plus sign the commit that the Go tool has stamped into the binary, if any.
// That tells apart two builds of one release.
var Version = sync.OnceValue(func() string {
	var commit, edited string
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			switch {
			case setting.Key == "vcs.revision":
				commit = "+" + setting.Value[:min(8, len(setting.Value))]
			case setting.Key == "vcs.modified" && setting.Value == "true":
				edited = ".dirty"
			}
		}
	}
	return Release + commit + edited
})
