# An output's own window went on offering segments that were taken down

**Found by** a model's comparison of the documents. One said that no manifest lists a takedown, and another that such a window does. Players were sent to URLs that answer 410.

**Fix.** HLS lists those segments as gaps, since it must number every slot. DASH leaves them out of the timeline, and drops a Period that has nothing else. An MPD with nothing left answers 410.

**Not chosen.** Refusing the whole window, which [was a bug](takedown-ends-a-long-window.md). Rendering them as lost slots would cut Periods anew, and so move segments that are not taken down.

**Cost.** None. It begins when the gate opens.

**Test.** `TestAnOutputsWindowOffersNothingThatIsTakenDown`
