# Facts in place of guesses, and what that cost

**Problem.** `c35a30af` had 67 open bugs, of which 36 lost media or answered wrongly. Most lay where a node guessed a fact that nobody had written down, and each fix had added a guess.

**Method.** The bugs were sorted by cause. One model changed each cause, behind [one new version](format-version-5.md), and another that wrote none of it tried the change on real processes.

| Cause | Change |
|---|---|
| A feed waited only in memory | [feed-on-disk](feed-on-disk.md) |
| Subtitles had a guessed deadline | [subtitles-wait](subtitles-wait.md) |
| Late copies needed the old voters | [late-copies-without-a-vote](late-copies-without-a-vote.md) |
| Sites' copies were mixed by inference | [one-input-at-a-time](one-input-at-a-time.md) |
| Silence was read from connections | [silent-encoders](silent-encoders.md) |
| Nobody recorded that a former holder had finished | [former-holders](former-holders.md) |
| Ingest guessed senders and formats | [refusing-at-ingest](refusing-at-ingest.md) |
| A break's state was spread out | [breaks-from-neighbours](breaks-from-neighbours.md) |
| One reading of a clock ended matches | [steady-time](steady-time.md) |
| The plan was reported as what aired | [what-aired](what-aired.md) |

**The product did not get smaller, which was the aim.**

| Outside tests | `c35a30af` | After |
|---|---|---|
| Lines of the product | 158,651 | About 164,000 |
| Lines of the store | 26,611 | 26,140 |
| Named durations, by a search for their declarations | 537 | 552 |

Where a fact replaced a guess, the code shrank or stayed level: silence, subtitles, mixing and ingest. It grew where there had been no rule to delete, because the product had simply lost the input, trusted the clock or reported the plan. Those three added about 3,000 lines.
The rules that `c35a30af` needs beside it also stay until the version gate opens, and the code for the three releases before it has not gone yet.

A slot costs the store's core about the same. In three alternate runs, `BenchmarkSlot/differing` took 28, 31 and 49 ms, against 33, 35 and 37. No whole cluster was measured.

**What the second readings were worth.** Each of the eight found a fault in the change or beside it. Among them were regressions: a member that booted with no clock battery kept every channel off air, `apply --force` dropped holds, booked HDR channels turned SDR, and a backlog became gaps in the middle of an upgrade.
They also overturned five stated bounds, and found two judges and four tests that had become looser. So a bound that only its author has argued should not be believed.
