# The gaps of starved stand-ins

## The problem

A start with 2,000 channels on too few cores [had over a thousand avoidable gaps](the-mix-measured.md#the-gaps-with-logs-kept). The stand-in encoders had closed segments with frames missing, while the judge said that each site had got them all.
Either the frames were dropped, or a rule closed segments whose frames were only late.

## The cause

We repeated it with 1,600 channels, seed 86382, and six cores for all but the stores, and read `/proc/net/udp` twice a second. The run had 1,463 avoidable gaps.
The three encoders' sockets were full for most of it, and the kernel dropped 10,000 to 20,000 datagrams at each. So the frames were gone, and the rule that closes a segment was right.

The reader took the node's lock for each datagram, about 2,000 times a second. A tick visits every track under that lock, and in a starved encoder with a backlog the next one is soon due.
A mutex that has been waited for over a millisecond is handed on in turn, so we take it that the reader got few datagrams through between two ticks. We did not time the turns.
The judge counted a datagram that reached the host as delivered, so that an encoder could not excuse itself by reading slowly. It therefore blamed the stores.

## The change

- **The reader never waits for the lock.** It puts datagrams in a queue, which holds about half a minute of 2,000 channels. Each turn at the lock takes the whole queue, and a tick does so first.
- **What a socket drops is a recorded fact.** Receipts already carried the count. The source now records each overflow with its encoder, channels and period.
  A gap that only such sites could have filled is a `rig-fault`. That is still a bad slot and fails the run, so a slow reader excuses nothing.

| The same run | Datagrams dropped | Short segments at Ashford, in the worst 10 s | Avoidable gaps | Late or refused |
|---|---|---|---|---|
| Before | about 49,000 | 38,490 | 1,463 | 4,033 |
| After, under a profiler | 77 on the whole machine, which others shared | 234 | 0 | 4,823 |
| With [the cheaper rig](cheaper-rig.md) and later stores | 0 | not read | 0 | 0 |

The planned drop-outs make about 200 short segments in 10 s. The first two runs were late since their six cores could not keep up.
`TestNoFrameIsLostWhileTheNodeIsBusy` holds the lock while more datagrams come than any socket holds.

A larger socket would only have put off the loss, and most hosts limit it. To excuse the gaps would have let a run pass that tested nothing.

## Real feeds

A feed's reader also takes the lock for each datagram. But its encoder has tens of channels and not thousands, so a tick is about a hundredth as long, and each feed has a socket of its own.
It also reads the kernel's count of drops, and marks the hole. We read that code and did not starve it. An encoder that has both real feeds and thousands of test channels would put the feeds at the same risk.

## Friday night

[Its 19,101 gaps](friday-night.md#the-whole-target) came in bursts at the start, on machines that lost a third of their time, and the judge's account was the same. That fits, but its logs are gone and nothing proves it.
The attempt to trace them starved the source, and not the encoders. Another run would now say which it is.
