# Feed addresses, and who holds a port

## Problem

Four faults had one cause: an address was a URL that each reader took what it liked from.

- `#` began a fragment, so SRT's own form of a stream id dropped every key after it, the passphrase included. A misspelt key was dropped too.
- The listener never compared the stream id, and gosrt sets `SO_REUSEADDR`, so a second channel bound the same port and took the first one's senders.
- A group's source was parsed as a user name, and ignored.
- Every channel in the file held its port for ever, so the second match of a double-header never aired.

## Decision

An address is parsed once, into a comparable value, and whatever is not understood is an error. Its errors never quote a value, which may be a secret.

One process has one socket for each such value, less the keys that tell an SRT listener's senders apart. Channels subscribe to it.

| Option for two matches on one port | Result |
|---|---|
| Close one socket and open the next at the boundary | Not built. The second needs its input seconds early to reach a keyframe, and the first needs it past its end, so they could not be back to back. An SRT sender would have to call again. |
| Share the socket while both want it | Chosen. The file is refused only if both are on air at once, or need different sockets within 10 s. |

The input opens `max_source_skew` before the start, and not a few seconds before. A feed may be that far ahead of the host, and would otherwise lose its first slots.
It closes when the feed's clock and the host's have both passed the end. By the feed's alone, a jump ahead that came back would have lost the rest of the match.

RTP is recognised in the datagrams, since senders and operators both call it `udp://`. The first try went by one datagram: version 2, and whole packets after the header. ffmpeg cuts a bare
stream at 1,472 bytes and at the end of each picture, so some of its datagrams are 12 bytes and then whole packets. After a bare datagram it now takes two in a row.

gosrt sends a call's first packet once, and waits 3 s. A shorter timeout would have shut out senders over a satellite, so calls overlap instead. They came 3.25 s apart, and now 0.5 s.

## Cost

A cluster file with an undocumented key, such as `pkt_size`, is now refused. The changelog has the step.
