# A store that died just before kick-off locked its site's outside encoder out for two minutes

**Found by** a model-run test of [the fix for a late source's first uploads](late-start-sent-to-next-store.md), which caused it. A match that was fed at that site alone began with 120 gaps.

**Cause.** The mend took effect after the first slot. The encoder resent in order, and its oldest upload was from before the start. The new store passed that on to the first voter, which was dead, and answered 503 until the upload was too old.

**Fix.** A store that has taken the first voter's place hears such uploads itself.

**Cost.** None was measured.

**Test.** `TestAStoreThatReplacesOneWhichDiedAtKickOffTakesUploadsFromBeforeIt`.
