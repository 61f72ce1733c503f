# A channel that was put back without its hold or retention was deleted at once, in every region

**Found by** a model-run test of the operator's tools. An ended channel with a hold was removed by mistake, and put back from the entry that it had been created with. A second later no archive had it.

**Cause.** An archive's record of terms was made from the file's channels alone, so a removal erased the channel's terms with no notice. `archive confirm --retention` did the same.

**Fix.** The terms of a channel that has left the file stay in the record, as its recordings stay in the folder. Putting it back with less is then a change like any other, and waits a day.

**Not chosen.** Refusing the file unless it has the old terms. That would miss a hold that was waiting to lapse, and the operator would have to find the old entry.

**Cost.** One entry in `terms.json` for each removed channel that had terms of its own.

**Test.** `TestAChannelThatIsPutBackWithoutItsTermsGetsTheSameNotice`.
