# The layout, and the field's words

## Problem

Four pairs of folders imported each other: `store` and `cluster`, `store` and `ingest`, `archive` and `packager`, and `contribution` and
`standin`. The code also spoke a language of its own, so a reader needed the glossary to follow a function.

## What was done

Three of the four cycles came from process wiring that lay inside the folder of the logic that it wires. All wiring went to `node`.
The fourth was `paxos` and the voter sets, which messages need, lying under `store`. They went to `protocol`.

The first try put `outcome` under `protocol` too, and made a new cycle: the cluster file names sites, and messages name channels. So it is a folder of its own.

Entries of this journal that are older than this one use the old words.

| Old | Now | Old | Now |
|---|---|---|---|
| bench | voter set | laggard | slowest-input site |
| seat | membership | spoiled | incomplete |
| succession, motion | reconfiguration, proposal | floor | low watermark |
| forgot, life | lost state, incarnation | claim | ownership record |
| stand in | be an outgoing voter | shelf | archive reader; segment cache |
| stand-in | synthetic encoder | mend, patrol | repair, scrub |
| feeder, statement, owed | progress source, progress report, pending | stint, duty | session, channel worker |
| courier, remnant | uploader, partial upload | home, guest | owner, proxy |
| lapse, shun, barren | suspicion, eject, failing fetches | door | admission control |
| behind, strained, arrears | overloaded, backlog time | bearings, look | peer clock offsets, video format |

Edition, era, founder, hindsight, notice and reprieve were left, since what they name is to be deleted.

## How it was checked

Names were changed by the definition that the type checker resolves them to, and not as text. Afterwards every one of 433,725 identifiers
resolved to the same definition as before, so no new name hides another. 900 simulator seeds, with parts and subtitles among them, kept their digests.

That check missed one thing, which a test found: a fake that embeds an interface still compiles when its own method keeps the old name.
