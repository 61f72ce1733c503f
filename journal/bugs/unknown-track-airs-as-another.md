# Uploads to `audio-es` aired on the track `audio`

**Found by** a model-run test of outside encoders on real processes. The ladder had no `audio-es`, and both were being sent.

**Cause.** A path need only have a track's name as a word.

**Fix.** A track is fed under one name at a time, and its own name displaces any other. The rest get 404.

**Not chosen.** Refusing every longer name. Encoders' templates add words, and those work today.

**Cost.** An encoder with other names must wait three segments after the last one's end.

**Tests.** `TestATrackIsFedUnderOneNameAtATime`.
