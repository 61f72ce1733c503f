# Encryption in packagers

## Problem

A protected channel must have one body for each URL in every region, for ever, and must never be served clear. Stores and archives keep clear
media, so that a key server's outage loses nothing. Packagers therefore encrypt, from the decided bytes and the slot's presentation record.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is an init segment named? | With its key's id and IV. Both are public, so any packager can make it with no lookup. | By the record's digest: each new record would rename it, though the key stayed. By slot: the name would expire before the key's last segment. |
| Who encrypts in a region? | The first owner. Others fetch its result, and encrypt only if no owner delivers. | Each packager: clear media would cross between them, and the work would grow with their number. |
| Which key has a part? | That of its segment's first part | Its own record's: stores decide parts apart, and HLS cannot change its map inside a segment. |
| Where does a DASH Period start? | Wherever the record's digest changes. In the MPD of parts, a protected Period that starts inside a segment also ends with it. | At the planned rotation: a late key starts at another slot. |
| How is an I-frame made? | It is cut from the encrypted segment. | Cutting first gives the same bytes, but every proxy would need the clear segment. |
| A slice whose header cannot be read? | All but 32 bytes are protected. | mp4ff's `EncryptFragment` fails, which would make a listed segment unplayable. So mp4ff reads the headers and writes the boxes, and `cenc` walks the units. |
| Where is a Clear Key licence? | One URL for each channel, which reads the POST's body | One for each key needs no body, but dash.js's source takes one URL for several keys. |

`cenc`'s samples equal Shaka Packager 3.4.2's for H.264, HEVC, AAC and E-AC-3.

## What went wrong

- Each manifest with `?start=` read its records from the archive again, one after another. A day of ten-minute keys has 144. They are now kept, and read 16 at a time.
- The event loop parsed again only after a newline, so it would never have seen a licence request's body that came in its own packet.
- Chromium does not let a page read decrypted pictures. The players' tests count frames against time there, and the judge and ffmpeg check the samples.

## Does a change of keys stall low-latency HLS?

Only if the key is slow to come. Shaka fetches a new key's first part by its preload hint, and hears of the key from the next playlist, about half a second later. By then it has under a second left to play.
With keys that changed every 6 s, and a site killed, neither player waited on a protected channel or on a clear one beside it. Then the key requests were delayed, with one viewer for each cell:

| Delay of each key | 0.3 s | 0.7 s | 1.2 s | 2 s |
|---|---|---|---|---|
| Shaka stalls for | 0 | 0 | 0.1 s, once | 0.4 s, once |
| hls.js stalls for | 0 | 0 | 0 | 0 |

A stall leaves Shaka further from live, so the next change costs nothing. hls.js had its defaults, with which it does not catch up after a slow start, so it had more in hand.

## Speed

`go run ./bench/origin -cpus 4 -rounds 7 -shaka PATH encryptors protection` used x264's 1080p at 8 Mbit/s, of a test pattern with noise. The machine's load average
was about 200 on 32 cores. Cells are medians, with ranges.

| Gbit/s for each core | |
|---|---|
| Lockstep, in memory | 12.5 (11.4–23.3) |
| Lockstep, file to file | 4.63 (4.51–4.92) |
| Shaka Packager, file to file | 2.16 (1.92–2.28) |
| Shaka Packager, with no encryption | 2.43 (2.37–2.69) |

Most of that lead is Shaka's repackaging. What encryption adds to it is about 0.4 ms for each MB, which is no more than `cenc` takes with its copy.

| | Clear | Protected |
|---|---|---|
| From upload to listing, ms | 28.4 (21.4–35.3) | 28.3 (22.2–41.1) |
| From upload to the first viewer's last byte, ms | 38.6 (28.9–56.8) | 40.9 (31.2–56.7) |
| Cached segments, Gbit/s for each core | 24.6 (20.3–27.2) | 24.0 (7.85–27.0) |

The one round at 7.85 is not explained. Three ciphers were timed in turn, three times each, in processor ms for each MB:

| Cipher | Pictures | Synthetic sound |
|---|---|---|
| mp4ff's `EncryptSampleCbcs` | 0.39–0.42 | 6.5–6.6 |
| One key schedule, and a plain loop (chosen) | 0.32–0.41 | 3.8–5.5 |
| That, with the XOR in two 64-bit words | 0.41–0.43 | |

With mp4ff's, file to file was 1.97 times Shaka's, and it is now 2.14. The copy takes over a quarter of the time. Encrypting several slices at once was not tried.
