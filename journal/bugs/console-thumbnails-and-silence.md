# The console showed no thumbnails once signed in, and its form left out a push's rules

**Found by** a model tester, in Chromium.

**Thumbnails.** A tile's image named its URL, and such a request has no `Authorization`. So each got 401 from `lockstep console --listen`. The page now fetches the picture itself, and its policy allows images from `blob:`.

**The form.** A push that waits for its venue and ends after silence was said to run "from now until you end it". That field also refused "20 min", which every other length takes. The form now gives both rules, and reads the length as the others do.

**Tests.** `TestAControlRoomRunsAMatchInABrowser` checks the form, and `TestConsoleInABrowser` the picture. No test has a thumbnail behind a sign-in. That was tried twice in Chromium.
