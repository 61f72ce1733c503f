# What archiving costs with buckets

At full size archiving was 31% of the packagers' time. `go test ./test/archive -run '^$' -bench StoreToBucket` records one span of a channel from a stand-in store to a stand-in bucket, and counts only the packager's side.

Requests to buckets, and low-priority reads from stores, now run on their caller's goroutine (`base/inline`). In three alternate runs on a busy machine, a small channel's span took 12 to 14 ms where it took 17 to 21, and slept 42 times where it slept 118.
