# A copy that was passed on after a 404 was confirmed, and lost

**Found by** a model, in writing the first test of that path. It was in no release.

**How it showed.** A store passed an outside encoder's copy to the store that the voters had named, and got 404. It then tried the plan's store. That answered 200, and so the encoder got 200, but no store had the copy.

**Cause.** The second try began a new request with the init segment, and left the media with the first. A request with only an init segment is valid.

**Fix.** The second try has the media too.

**Test.** `TestACopyThatItsRecipientDoesNotKnowGoesToThePlansStore`, which fails without the fix.
