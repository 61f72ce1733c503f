# A page went on showing the last report for 20 s after the console hung

**Found by** a model-run test that paused the console's process. The page's clock kept ticking over tiles that said `ok`.

**Cause.** Only a failed request marked the page as stale, and a request may take 20 s.

**Fix.** The page turns grey once a report is 4 s overdue. It goes on waiting, so a slow console still gets its answer shown.

**Test.** `TestConsoleInABrowser`.
