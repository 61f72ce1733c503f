# Declared formats, the presentation record and the version gate

## Problem

A gap's format was inferred. The store that proposed it searched its ledger, its open slots, its peers' hints and their announcements, and packed the answer into eight marks.
A new store needed a message of its own to learn whether a track had ever had media. Five bugs stayed open, since the facts were missing or the marks were full:
[a stray init segment](bugs/lone-stray-init-sets-slate.md), [rare AAC](bugs/slate-keeps-first-format.md), [late sound](bugs/slate-ignores-lateness.md),
[parts of unlike lateness](bugs/parts-of-unlike-lateness-overlap.md) and [a map that answers 404](bugs/unfed-playlist-names-missing-init.md).

## What was built

The operator may declare a format. Each store keeps a record of formats, each with its first slot, and the lead outcome names it by digest. A gap names its format's init segment.
`store/slates.go`, `store/unfed.go` and the `Unfed` message are gone. The renderer of numbered formats stays, for gaps that are already published.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is a format? | A canonical init segment | A list of fields. No short one covers AAC that lists its own layout, which is how the numbers failed. |
| How does a record travel? | Among the lead track's init segments | Inside the outcome, as cues are. A record of five tracks has 3.3 KB, and keys will add more. |
| How do two voters come to have it? | It is sent ahead once. A part that names what its reader lacks counts as lost. | Parking such parts, which would have to be checked against a peer's lost state. |
| How do stores agree on it? | They merge whatever they hear. An offer takes the record of an earlier offer of the same bytes. | A decision of its own. No choice of a copy may wait for it. |
| Where is a gap's init segment? | In a field of its own, beside the record's digest, as one interned value of 8 bytes | In `Value.Init`. Two gaps would then compare as different outcomes after a `recover`, and halt the channel. A joined segment that has lost a part uses that field too. |
| Where is it in an archive? | In the table of an index of version 3, at each change | A version 4. Readers that were written from the manual would stop at every lead track. |
| Does one site's announcement count? | No | It gave [the right slate for a lone encoder](bugs/early-slate-ignores-other-sites.md) and the wrong one for a stray. A declaration now tells them apart. |
| Does an undecided copy count? | For the slates after it, if its slot's known copies are alike. It never enters the record, since it may yet be lost. | Ignoring it. When a lone site changed format [during a pause](bugs/slate-format-lost-at-a-move.md), H.264 slates followed HEVC media. |

## The gate

An older node skips what it does not know, so it would list a gap otherwise. The gate opens when a store and all its peers have heard every node that they deal with read the new version.
It is on disk, spreads to peers, and changes the version byte of envelopes and of the votes log, which `01d3ce3` refuses with a clear error.

A key in the cluster file was the simplest gate, but the fixes would have been off by default. Waiting for every node always would leave a new cluster without them while any packager is down.
So a disk that this release formatted presumes silent nodes to be new, until it hears an old one. A packager does not pass the gate on, since it would carry it into groups that are not ready.

No store hears from the whole cluster. An old packager that serves another group's channel as a proxy, and has no viewer of it while the gate opens, is shut out of that channel until it is upgraded.
Upgrading packagers first avoided that. [The control log has since taken over the opening](first-voters.md#the-version-gate).

## What failed

- The first merge dropped a format that repeated the one before it. With a bound on their number, three records could then chase each other for ever: 4 of 300 seeds of a property test. Merging is now a plain union, and only a store's own additions skip repeats.
- Two formats of sound were first alike only if their configurations were equal. Sites' encoders differ in bytes that mean nothing, so the record changed with each change of sender.
  After a long pause, live came back in 5.3 s in one of the simulator's six reference runs, against a limit of 5 s. Formats are now alike if their slates are, and the six take 3.7 to 4.2 s. They took 3.4 to 4.6 s before there were records.

## How it was checked

Two clusters of `01d3ce3` were upgraded node by node on one machine, with one packager last, and a gap or a slate at each store's turn. One had the synthetic encoder, and one had ffmpeg and a slate.
In all four regions the `start=` playlists of two tracks only grew, and every listed URL kept its bytes. The gate opened only after the last packager. An old store then refused its disk, and an old packager the stores' envelopes.

Removing the rule that a part waits for its record passed the simulator's sample, so `TestAStoreJoinsAVoteOnlyOnceItHasTheRecordThatTheVoteNames` guards it.
The simulator has no outside encoders, so declarations and changes of format are covered only by unit and system tests.
