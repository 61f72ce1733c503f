# Subtitles that a full store had refused were given up before the encoder sent them again

A model-run sweep of the simulator found it, with `-focus 'every disk full'` on seeds with subtitles. It was not tried on real processes.

**Cause.** A store waited for refused subtitles only if its encoder stated that it owed them. One that resends but makes no
statements got 100 ms, as for subtitles that are late.

**Fix.** A store that has just refused a copy waits for subtitles as it does for pictures, whatever is stated.

**Cost.** If two stores have just refused copies and no subtitles come, pictures may wait for the deadline. Not measured.

**Test.** `TestSubtitlesThatStoresRefusedWaitForTheResend`
