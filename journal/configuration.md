# The cluster file and live changes

## The problem

Channels, stores and trust must change with no restart and no bad slot. The danger is two nodes that disagree about one
slot: two stores that both think they are a site's voter, or a region that lists a channel's end where another does not.
There is no master to put changes in order.

## Options

| | For | Against |
|---|---|---|
| An API, with changes agreed among the stores | One call, atomic | A second replicated log, which needs a leader or a second protocol. The file stops being the truth. |
| Restart to change | Nothing to build | Fails the requirement |
| One file, in which every change names a future time | Nodes may read it at different moments and still switch at one slot. Works with any tool that copies files. | Someone must deliver it in time, and a node can miss it. |

We took the third. Nothing here was measured: the choice is about what can go wrong.

`config.CheckChange` has one rule: whatever the file says of slots from `retention` ago to 5 s ahead must stay as it
was. Adding a store, ending a channel and distrusting a site are all cases of it, and so is tidying away a store that
left long ago.

A starting node has no earlier file to compare with, so this check cannot be what safety rests on. Stores keep each
channel's fingerprint on disk, and the file only proposes a new voter: both peers must admit it. The check is there so
that a mistake gets a message and not a stalled channel.

## Details that mattered

- Half a list of channels is valid YAML, so a file caught in mid-copy could look like a removal. A change must hold
  still for two looks, 250 ms apart.
- Notice is counted from the last time that the node saw the file unchanged, not from when it read it. Otherwise a node
  that was paused would refuse a file that the others took.
- We poll with `stat`. It needs no special case for an editor's rename, a swapped symlink or a network file system.

## Reading the file

Decoding into structs loses line numbers for every mistake that is not a type error, such as a port used twice. So the
reader walks the YAML library's node tree, collects up to ten mistakes, and checks once at the end. Parsing 4,000
channels takes 33 to 37 ms.

`29.97` is refused, not read as 30000/1001. Read as written it is one part in a million slow, a frame every nine
hours, and a channel's rate cannot be corrected once it runs.

We rewrote the example in 38 ways that people save or type files. None was misread. Three faults showed up: a time
with a space for its `T` was refused; a bad site name caused further, misleading mistakes wherever that site was named;
and a tab got only the library's "character that cannot start any token". All three are fixed.

The fuzzer checks that every accepted file is read back the same after `Marshal`, and that every slot has a voter. Its
first run passed after 8 inputs in 40 s, having apparently spent the time shrinking a 5 KB seed. With
`-fuzzminimizetime 10x` it ran 1.2 million in 30 s and found nothing.
