package status

import (
	"fmt"
	"path"
	"time"
)

// keptInput names the files in which encoders keep input that is not on air.
func (r Report) keptInput() string {
	var lines [][]any
	for _, site := range r.Sites {
		for _, e := range site.Encoders {
			for _, k := range e.Kept.Channels {
				line := fmt.Sprintf("  %s on %s: %s, %.1f MB, received from %s to %s", k.Channel, e.Name, count(k.Files, "file"), float64(k.Bytes)/1e6,
					k.From.UTC().Format(time.RFC3339), k.To.UTC().Format(time.RFC3339))
				if k.Waiting > 0 {
					line += fmt.Sprintf("; %d may yet be encoded", k.Waiting)
				}
				lines = append(lines, []any{line}, []any{"    the oldest is " + path.Join(e.Kept.Folder, k.Oldest)})
			}
			if e.Kept.Unlisted > 0 {
				lines = append(lines, []any{fmt.Sprintf("  %s on %s, in %s", count(e.Kept.Unlisted, "more channel"), e.Name, e.Kept.Folder)})
			}
		}
	}
	if lines == nil {
		return ""
	}
	return "\nInput that is kept in files:\n" + table(lines)
}
