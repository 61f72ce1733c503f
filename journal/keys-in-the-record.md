# Keys in the presentation record

## Problem

Packagers encrypt, and one URL must have one body in every region for ever. A key server may be slow or dead, may replace ids and IVs, and may give each caller another key.

## Options

| Option | Verdict |
|---|---|
| Packagers derive key ids and each ask the server | Regions differ as soon as the server does. Not built. |
| One instance of Paxos for each key period | It needs its own handover between voter sets, recovery and archiving. Not built. |
| The record lists every key, or the coming ones | It grows, or changes twice in each period. Not built. |
| **A slot's record has the one set that is in force** | The vote on the slot already makes that final, and already archives it. |

With the last, nothing about keys needs agreement to be safe. If two slots of a period named different sets, viewers would see one more rotation. `store/keyring` only makes that rare.

## What follows from it

- **Key ids are random.** The first plan was to hash the channel and period into them. But then two stores that both asked could publish two keys under one id, which players cannot play.
  A server that itself gives two callers one id with two keys can [still cause that](bugs/two-keys-under-one-id.md), if both sets are published before the stores have heard each other.
- **Voters take turns to ask.** In the simulator a period then costs one request, and not three. When a server takes 9 to 18 s, several sites ask, and each period still had one set.
- **An offer's record no longer always prevails.** That saved a ballot when only formats differed. It would have let a stale store's keys and blackouts win.
- **A first key needs two sites with the same wrapping key.** Otherwise one host's mistake could wrap keys that no packager opens, and stop the channel.
- **The next record is sent before its first slot starts.** At first it went with that slot's offer and outcome. That took no further round trip, but it put 21 KB for each peer and packager into the instant when all slots end.
- **Only the lead track waits for the first key.** The others are decided meanwhile, and so are at two sites.

## Sizes

With three DRMs, a set of four keys takes 23 KB, nearly all of it PlayReady's signalling. A record of the reference ladder took 21 KB, whatever the channel's age.
A store holds three to ten sets, and the records that its ledger names: 2 at `rotate: 10m`, and about 100 at 6 s.

An archive gets one record for each period. At `rotate: 10m` that is 53,000 objects and 1.1 GB a year for each channel, so [retention sweeps them](bugs/keys-outlast-the-retention.md).

With 30 channels on three cores of a busy machine, `rotate: 6s` took the stores from 0.29 to 0.34 cores in one pair of drills, and from 0.39 to 0.47 in another.
Median lag went from 139 to 157 ms, and from 154 to 186 ms. That was before records were sent ahead. Thousands of channels have not been tried.

## What failed

The first rebuild from one archive left the channel waiting for a dead key server. `recover` brought records back only for channels with outside encoders. The simulator does not run that command, and a system test found it.
