# Confirming one channel of a restored archive ended another channel's notice

**Found by** a model's reading of the operator's tools, and then shown on real processes.

**How it showed.** A backup from before a hold is copied in while the packager is down and the hold's notice runs. `archive confirm --retention --channel` is run a few times for another channel.
The packager starts and deletes what was held. With fewer runs it did the opposite, and undid the confirmation.

**Cause.** Each run raised the revision of the whole note by one. Once that had passed the packager's own, the backup's terms replaced all that it remembered. Until then none of them did.

**Fix.** The command leaves the revision alone, and [stamps](snapshot-after-empty-mount-cuts-notice.md) the channels that it names. A packager takes the note's word for a channel whose stamp is new to it.

**Cost.** One number in the note for each channel that has ever been confirmed by name. A packager of `794e05a` ignores the stamp, and keeps that channel's notice.

**Test.** `TestConfirmingOneChannelOfARestoredArchiveEndsThatNoticeAlone`, `TestAChannelsConfirmationThatComesBackWithABackupEndsNoLaterNotice`.
