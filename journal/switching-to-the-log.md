# Switching nodes to the control log, and upgrading to it

## Problem

[The log](control-log.md) and [its plan](plan-in-the-log.md) were built beside the editions. Three things that the editions did had no successor: changing a host's settings on a running node,
telling commands the plan during an outage, and carrying a cluster of `01d3ce3` across while it publishes.

## The upgrade

| Option | Result |
|---|---|
| Seed the log from a host's file | Rejected. `apply` never rewrote those, so they lack later holds and ends. |
| An admin runs `control import` after the last node | It was built first. It is one more step, and until someone takes it no match can be extended. |
| Begin once two members are upgraded | Rejected. An old packager would miss every later takedown and hold. |
| **The first site's member imports once every store and packager answers as upgraded** | Chosen. The version gate opens on nearly the same condition, so little chance of going back is lost. `control import` remains for a node that is gone. |

Until then a node runs on the `cluster-file.json` that it kept, and answers old nodes' questions from it. It still fetches a newer file, since a node that was down during the last `apply` would otherwise block the import for ever.
That takes answers from two sites: one store alone may be a backup from before the import. After the import stores answer 410, so an old packager that returns cannot confirm its file, and deletes nothing.

Encoders are not waited for. They have no port to be asked on, and leaving them until last is what lets `program` and `pid` be applied before a new encoder needs them.
The changelog used to say that each upgraded encoder should start on a file with those keys, which no node now obeys.

**Files that the parser now refuses.** The file in force is read by looser rules (`config.ParseInherited`): channels may share an input, and an address loses the keys that no encoder would obey.
A mode, stream id or passphrase is never dropped, since that would admit other senders. If one of those is wrong, the node refuses to start and changes nothing.

**Hosts' files that are old.** `apply` used to change folders and addresses too. A store whose file still names its old folder would begin an empty one, so it compares the two files and refuses.

**`87e0ef2`.** The guess was that a running cluster could pass through `01d3ce3` node by node. The test showed that those two cannot talk to each other, so that path needed a full stop anyway.
Its stores obeyed their own files, so each now keeps its own as the file in force, and the import goes ahead if they agree.

## A host's settings

Reading the file only at a start would have made a larger `max_disk` cost a restart, on a store that is full. So a node still looks at its file, but takes only the host's settings from it, and hands nothing on.

An edit is told from a file that is merely old by a digest without addresses, which the log keeps for each applied file. Comparing with the plan would have named every host after any call of the API.

## Commands without a quorum

`export` needs a barrier, and would take 4.5 s at each member to fail. Commands that only read instead ask a member that is in touch with a leader, with no barrier, and otherwise join the nodes' shares.
Falling back on the operator's file alone would have hidden every channel that the API made, just when `status` is needed.

## What the old tests found

| Fault | Fix |
|---|---|
| A renamed region lost its archive's folder, which a host's file gave under the old name | The folder is also found by the packager's name |
| A channel or store could be removed only up to ten minutes later than before | Archives' progress is recorded four times in each `retention`, and a deletion does not wait for the leader's round |
| `up` took a store that listened for one that had started, though it was still waiting for the plan | It asks for the store's status |
| With every disk lost and no image in an archive, nothing could start | `recover` takes the operator's file as a last resort |

An encoder keeps no share, so one that restarts while no store or packager is in reach now waits, where it used to start on its own file.
When every node restarted at once, encoders took 1.1 to 1.3 s to get a plan, since their first try to borrow one came too early and the next was 3 s later. With pauses that grow from 60 ms they take 0.3 to 0.4 s (four restarts each, on a busy machine).
