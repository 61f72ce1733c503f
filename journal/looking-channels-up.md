# Serving channels outside a packager's share

## Problem

Any packager serves any channel. With the plan in a file, each knew them all, and paid for them all: 100,000 ended matches were parsed by every node at every change.
A share has only the active channels of the node's own group.

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| Every packager follows every active channel | Its memory would grow with the cluster, and archived channels would still need another way. |
| One request to a member for each unknown name | Viewers choose the names, so they would choose the members' load. A rate limit would let a flood of wrong names shut out real recordings. |
| Owners write each channel's record into the archive, and others read it there | A second copy of every record to write, repair and delete. It could not say that a name does not exist. |
| **One question at a time, with all the names that have gathered** | Chosen. |

## Design

`control/lookup` holds a channel while viewers ask for it, and for about a minute more. Each answer also names the channels that have changed since the last, from the history,
so a packager that holds thousands sends no list of them. Only a member with a quorum can deny a name, or replace a record that is held.

With every member dead, the packager loads its archive's copy of the whole state, which `recover` needs anyway. That costs as much memory as a member's state, until a quorum is back.
A channel that was created in another group within the copy's last ten minutes then answers 503 outside its group.

The core follows an archived channel as a proxy with nobody to ask. Its last window comes from the archives, by the code that already served an ended channel after every store had lost its disk.
Its end is the archive's note of what the stores decided, since they may have missed the plan's last change.

## What differs

The live MPD of an archived channel begins its last Period at most 10,000 segments before the end. It is static by then, so no player reloads it.
