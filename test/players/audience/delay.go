package audience

import (
	"slices"
	"time"

	"lockstep/internal/media/timeline"
)

// The players with the settings that docs/low-latency.md gives.
var (
	QuickHLSJS  = Player{Name: "hls.js", Library: "hlsjs", Manifest: "master.m3u8", Mended: true, Setup: `player.config.maxLiveSyncPlaybackRate = 1.1`}
	QuickShaka  = Player{Name: "shaka-hls", Library: "shaka", Manifest: "master.m3u8", Setup: `player.configure("streaming.liveSync", {enabled: true, targetLatency: 0.35, targetLatencyTolerance: 0.05})`}
	QuickDashJS = Player{Name: "dash.js", Library: "dashjs", Manifest: "low-latency.mpd", Setup: `player.updateSettings({streaming: {liveCatchup: {enabled: true}}})`}
)

// Delays returns, in order of size, how long after the source made it each picture reached the screen,
// from a moment on. The frames are counted from the epoch.
func (r Record) Delays(g timeline.Grid, epoch, from time.Time) (delays []time.Duration) {
	for _, p := range r.Pictures {
		if shown := time.UnixMilli(p.At).Sub(epoch); p.Number >= 0 && p.At >= from.UnixMilli() {
			newest := g.NearestFrame(shown)
			delays = append(delays, shown-g.FrameTime(newest-FramesBetween(p.Number, newest)))
		}
	}
	slices.Sort(delays)
	return delays
}

// Since returns what a Record shows from a moment on.
func (r Record) Since(from time.Time) Record {
	r.Pictures = slices.DeleteFunc(slices.Clone(r.Pictures), func(p Picture) bool { return p.At < from.UnixMilli() })
	return r
}
