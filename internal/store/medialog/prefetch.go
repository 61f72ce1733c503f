package medialog

import (
	"sync/atomic"

	"lockstep/internal/base/disk"
)

// Archives read nearly all of the log within two spans of its writing, but channel by channel, and so in small pieces that lie
// far apart. Asking the device for one costs as much processor time as 150 KiB more of it do (journal/archive-cost.md).
// So the first read in a stretch of the log has the host cache all of that.
//
// Each stretch is prefetched once at most, and only while it is recent. Whoever reads, and however little the host can
// cache, prefetching thus reads no more than is written, and nothing for a backlog.
const stretchBytes, recentStretches = mib, 8 << 10

// prefetched has the end of each stretch that has been, at its number modulo their count.
type prefetched [recentStretches]atomic.Int64

// readCached is a readAt through the host's cache.
func (l *Log) readCached(p []byte, file, offset uint32) error {
	return l.readFile(p, file, offset, func(f disk.Reader, p []byte, offset int64) (int, error) {
		if cache, ok := f.(disk.Prefetcher); ok {
			for from := offset - offset%stretchBytes; from < offset+int64(len(p)); from += stretchBytes {
				if l.claimStretch(l.positionOf(file, uint32(from))) {
					cache.Prefetch(from, stretchBytes)
				}
			}
		}
		return f.ReadAt(p, offset)
	})
}

// claimStretch reports whether the caller is to prefetch the stretch that starts at a position. Files hold whole stretches.
func (l *Log) claimStretch(start int64) bool {
	if start < 0 {
		return false // an earlier run wrote it
	}
	end, last := start+stretchBytes, &l.prefetched[start/stretchBytes%recentStretches]
	if last.Load() == end {
		return false
	}
	l.mu.Lock()
	isFinal, isRecent := end <= l.written, l.written-start <= recentStretches*stretchBytes
	l.mu.Unlock()
	return isFinal && isRecent && last.Swap(end) != end
}
