# The plan in the control log, and its API

## Problem

The plan was one YAML file that nodes passed round. Every change replaced all of it, so changes to different channels conflicted: two operators
needed 86 s and 29 retries to create 50 events. Every node parsed every channel that had ever been recorded, since removing one made its recording
answer 404. Nothing recorded who had changed what.

This entry is about what the log holds, and how it is changed. [switching-to-the-log](switching-to-the-log.md) says how nodes came to run on it.

## Design

| Package | Job |
|---|---|
| `plan/document` | A cluster file's parts as canonical JSON, and which keys are a host's own |
| `control/draft` | Validates a change, and lists the revision of all that it read |
| `control/state` | Applies an entry if those revisions still hold; snapshots; each node's share |
| `control/api`, `control/client` | HTTP, roles, limits and retries. `api/openapi.yaml` describes every call. |
| `operator/importer` | Reads what is in force in a running cluster of `01d3ce3` |

**An entry has values and conditions, and no request.** Apply compares revisions and copies records, so it needs neither a parser nor a clock. Had entries
been requests, members of two releases could have judged one differently, and a replay could have refused what was once accepted.

**Records keep the file's keys as JSON.** With Go structs in the log, each new key would need an encoding, a patch rule and an export. The keys `program`, `pid`, `events`
and the declared formats were added while this was being written, and needed no code here.

**The rules are package config's,** run on a cluster that has the real nodes and only the channels that the change touches. A rule between channels needs a tag, by
which the others are found. The only one so far is that of feeds' ports.

**A change is validated at the member that gets it,** on a state that may be behind, and is validated again if it turns out stale. It then costs one commit.
Only an answer that commits nothing (a read, a refusal, no change) needs a barrier. Forwarding requests to the leader was passed over: it would need users' names to be
taken on a member's word, and would put all validation on one member.

**A change of nodes can starve,** since it depends on all the channels of its groups. After one stale attempt it commits a pause of at most 3 s, which other members'
calls wait for. Safety does not rest on it.

**An ended channel becomes *archived*** once retention has passed and every region's archive has reached its end. It is then in no share. Its record has its own copy of
its ladders, and is read without the rules on nodes, so its ladder and its group can go.

**`apply` is a merge, key by key,** of the last applied file, the plan, the new file and the operator's copy. Comparing only with the last applied file lets one operator's
file undo another's. Trusting any copy as a base was wrong too: a copy that was edited in place would hide its edits, and nothing would be applied. So a base counts only
if it was once applied, or is an unedited export, which its first line shows.

**Repeats are known by receipts in the state.** The log drops repeated proposals, but a repeated request would be validated first, and get 412 for its own change.

**A host's address for a node stands,** unless the plan once had that address. Otherwise either tunnels or moved nodes would break.

## Figures

`go test ./internal/control/api -run - -bench Plan`, on three cores of a busy AMD EPYC, one run. It leaves out the log and the network. A group has 400 channels.

| Active and archived channels | 400 and none | 10,000 and 100,000 | 40,000 and 100,000 |
|---|---|---|---|
| Extending a channel, at a member | 0.44 ms | 0.36 ms | 0.33 ms |
| Creating one | 0.22 ms | 0.25 ms | 0.33 ms |
| Adding a store | 102 ms | 84 ms | 118 ms |
| A snapshot: capture; writing | 0.1 ms; 17 ms | 6 ms; 1.0 s | 43 ms; 1.0 s |
| A member's state | 1.3 MiB | 138 MiB | 223 MiB |
| A store taking one change into its `config.Cluster` | 0.53 ms | 0.42 ms | 0.77 ms |
| A store's share | 1.0 MiB | 1.1 MiB | 1.4 MiB |

Two first versions were slower. Any change of a setting checked every channel, so draining a site took 1.7 s with 10,000 and 9 s with 40,000, and then sent every node
its whole share. And a node spent 3 ms on each change, most of it hashing ladders.

Three real members then ran with the reference delays and 10,000 channels, none archived. They, five other nodes and the client shared three cores of a machine with a load of 140.
At 500 changes a second for 12 s, spread over the members, none failed or conflicted. Two runs had medians of 127 and 134 ms, and a p99 of 238 and 249 ms. Under that load, adding a store took 1.2 s and draining a site 0.2 s.
A change that had to check all 10,000 channels took 6.3 s, and may have got through only when the load ended. That is now only a first archive on S3, or a retention of under ten minutes.
Applying a file that adds 10,000 channels took 2.2 s, and one edit to it 1.7 s. With two members down, curl got 503 after 4.5 s.

## How it was checked

- `TestAppliesBuildWhatTheParserReads` gives one series of random files to the editions' checks and to the API. Both must take the same files, and each node's share, taken as changes from members
  that restore snapshots, must be its part of the last. It passed with `-seeds 100`.
- `TestAppliesInARowAllStand` and `TestAFileIsRefusedForGoodOrElseItsFateIsUnknown` are the editions' two faults of `apply` under this design.
- Eight conditions and branches were taken out in turn. Tests missed two, and gained a case for each.
- The import was run against a real cluster of `01d3ce3`, whose answers are its test's data. That showed that a removed channel's digest had come to cover tracks' new fields, so it could not be put back.
  `lockstep control import --yes` then began a real log from that cluster, on members that ran beside it.
- `openapi.yaml` is tested against the routes, and has not been through an outside validator.

## What differs from the editions

- The log goes by a member's clock, and does not know the source's time. So it asks the stores
  before a change that depends on that, and [before a takedown](first-voters.md#cues-and-takedowns).
- A member whose clock is wrong judges notices wrongly. Holding it to the entry's time was passed over, since that never goes back, and one leader's jump would stop all changes.
- A channel that has started can be deleted only once it is archived, and has no hold. While a region is down, none is archived.
- A store can go only when the catalog shows two archives past its slots, which is recorded four times in each `retention`, and at least every ten minutes. The member also asks it whether it is an outgoing voter,
  and asks a channel's stores before it deletes or replaces one that may have started by its source's clock.
- An ended channel stays in its group's load until it is archived, and placement goes by bitrates and not by measured load.
- Members of two releases would apply an entry with new fields differently. A new field of `state.Change` must wait for a version gate.
