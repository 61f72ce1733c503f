# Content steering and tokens

**Problem.** A token in the query reached no segment in any player, and backup URLs belonged to regions, so CDNs could not have their own.

**Options for tokens.** Writing each viewer's token into its manifests works in every player, but no cache could share them, and one that tried would hand a token to strangers. So manifests only name the parameters, and players fill them in.

**What the players needed.**

| Player | Found | Done |
|---|---|---|
| dash.js 5.3.0 | It reads only `$querypart$`, and appends that to a `Location` that has a query already. | The whole query is carried, and `Location` has none. |
| Shaka 5.3.8, DASH | It carries a query to updates and to the steering file only with `RequestParam`, and throws on a relative steering URL. | The MPD has both forms, and an absolute URL. |
| Shaka 5.3.8, HLS | Once it steers, it fills in no variable, and asks for `token={$token}`. | With variables the tag has no `PATHWAY-ID`. Shaka then plays and is not steered, and hls.js still is. When its CDN was killed, Shaka went on smoothly in four runs, stalled for 2 s in one, and never recovered in one. |
| Shaka 5.3.8, HLS | When it steers, it merges the pathways' subtitles and keeps no URL for them. | Each names its `PATHWAY-ID`, which HLS defines only for variants, and which Shaka reads there too. |

The order is one list in the plan, so there is no second setting to keep in step with it.

## A second reading

The first answer to Shaka's subtitles kept them apart and unsteered, and its test let Shaka leave before the old CDN was stopped. Left to watch, Shaka stood still until the test ended, 12.6 s later, though its pictures and sound had moved.
Its subtitles are now steered too, and the test keeps it watching. That it fills in no variable when it steers was confirmed in its source.
