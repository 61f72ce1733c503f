package disk

// Prefetcher is a Reader that can have the host's cache filled.
type Prefetcher interface {
	// Prefetch starts to read a range, and does not wait for it. No more may be written there: a write that bypasses
	// the cache could leave the old bytes in it.
	Prefetch(offset, length int64)
}
