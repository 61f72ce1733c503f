# Links and credentials

## Links

The agreement repeats itself, so a link needs to promise little: whole messages, in order, or lost. What it must never
do is block the sender, who holds the store's one lock, or deliver from an unbounded backlog after a partition.

| Option | Why not, or why |
|---|---|
| gRPC streams | Flow control blocks the sender, so we would still need our own queue in front. The default reconnect back-off grows to minutes. |
| UDP | Needs its own authentication and fragmenting. |
| Length-prefixed frames on TLS, opened by an HTTP upgrade | One port and one certificate check for each store. Chosen. |

These were weighed, not measured.

Publishing must be back within seconds of a second site. TCP's own retransmission backs off too far for that after a
long partition, so a link has a heartbeat every 200 ms and is dropped after 2 s of silence. Dials overlap, one every
150 ms, because a lost SYN is repeated only after a second. A queue ends with its connection: what was in it is stale.

## Credentials

A node is known by the name in its certificate, not by its address. That lets a drill put a proxy on any link and lets
a store move. Certificates name the host too, for curl and ffmpeg.

Certificate and key share one file, so that one rename renews both. With two files there is a moment when they do not match.

There is no revocation list: it would be one more file to deliver everywhere, and replacing the authority takes three
copies of files that already are. That only works if old connections die, and a busy encoder's never would, so links and
stores check the peer's certificate again while the connection lasts.

Certificates are dated a week back, so that a host whose clock is wrong stays in the cluster: deadlines follow the
source, and the host's clock should not matter here either.
