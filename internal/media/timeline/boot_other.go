//go:build !linux

package timeline

import "time"

// Boot names no boot here, so every start of a node counts as one.
func Boot() (id string, uptime time.Duration) { return "", 0 }
