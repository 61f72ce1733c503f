# With the source ahead, an `end` took back published slots, and a later one revived the channel

A model-run fault test of the first release found it.

**Cause.** Each node cut the channel where its own file said, and notice was counted by the host's clock.

**Fix.** Stores decide the end, never below a vote, and it is final. See [benches.md](../benches.md).

**Cost.** Not measured.

**Test.** `TestAnEndAmongDecidedSlotsTakesNoneBack`
