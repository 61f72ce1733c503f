# `archive confirm --retention --channel X` ended every channel's notice, and held recordings were deleted

**Found by** a model-run test of the operator's tools. A file dropped two channels' holds, one by mistake. Confirming the other deleted both, in both regions.

**Cause.** The flag belongs to `archive`, and this subcommand never read it for `--retention`.

**Fix.** With `--channel`, only those channels' terms are recorded, and the region's own retention keeps its notice. Damaged terms are refused then, since the other channels' holds are not known.

**Cost.** None: without the flag nothing has changed.

**Test.** `TestConfirmingOneChannelsRetentionEndsNoOthersNotice` fails if the channels are not passed on. The tester's script passes on real processes.
