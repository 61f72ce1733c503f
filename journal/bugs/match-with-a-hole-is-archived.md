# A match with lost segments was archived by itself, and could then not be salvaged

**Found by** a model tester. All stores lost their disks near a match's end. Four segments that only a packager had were lost once that restarted.

**Cause.** The catalog's reach passes over holes, and a store that answers held a channel back only for the copies that it kept. These stores had none. Salvaging needs the stores' outcomes, which go when a channel is archived.

**Fix.** A channel stays active while any store that answers says that the archives still await one of its slots.

**Cost.** Such a match stays in its stores until `archive salvage` has run, as the manual says.

**Test.** `TestAChannelWithALostSegmentIsNotArchivedUntilThatIsSalvaged`
