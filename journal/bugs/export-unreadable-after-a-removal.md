# Exports and the archives' cluster file were refused once an output or a key server had been removed

**Found by** a model-run test of restores and rebuilds.

**How it showed.** `recover`, `validate` and `apply` all refused a file that the product had written, so a rebuild failed. Removing the source, or shortening the retention, did the same.

**Cause.** The plan holds an archived channel to no rule about today's nodes and settings, but a file could not say that a channel is archived.

**Fix.** An export gives such a channel `archived: true`, and the parser then reads it as the plan does. A rebuild from the file keeps it archived.

**Not chosen.** Replacing the missing names, as is done for ladders. The key server's name is part of the channel's fingerprint, and a stand-in output would be served.

**Tests.** `TestAnExportIsReadBackWhateverItsArchivedChannelsHaveOutlived`.
