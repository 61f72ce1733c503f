# After a pause, subtitles that are always late kept the pictures off air for as long as they trail

**Found by** a model-run test of the fix in [subtitles-given-up-too-soon](subtitles-given-up-too-soon.md), which caused it. With subtitles 12 to 18 s late, pictures were live 11 to 17 s after two stores came back.

**Cause.** Any old subtitles that the store lacked were taken for a backlog, so the next slot was waited for. Its subtitles came in time to start the next wait.

**Fix.** Subtitles that come in order and gain nothing on real time are no backlog. The same run now takes 5.4 to 6 s.

**Cost.** A backlog that is sent slowly is [a bug of its own](slow-subtitle-backlog-given-up.md).

**Test.** `TestTrailingSubtitlesAreNotWaitedForAtAnyPace`.

**Since then,** [one declared wait](../subtitles-wait.md) has replaced these rules, and their tests have changed with them.
