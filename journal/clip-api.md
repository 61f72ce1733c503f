# Clips through the API

## Problem

A highlight could be exported only by a command. That failed if the range ended "now", and gave one sound track with no language. The console and schedulers need a call, and a 20 s
highlight should be ready 2 s after its last slot is listed.

## Choices

The options that lost were reasoned about, and not built.

| Question | Chosen | Others, and why not |
|---|---|---|
| Who makes the file? | A packager. A member asks the channel's owners for their health, and redirects. | The member would pass media through a store, whose processors decide slots, and stores would need the right to read recordings. |
| A call or a job? | One GET, which waits | A job needs state, a place for its file, expiry, and an heir when its packager dies. Any packager can simply repeat a GET. |
| The index comes first, and describes every sample. How is that sent? | The range is read twice. The first pass builds the index, and finds every error while a status can still say it. | A temporary file competes with the spool for the disk. Memory would be 0.8 GB for 15 minutes. A fragmented file would differ from the command's. |
| Which role? | Operator, which could already read the clear recordings | A reader would have gained a way round encryption, secrets and blackouts. |
| How does it wait? | It asks for the last slot alone, which the origin holds until that is listed. | Polling the whole range renders long playlists, and adds its interval to the wait. |

The file is a function of the decided bytes, and its ETag is its digest. So the Go client goes on at another packager in the middle of a download, if the ETag there is the same.
With real processes, a killed packager cost no time that could be seen, and a paused one 5 s, which is HTTP/2's pings. With two sites down, each packager takes 22 s to say 503.

The origin refuses a segment that is taken down, but a clip reads eight slots ahead, and reads late copies from the archives. So the sender checks the takedowns before each 256 KiB.

## Measured

[earlier-figures.md](earlier-figures.md#clips) has the table. Alone, a highlight is ready 89 ms after its last slot. All of a packager's clips share 250 MB/s of reads, so beside 14 others that never rest it takes 2.6 s,
and misses the target. The rate was kept, since live comes first: its median lag went from 108 to 111 ms. That was with one channel, and a packager at its limit of viewers was not tried.

## Left

Clips are still cut at segments. An edit list could hide the frames before and after the range.
