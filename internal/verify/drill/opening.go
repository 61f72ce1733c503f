package drill

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"time"
)

// isRunning is what the source and an encoder log once they have the plan and their sockets.
var isRunning = regexp.MustCompile(`(?m)^time=(\S+) level=INFO msg="(?:source|encoder) is running"`)

// FedFrom returns when the last of the source and the encoders first began to run, from a folder of nodes' logs.
// The channels' start is fixed before any node runs, so on a busy machine that may be later.
func FedFrom(logs string) (last time.Time, err error) {
	files, err := os.ReadDir(logs)
	if err != nil {
		return last, err
	}
	for _, file := range files {
		log, err := os.ReadFile(filepath.Join(logs, file.Name()))
		if err != nil {
			return last, err
		}
		line := isRunning.FindSubmatch(log)
		if line == nil {
			continue // a node of another kind, or an encoder that the channels have done without
		}
		began, err := time.Parse(time.RFC3339Nano, string(line[1]))
		if err != nil {
			return last, fmt.Errorf("%s: %w", file.Name(), err)
		}
		if began.After(last) {
			last = began
		}
	}
	return last, nil
}
