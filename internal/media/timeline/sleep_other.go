//go:build !linux

package timeline

import "time"

func hostSlept() time.Duration { return 0 }
