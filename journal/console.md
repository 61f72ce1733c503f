# The console acts with its users' credentials

## Problem

The console showed trouble, but an operator could do nothing in it, and it served only its own machine. A control room needs one address, with each change made
under its user's name and role. The control API knows users only by their certificates, in mutual TLS.

## Who the API hears from

These options were reasoned about, and only the last was built.

| Option | Verdict |
|---|---|
| The console has an operator's credential, and names the user in a header | Whoever takes its host can then change any channel in anyone's name, at any time. |
| Browsers call the members with client certificates | No key leaves a desk. But each desk must reach the stores' ports, trust the cluster's authority and import a PKCS #12 file. Shifts share desks, and a browser has no sign-out for a certificate. It also sends one with other sites' requests. |
| The page keeps the key, and signs a short-lived delegation | The safest, but every node would have a second way to admit a user, beside the handshake. |
| **The user hands `NAME.pem` to the console, which keeps it in memory** | Chosen. Nodes do not change, and the console's own credential is a reader's. The price is that whoever takes a running console gets the keys of those who sign in. |

The session's token is in the page's own storage, and goes in a header. A cookie would reach every port of the host. The player fetches through the console,
so the page's policy allows no other origin, and a desk needs no way to the packagers. `lockstep up` keeps its secret address, since its user owns the whole cluster anyway.

A question fixes its order, and an idempotency key, when its answers change. So `+15m` is sent as the time that was shown, and a second try is the same change.
Extend sends `If-Match`. Without it, an operator who adds 15 minutes would cut short the hour that a colleague has just added.

## What the wall and the strip show

The plan has blackouts and operators' breaks, but not a feed's own cues, and it says only what is intended. So packagers report each slot's content from its outcome and
presentation record. The list under the buttons is from the plan, and says `pending` until the voters have confirmed.

A gap's cause went with its slot, after ten minutes, and its incident stayed for a day. The console could have copied causes, but it may not be running. Each store now keeps 64 runs of
gaps for each track, in memory. When they are full, the run that had the least quiet before it goes, so the starts of a channel's 32 incidents stay. Putting causes on disk
would have changed a stored format, so a restart of all three stores loses them.

An incident names eight channels, so that a list stays small. Opening it asks the nodes for the rest.

## Ten thousand channels

The page used to get every channel each second, and drew a tile for each. The server now searches, sorts and pages. It renews its report in the background, and less often as
the channels grow: every 2.5 s at 10,000. The strip used to ask three stores for their whole status with each refresh of each page, and now takes that from the report.

These are three runs of each, with 24 stores and 64 packagers that were mocked. The server and Chromium, which had no GPU, shared three cores of an AMD EPYC.

| | Before | After |
|---|---|---|
| Bytes in a refresh | 1,370,920 | 2,900 |
| Wait for a refresh | 264 to 398 ms | 4 to 76 ms |
| The page's main thread, for each refresh | 1,120 to 1,268 ms | 132 to 139 ms |
| From a search to its tile | 168 to 194 ms | 44 to 52 ms |
| From clearing the search to the wall | 1,198 to 1,790 ms | 109 to 128 ms |

Paging alone left the main thread at 245 to 271 ms. CSS containment of the wall and the lists halved that.

`go test ./internal/operator/console -bench TenThousand` gives 330 to 360 ms for a round of the nodes' answers, and about 1 ms for a page or a search. That leaves out what real nodes
spend on answering. A real cluster with 10,000 bookings on one store at each site had not become live after 50 s on those three cores, so none was measured.

By reading, an open console also made a member encode the whole plan at every change. It now gets only the channels that have changed.
