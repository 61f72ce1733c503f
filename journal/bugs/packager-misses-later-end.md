# A packager that got a later `end` too late ended a match that was on air

A model-run fault test of the first release found it.

**Cause.** It took its own file's end as proof.

**Fix.** Only the stores' decision ends a channel at a packager. See [changes-of-plan.md](../changes-of-plan.md).

**Cost.** Not measured.

**Test.** `TestTheLastSpanEndsWhereItWasDecidedToWhateverTheFileSays`, `TestASiteThatMissedALaterEndFetchesIt`
