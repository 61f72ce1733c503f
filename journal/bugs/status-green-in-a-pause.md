# `status` and the console looked healthy with two sites down, and hid refused uploads

A model that used the console in a browser found it. An unknown channel also opened the first one.

**Cause.** States came from each node's own word, and stores did not report refusals.

**Fix.** A channel whose sites cannot decide is `paused`, with the nodes that are missing. Refusals are named, and so is an
unknown channel.

**Cost.** None.

**Test.** `TestEachTroubleIsNamed`, `TestConsoleInABrowser`
