# `archive verify` called healthy recordings broken if their source was late

**Found by** a model-run fault test on real processes, with a source 20 s late and spans of 8 s. `verify` said of two recordings that their next span "should be recorded by now". Both had it when `archive list` ran next.

**Cause.** A region must have what another has, once that is three spans old. `verify` measured the age by the host's clock, so the source's lateness used up the allowance. It dated a match's end in the same way, as did `list`.

**Fix.** Both go by the channel's own time, if that is behind the host's.

**Cost.** A lost end of a late channel's recording is reported later, by as much as the source is late.

**Test.** `TestVerifyJudgesARegionsLagByTheChannelsOwnTime`
