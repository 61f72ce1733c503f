# Early subtitles put a channel's time ahead, and a timely extension was refused

**Found by** a model-run test of clients and connectors. With subtitles 20 s early, the API's `now` was 3.6 s ahead, and a later `end` that came 8 s before the old one got 422 on four channels of four.

**Cause.** A store took the channel's time to be no earlier than the last slot decided on any track. Subtitles are decided up to two segments before they end.
The same figure goes to the plan, which dates changes and blackouts by it, and into presentation records, from which packagers take `/time` and a delayed output's end.

**Fix.** Both now go by sound and pictures alone.
That would leave a second fault with long segments: subtitles could have votes in a slot that the plan may still change, and a vote rules out an end or a new ladder there. So they are held until 4 s before their slot starts.
The other users of the last decided slot guard votes, and must count subtitles.

**Cost.** With segments of over 4 s, subtitles that come over 4 s before their slot get 503 and are held.

**Tests.** `TestEarlySubtitlesDoNotMoveAChannelsTime` and `TestSubtitlesAreNotVotedOnWhileTheirSlotMayBeReplanned`. Both fail without the fix. On real processes, with 2 s segments, all four extensions got 200.
