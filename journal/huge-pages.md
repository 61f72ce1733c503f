# The heap on huge pages

## The problem

A store's profile on [the mix](the-mix-measured.md) is flat, and small functions that only follow a pointer are among its dearest. A node comes back to each of 500 channels a few times a second, and by then the processor has forgotten it.
So we timed a chain of random reads on the virtual machine.

| Memory that the chain covers; ns for a read, two runs | Pages of 4 KiB | Of 2 MiB |
|---|---|---|
| 16 MiB | 193, 206 | 179, 167 |
| 256 MiB | 379, 391 | 206, 185 |

A store's heap is about 400 MiB. Finding the page is thus half of each miss. The host gives huge pages only to those who ask, and the Go runtime does not.

## Options

| Option | Result |
|---|---|
| Telling operators to set `transparent_hugepage=always` | It is not a default, and it changes every program on the host |
| `MADV_HUGEPAGE` on the heap | The runtime maps each new part afresh, which drops the advice. Page faults may then wait for the kernel to compact memory, and ranges that the runtime has given back are filled again. |
| **`MADV_COLLAPSE` every 4 s, on ranges that are seven eighths resident** | No fault waits for compaction, and memory grows by a seventh of those ranges at most. It needs Linux 6.1. |

An [earlier trial](upload-streams.md#what-was-not-done-and-why) found no gain, in one run. We do not know how much of its heap had become huge pages.

## What it gained

One store of three had the change, so all met the same machine. Cells are thousandths of a core, by `perf`. Without it, the three cores agree within 4%, and the first two stores' parsing within 3%.

| Run | The core: with; the two without | Parsing uploads: with; without |
|---|---|---|
| A prototype that joined the whole heap; 16% of the time stolen | 168; 219, 228 | 104; 144 |
| As built | 128; 147, 152 | 74; 98 |
| As built, on a real disk; 10% stolen | 166; 189, 185 | |

So a store's Go code takes 11 to 28% less time. Packagers showed no gain in these runs, and about 5% [on a quiet machine](store-node-cuts.md#what-was-kept), as did encoders. A machine that is not virtual finds pages sooner, and should gain less. That was not measured.

## What failed

The same call puts the program's code on huge pages. The store that had it spent 101 thousandths in the core, beside 111 and 110. In a second run another store had it, and spent 109, beside 106 and 101. So there is no gain that we can show, and it was left out.

A third run of that trial, with seed 26961, had 1,504 bad slots, which were late by up to 13 s or answered 503. None was a gap. For nine seconds the host took up to 40% of the six cores that the relays and packagers shared, and those were then nearly full.
Lag rose from the first of those seconds, and trunks at all three stores fell silent together. We infer that the relays were starved. Why it took 9 s more to catch up is **not traced**.
