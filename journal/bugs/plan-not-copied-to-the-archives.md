# The archives' copies of the plan fell behind

**Found by** a tester, who wiped every store after mendings and a drain, and ran `recover`.

**How it showed.** Both archives had revision 2 of 64, from five minutes before. The packagers' shares made up the plan, but the history and the record of the last `apply` were lost.
So every store then called its file edited.

**Causes.** Reading found two, and a test shows each. Which of them held in each region was not traced.

- The next copy waited 100 times as long as the last had taken, so one slow answer from a member put it off for minutes.
- One packager of each region, chosen by a hash, made the copy. While it was dead, none did.

**Fix.** The wait goes by the quicker of the last two copies. Four packagers stand in line, and each makes the copy if none before it answers and can write.

**Cost.** Three small requests in a region every 5 s.

**Tests.** `TestOneSlowCopyOfThePlanDoesNotPutOffTheNext` and `TestThePlanIsCopiedWhicheverPackagerIsDown`.
