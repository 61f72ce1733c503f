# Bugs

Each entry says who found a bug, how it showed, its cause, the fix and its cost, and which test shows it. Models did the testing and the reading.

## Open

| Entry | What is seen |
|---|---|
| [backlog-shares-a-live-file](backlog-shares-a-live-file.md) | A backlog's copies stay on disk for as long as the live ones that were written beside them |
| [busy-stores-come-back-late](busy-stores-come-back-late.md) | Stores that have little to spare take over 5 s to publish again after a pause |
| [channel-that-is-ahead-ends-early](channel-that-is-ahead-ends-early.md) | A channel that gets ahead of the clock in its last seconds ends early |
| [copied-reconnects-add-up](copied-reconnects-add-up.md) | A copied track skips segments after many quick reconnects |
| [crash-loses-unwritten-input](crash-loses-unwritten-input.md) | An encoder's crash loses up to two segments of input |
| [cut-off-store-keeps-an-old-init](cut-off-store-keeps-an-old-init.md) | A run that turns to a store which missed its new init segment is read under the old one |
| [dashjs-skips-a-short-piece](dashjs-skips-a-short-piece.md) | dash.js skips the last 50 ms before a splice that falls just after a part begins |
| [dashjs-waits-after-joining](dashjs-waits-after-joining.md) | dash.js waits for a moment if it joins just before a Period |
| [drained-old-encoder-blocks-the-upgrade](drained-old-encoder-blocks-the-upgrade.md) | An encoder of 0.4.0 that is drained after the gate opens never finishes |
| [dying-slot-is-late-beside-a-tiebreaker](dying-slot-is-late-beside-a-tiebreaker.md) | Beside a tiebreaker, the slot in which a site dies is later on narrow links |
| [emptied-full-store-lends-nothing](emptied-full-store-lends-nothing.md) | A store that has lost its state and cannot write lends nothing |
| [extension-outlasts-its-lead](extension-outlasts-its-lead.md) | A channel that was extended for its lead can air past its booked end |
| [far-bookings-load-the-nodes](far-bookings-load-the-nodes.md) | Bookings that are months away load every node today |
| [feed-keeps-the-time-from-before-a-correction](feed-keeps-the-time-from-before-a-correction.md) | A feed that is on air keeps its old time after `confirm-time` has put the clocks back |
| [filtered-track-starts-a-live-period](filtered-track-starts-a-live-period.md) | A change of a track that an output leaves out starts a Period in its live MPD |
| [first-scene-cut-ends-a-request](first-scene-cut-ends-a-request.md) | A scene cut on an encoder's first boundary costs its first slot, if a request ends with it |
| [frozen-packager-serves-an-old-manifest](frozen-packager-serves-an-old-manifest.md) | A packager whose virtual machine was frozen serves an old manifest |
| [hdr-match-opens-on-sdr](hdr-match-opens-on-sdr.md) | An HDR match that opens on SDR bars airs and is recorded as SDR |
| [helm-cannot-enlarge-a-disk](helm-cannot-enlarge-a-disk.md) | A larger `store.disk` makes `helm upgrade` fail |
| [helm-upgrade-drops-udp-ports](helm-upgrade-drops-udp-ports.md) | A client-side `helm upgrade` drops an encoder's UDP ports |
| [hlsjs-retries-a-gaps-parts](hlsjs-retries-a-gaps-parts.md) | hls.js stalls on the saved parts of a segment that is a gap |
| [hung-encoder-stalls-a-window](hung-encoder-stalls-a-window.md) | With one encoder hung and another site down, a short restart of the third encoder stalls live for a window |
| [kept-input-reaches-no-recording](kept-input-reaches-no-recording.md) | Some kept input reaches no recording |
| [late-encoders-lose-the-live-window](late-encoders-lose-the-live-window.md) | Stores that start over 3.5 s before their encoders make gaps of the live window's spooled slots |
| [late-parts-in-a-new-format-are-hidden](late-parts-in-a-new-format-are-hidden.md) | HLS hides parts in a new format that come after their segment's opening gap |
| [long-round-trips-make-gaps](long-round-trips-make-gaps.md) | Round trips of over half a segment make avoidable gaps |
| [lost-part-stalls-players](lost-part-stalls-players.md) | A part that every site loses stalls low-latency players |
| [match-ending-in-a-hold-stays-off](match-ending-in-a-hold-stays-off.md) | A match that ends during a recovery's hold stays off until the absent store returns |
| [move-waits-for-a-starved-store](move-waits-for-a-starved-store.md) | While a site is away, a move off a starved store waits for that store |
| [new-retention-recuts-a-break](new-retention-recuts-a-break.md) | A change of retention cuts a long break's Periods anew |
| [old-tracks-first-init-expires](old-tracks-first-init-expires.md) | With rotating keys, the `init.mp4` of a track that began under `1de96a6f` expires on air |
| [overload-stalls-too-many-channels](overload-stalls-too-many-channels.md) | As an overload begins, more channels stall than must |
| [protected-slate-stalls-busy-players](protected-slate-stalls-busy-players.md) | On a busy machine, Shaka and dash.js can stall on a protected channel with a slate |
| [push-without-a-leader-stays-in-files](push-without-a-leader-stays-in-files.md) | A push that no leader hears of before its wait is over stays in files |
| [range-lacks-partial-subtitles](range-lacks-partial-subtitles.md) | A range's HLS master leaves out subtitles that start or end within it |
| [rare-seeds-late](rare-seeds-late.md) | A simulated run now and then passes three segments, for a reason that is not known |
| [recover-loses-webhook-events](recover-loses-webhook-events.md) | `recover` loses the events that a webhook was still owed |
| [restart-forgets-addresses](restart-forgets-addresses.md) | A node that starts while DNS is down reaches no other node by name |
| [restarted-encoder-remakes-a-slot](restarted-encoder-remakes-a-slot.md) | An encoder that restarts as the timestamps go back a little can make a slot from other pictures |
| [rival-takes-over-in-a-pause](rival-takes-over-in-a-pause.md) | A second sender can take an SRT feed over when both have paused |
| [routes-return-to-short-stalls](routes-return-to-short-stalls.md) | Routes return to a store whose stalls are short |
| [same-label-is-taken-for-a-move](same-label-is-taken-for-a-move.md) | A stream that is added with a track's label takes its place if that leaves within 10 s |
| [sender-stays-at-a-cut-off-site](sender-stays-at-a-cut-off-site.md) | A sender that comes back to a cut-off site stays there, off air |
| [shaka-stops-fetching-after-a-lost-part](shaka-stops-fetching-after-a-lost-part.md) | After a lost part, Shaka rarely stops fetching sound for a window |
| [short-window-waits-for-unmade-slots](short-window-waits-for-unmade-slots.md) | After a pause in which the feed jumped, live waits for a whole window to be encoded |
| [shrunken-disks-stay-full](shrunken-disks-stay-full.md) | Disks that have shrunk to under six spans can stay full |
| [sick-store-is-left-late](sick-store-is-left-late.md) | While a site is away, a store with a slow disk can keep its channels for over 30 s |
| [slate-before-its-format-is-known](slate-before-its-format-is-known.md) | A slate has another format than its track if no deciding site knows that yet |
| [slot-before-the-window-holds-up-live](slot-before-the-window-holds-up-live.md) | The slot before a window of gaps waits for an absent site, and holds up the playlist |
| [slow-quorum-fails-calls](slow-quorum-fails-calls.md) | API calls get 503 while the control log's quorum needs a slow disk |
| [slow-start-in-quick-turns](slow-start-in-quick-turns.md) | When stores restart in quick turns on a busy machine, live manifests are late or answer 503 |
| [slow-start-spends-the-margin](slow-start-spends-the-margin.md) | A store that is slow to start makes live come back late, or its only copy a gap |
| [span-opens-with-another-tag](span-opens-with-another-tag.md) | A playlist that starts with an archive span may open with another tag than live gave |
| [splice-in-another-encoders-part](splice-in-another-encoders-part.md) | With parts, an MPD cuts late if the splice's part is another encoder's |
| [splice-shares-a-segment](splice-shares-a-segment.md) | In HLS, the pictures after a splice share a segment with the next slot |
| [starved-store-is-late-until-left](starved-store-is-late-until-left.md) | While a site is away, a store that is suddenly starved makes its channels late until they leave |
| [stream-keys-are-in-every-archive](stream-keys-are-in-every-archive.md) | Stream keys are in every archive, in the clear |
| [track-of-another-anchor-is-a-gap](track-of-another-anchor-is-a-gap.md) | A track is a gap though a site has it under an older anchor |
| [unrelated-feeds-air-from-one-site](unrelated-feeds-air-from-one-site.md) | Beside a tiebreaker, feeds with unrelated timestamps air from one site only |
| [votes-queue-on-lossy-links](votes-queue-on-lossy-links.md) | Votes queue on a link that loses packets |
| [window-follows-deletions-heard](window-follows-deletions-heard.md) | A paused or ended channel's window follows each packager's deletions, and its first Period can move |

## Limits

Each entry argues that it cannot be avoided, and says what that argument rests on. Some fixed entries make such an argument too, for where their fix ends.

| Entry | What is seen |
|---|---|
| [both-copies-lost-before-archiving](both-copies-lost-before-archiving.md) | A segment whose two copies are lost before it is archived stays listed, and answers 503 |
| [break-due-in-a-stall](break-due-in-a-stall.md) | A break that falls due while its feed stalls starts before its picture |
| [cue-after-its-slot-is-listed](cue-after-its-slot-is-listed.md) | A cue cannot change what a manifest has listed |
| [dashjs-sticks-in-a-gap](dashjs-sticks-in-a-gap.md) | dash.js may never start if it joins in a gap |
| [dead-pinned-input-stays](dead-pinned-input-stays.md) | A pinned input stays on air when it dies |
| [early-lone-sources-gaps-are-late](early-lone-sources-gaps-are-late.md) | If an early source is fed at one site and stops, its gaps are listed late by its lead |
| [first-cue-lost-in-a-drop-out](first-cue-lost-in-a-drop-out.md) | A cue that the active input loses at every site is lost, though the backup has it |
| [forgotten-change-leaves-no-trace](forgotten-change-leaves-no-trace.md) | A confirmed change is lost if every node and archive that can be heard has forgotten it |
| [guessed-hold-stalls-live](guessed-hold-stalls-live.md) | A recovery that does not know the source's time keeps live off for `max_source_skew` |
| [hold-keeps-live-off-a-window](hold-keeps-live-off-a-window.md) | After a `recover` that has not heard every node, live stays off for up to a window |
| [import-leaves-one-voter](import-leaves-one-voter.md) | An upgrade from `01d3ce3` with stores lost at two sites leaves a channel with one voter |
| [isolated-node-misses-withdrawals](isolated-node-misses-withdrawals.md) | A node that reaches no node which has heard of a takedown or a revocation does not obey it |
| [late-cue-races-a-vote](late-cue-races-a-vote.md) | A late cue that reaches the stores as they vote can mark its break in pieces |
| [left-over-folder-stops-starting-stores](left-over-folder-stops-starting-stores.md) | A packager's folder from an earlier cluster with the same credentials stops stores that are starting |
| [lone-jump-holds-live](lone-jump-holds-live.md) | With one fed site, a forward jump of the source holds live media for the length of the jump |
| [no-change-without-a-quorum](no-change-without-a-quorum.md) | Without a quorum of the control log, the plan cannot change and nothing is deleted |
| [no-first-key-no-channel](no-first-key-no-channel.md) | A protected channel publishes nothing without its first key, and a lost wrapping key ends its viewing |
| [occasional-hlg-flickers](occasional-hlg-flickers.md) | HLG that only some keyframes state flickers in a track that is not HLG |
| [older-cue-names-no-input](older-cue-names-no-input.md) | A cue that passed through a node of `1de96a6f` airs whichever input is on air |
| [opening-slot-lacks-sound](opening-slot-lacks-sound.md) | A slot has no sound if the feed's sound begins just as it does |
| [paced-old-segments-set-the-time-back](paced-old-segments-set-the-time-back.md) | Old segments that come at the pace of real time set a silent channel's time back |
| [shaka-skips-after-a-late-gap](shaka-skips-after-a-late-gap.md) | In HLS, Shaka sometimes skips one slot more than a gap that is listed at its deadline |
| [shaka-skips-past-a-gap](shaka-skips-past-a-gap.md) | With its default settings, Shaka sometimes skips more than a gap in HLS |
| [shaka-stays-further-behind](shaka-stays-further-behind.md) | With its defaults, Shaka never makes up a slow start in low-latency HLS |
| [shaka-waits-at-a-recordings-end](shaka-waits-at-a-recordings-end.md) | In HLS, Shaka often waits at a recording's end, and never ends |
| [short-window-agreed-slowly](short-window-agreed-slowly.md) | With parts, two sites that meet after a pause can take just over 5 s to publish |
| [start-over-waits-for-the-backlog](start-over-waits-for-the-backlog.md) | After two sites were down, `start=` playlists answer 503 until the whole backlog has crossed |
| [subtitles-of-a-site-that-left-unheard](subtitles-of-a-site-that-left-unheard.md) | Subtitles are not awaited from a site that went down before they came |
| [trailing-track-starts-with-gaps](trailing-track-starts-with-gaps.md) | By default, an outside encoder's track that trails from its start by over 2.5 segments begins with gaps |
| [two-keys-under-one-id](two-keys-under-one-id.md) | A key server that gives two sites one id with different keys can get both published |
| [two-lost-sites-need-recover](two-lost-sites-need-recover.md) | With one disk lost and another site away, publishing waits for `recover`, which may decide a slot again |
| [unnoticed-rollback-votes-twice](unnoticed-rollback-votes-twice.md) | A store whose disk is rolled back may vote twice, if no node in reach heard the lost writes |
| [what-sites-cannot-judge](what-sites-cannot-judge.md) | A worse copy can air if nothing shows which site is right |
| [whole-feeds-that-look-damaged](whole-feeds-that-look-damaged.md) | Some whole feeds are the same bytes as damaged ones |

## Fixed

| Entry | What was seen |
|---|---|
| [abandon-passes-the-stores](abandon-passes-the-stores.md) | `archive abandon` gave up slots that the stores still had, and reported success when it did nothing |
| [absent-site-holds-the-reserve](absent-site-holds-the-reserve.md) | A few old slots that waited for a dead site kept live off nearly full disks |
| [absent-store-drops-confirmed-copies](absent-store-drops-confirmed-copies.md) | A store that was away for longer than `retention` dropped the only copies of segments that it had confirmed |
| [absent-taken-for-a-second-outcome](absent-taken-for-a-second-outcome.md) | The simulator took an absent track for a second outcome |
| [adapter-disowns-a-backlog](adapter-disowns-a-backlog.md) | After a cut of over 30 segments, the link's return turned slots that the encoders kept into gaps |
| [added-cpix-periods-ignored](added-cpix-periods-ignored.md) | Periods that were added to a CPIX file were never followed |
| [added-group-with-a-channel-needs-recover](added-group-with-a-channel-needs-recover.md) | A group that had a channel before its stores first started needed `recover` |
| [added-region-keeps-a-hole-at-its-start](added-region-keeps-a-hole-at-its-start.md) | An added region that keeps longer can be left with a lasting hole at its start |
| [added-store-unhealthy](added-store-unhealthy.md) | A store that was added after a channel had ended failed `/healthz` for ever |
| [admitted-store-unlinked](admitted-store-unlinked.md) | A store that was admitted for no slot lost its links |
| [aired-booking-loses-its-picture](aired-booking-loses-its-picture.md) | A booking that aired as booked lost its slate picture |
| [ambiguous-request-body](ambiguous-request-body.md) | The viewers' port answered 200 to a request whose body had two lengths |
| [anchors-of-quick-jumps-overlap](anchors-of-quick-jumps-overlap.md) | After jumps that come quicker than their anchors, two sites can make one slot of different pictures |
| [another-encoding-alarms-for-ever](another-encoding-alarms-for-ever.md) | A site that was fed another encoding of the programme was reported as bad input for ever |
| [answer-confirms-dropped-slots](answer-confirms-dropped-slots.md) | An upload got 200 though some of its slots had been dropped |
| [answered-request-shows-degraded](answered-request-shows-degraded.md) | `status` called a store degraded for a minute because it had asked an encoder for its init segment |
| [api-drops-conditions](api-drops-conditions.md) | Some calls ignored `If-Match`, or a parameter that could not be read |
| [applied-export-undoes-changes](applied-export-undoes-changes.md) | Applying an export deleted archived matches, and undid a scheduler's changes |
| [apply-before-handover-gaps](apply-before-handover-gaps.md) | Any change to a channel just before a planned handover of its feed cost a slot at every site |
| [apply-passes-over-edits](apply-passes-over-edits.md) | `apply` passed over some edits once an export had been applied |
| [apply-says-taken-back](apply-says-taken-back.md) | `apply` said "it was taken back" of a file that was in force |
| [apply-through-a-link-ignores-edits](apply-through-a-link-ignores-edits.md) | `apply` ignored an edit if the file's path was spelt differently from `--config` |
| [apply-undoes-anothers-change](apply-undoes-anothers-change.md) | `apply` from a stale copy silently undid another operator's change |
| [archive-known-only-by-name](archive-known-only-by-name.md) | One archive under two names counted twice, and two clusters could share one |
| [archive-rolled-back-under-packager](archive-rolled-back-under-packager.md) | An archive that was rolled back under a running packager kept taken-down bytes, and counted for what it had lost |
| [archive-test-outrun-by-archiving](archive-test-outrun-by-archiving.md) | On slow cores, the archive's system test waits for stores to free a channel that they have dropped |
| [archived-before-it-is-recorded](archived-before-it-is-recorded.md) | A match was called archived, and stores dropped it, while no lasting archive had it |
| [archived-before-its-late-copies](archived-before-its-late-copies.md) | A channel was archived while its late copies were still in the stores |
| [archived-late-copies-crowd-out-others](archived-late-copies-crowd-out-others.md) | Late copies that were archived already kept a store from taking more |
| [archived-playlist-goes-back](archived-playlist-goes-back.md) | A match that ended just after a long pause got a longer last playlist once archived |
| [archived-segment-called-lost](archived-segment-called-lost.md) | A packager called a segment lost that two regions held |
| [archived-takedown-stays-in-an-open-file](archived-takedown-stays-in-an-open-file.md) | The takedown of an archived match left its bytes in the stores' open media files |
| [archiving-merges-periods](archiving-merges-periods.md) | Archiving changes the Periods of a match's last MPD, if publishing paused near its end |
| [authority-ends-with-no-warning](authority-ends-with-no-warning.md) | The cluster stopped on the day that its authority ended, with no warning or after a renewal |
| [away-site-books-its-dead-store](away-site-books-its-dead-store.md) | A channel that was booked while a site was away was given a store that had died before |
| [backlog-goes-only-to-the-dead-store](backlog-goes-only-to-the-dead-store.md) | After a store's mend, Lockstep's encoder sent its backlog only to the dead store |
| [backlog-goes-to-a-store-that-never-voted](backlog-goes-to-a-store-that-never-voted.md) | A store died just before a move to it, and a channel with one fed site stayed off air after the mend |
| [backlog-held-to-a-later-format](backlog-held-to-a-later-format.md) | A backlog from before a declared change of format got 412 for ever |
| [backlog-is-reviewed-whole](backlog-is-reviewed-whole.md) | An encoder's work grew with its backlog |
| [backlog-sets-time-back-past-a-mend](backlog-sets-time-back-past-a-mend.md) | After a mend, the only fed site's backlog stalled live for as long as the backlog was |
| [backlogs-cue-ends-a-break-twice](backlogs-cue-ends-a-break-twice.md) | A cue that first came with a backlog ended a break twice, or left it without a tag |
| [backup-beats-a-blank-primary](backup-beats-a-blank-primary.md) | After a move, a slot can air from the backup though one site has a blank primary |
| [backups-own-break-airs](backups-own-break-airs.md) | A backup's own break could air over the primary, if it was announced during a drop-out |
| [backups-race](backups-race.md) | A change of plan races with the sweep of held requests |
| [bad-index-stops-a-channel](bad-index-stops-a-channel.md) | One bad byte in a channel's newest index stopped its recording, and filled the stores |
| [bad-only-copy-never-decided](bad-only-copy-never-decided.md) | With a site down, a bad block in an undecided only copy held its slot open, and stopped the archives |
| [ballot-left-to-each-other](ballot-left-to-each-other.md) | With parts, two sites that met after a pause lost a second or two in agreeing on a short window |
| [bare-mount-point-counts](bare-mount-point-counts.md) | A packager without its mount recorded into the bare folder, and stores freed media on its word |
| [better-copy-awaited-too-briefly](better-copy-awaited-too-briefly.md) | A black copy aired though a good one came by the slot's deadline |
| [bitrate-change-rewrites-period](bitrate-change-rewrites-period.md) | A change of bitrate rewrote a published Period, and filters ignored it |
| [blackout-changed-and-changed-back](blackout-changed-and-changed-back.md) | The programme could air in a blackout that was changed and changed back |
| [blackout-changes-subtitle-map](blackout-changes-subtitle-map.md) | A blackout changed the init segment of listed IMSC segments |
| [blackout-not-found-by-its-times](blackout-not-found-by-its-times.md) | A blackout could not be ended by the times that had made it |
| [blackout-splits-other-outputs](blackout-splits-other-outputs.md) | One output's blackout starts DASH Periods on the others |
| [blackout-stays-pending](blackout-stays-pending.md) | Blackouts stayed pending, and a late one raised no alarm |
| [blip-of-the-other-input-makes-gaps](blip-of-the-other-input-makes-gaps.md) | A brief return of the other input made gaps in the one on air |
| [booked-match-keeps-dead-stores](booked-match-keeps-dead-stores.md) | Booked matches kept dead or drained stores, and never went on air |
| [booking-keeps-a-planned-track](booking-keeps-a-planned-track.md) | A booking could not drop a change that adds a track |
| [bookings-hide-a-dead-owner](bookings-hide-a-dead-owner.md) | While the plan kept changing, no packager took a dead one's channels over |
| [bookings-past-the-promises](bookings-past-the-promises.md) | Stores were booked far past the load at which they keep the promises |
| [boot-with-wrong-clocks-deletes-recordings](boot-with-wrong-clocks-deletes-recordings.md) | Members that all booted with clocks ahead deleted recordings early |
| [both-peers-fetch-in-one-order](both-peers-fetch-in-one-order.md) | After a pause, both peers fetched the same slots from the one site that had them |
| [break-just-after-a-stall-is-early](break-just-after-a-stall-is-early.md) | A break that fell due just after a stall was listed ahead of its picture |
| [break-keeps-its-first-key](break-keeps-its-first-key.md) | In DASH, a whole break stays under its first key |
| [breaks-period-moves-at-retention](breaks-period-moves-at-retention.md) | A break's Period changes at every update once retention has passed its start |
| [broken-restore-counts-as-archived](broken-restore-counts-as-archived.md) | What an interrupted restore left behind counted as archived, and the stores freed it |
| [browser-tests-fail-after-a-slow-start](browser-tests-fail-after-a-slow-start.md) | Four browser tests failed whenever their cluster was slow to start |
| [bucket-answers-taken-on-trust](bucket-answers-taken-on-trust.md) | An object that a bucket could not give back counted as archived |
| [bucket-settings-not-honoured](bucket-settings-not-honoured.md) | Buckets in other regions or with Object Lock were refused, and retention freed nothing in one with versions |
| [busy-packager-refuses-every-rewind](busy-packager-refuses-every-rewind.md) | A packager that was short of processors refused even a few rewinds |
| [busy-store-starves-new-packagers](busy-store-starves-new-packagers.md) | After a restart, overloaded stores let the regions back in one at a time |
| [busy-stores-late-after-site-loss](busy-stores-late-after-site-loss.md) | With encoders that differ, stores that have little to spare pass three segments when a site is lost |
| [cached-reload-of-the-newest-part](cached-reload-of-the-newest-part.md) | A cache could answer a reload of a part with a playlist that was a second old |
| [caches-keep-stale-manifests](caches-keep-stale-manifests.md) | CDNs could keep a stale manifest, and the shipped nginx file lost to Debian's default site |
| [called-off-break-airs-at-kick-off](called-off-break-airs-at-kick-off.md) | With a late source, a break that was called off around kick-off aired |
| [called-off-stores-strand-a-booking](called-off-stores-strand-a-booking.md) | Calling off new stores at two sites stranded the matches that were booked on them |
| [can-stop-blames-the-source](can-stop-blames-the-source.md) | In an upgrade, `--can-stop` refused the last old site because of the source's own drop-outs |
| [can-stop-ignores-a-dead-heir](can-stop-ignores-a-dead-heir.md) | `--can-stop` allows a second site to stop if an ended match is only at the stores that took it over |
| [can-stop-ignores-a-narrow-link](can-stop-ignores-a-narrow-link.md) | `--can-stop` approved a stop after which one link could not carry the media |
| [can-stop-ignores-ended-channels](can-stop-ignores-ended-channels.md) | `status --can-stop` let a second site stop while it had an ended channel's only copies |
| [can-stop-misses-an-encoders-restart](can-stop-misses-an-encoders-restart.md) | `status --can-stop` passed just after another site's encoder had restarted |
| [can-stop-misses-an-outside-encoder](can-stop-misses-an-outside-encoder.md) | `status --can-stop` did not see that an outside encoder had just stopped |
| [can-stop-passes-during-a-hold](can-stop-passes-during-a-hold.md) | `--can-stop` allowed a stop while a recovered store still abstained, and every channel went off air |
| [can-stop-trusts-a-lossy-input](can-stop-trusts-a-lossy-input.md) | Beside a tiebreaker, `--can-stop` approved a stop that made gaps or aired black |
| [can-stop-waits-on-an-old-plan](can-stop-waits-on-an-old-plan.md) | `status --can-stop --wait` went by the plan that it had started with |
| [cancel-forgotten](cancel-forgotten.md) | A long ad break was listed after its cancel, by stores that had forgotten or missed that |
| [cancel-in-trailing-pictures](cancel-in-trailing-pictures.md) | An ad break was listed if its cancel came only with pictures that trailed the sound |
| [cancelled-break-listed-late](cancelled-break-listed-late.md) | A cancelled ad break was listed after its end |
| [cancelled-holds-refuse-streams](cancelled-holds-refuse-streams.md) | Cancelled blocking reloads took the places of new HTTP/2 requests |
| [cancelled-match-cannot-be-rebooked](cancelled-match-cannot-be-rebooked.md) | A cancelled match could not be booked again if placement chose another group |
| [cancelled-track-change-stands](cancelled-track-change-stands.md) | With long segments, a change of tracks that was called off in time happened all the same |
| [catching-up-outruns-a-blackout](catching-up-outruns-a-blackout.md) | A feed that caught up just as a blackout ended could air its pictures |
| [change-within-a-long-gop](change-within-a-long-gop.md) | With a long GOP, an extension or a change of ladder put a gap in every track |
| [changed-booking-keeps-old-time](changed-booking-keeps-old-time.md) | A booking kept the source's time through a change of epoch or of encoder |
| [changed-file-deletes-recordings](changed-file-deletes-recordings.md) | A mistyped retention, a changed folder or a packager under another region deleted recordings at once |
| [changed-file-stays-pending](changed-file-stays-pending.md) | A change that two stores had accepted could stay pending for good |
| [changed-source-leaves-a-gap](changed-source-leaves-a-gap.md) | A new `pid` for the pictures, or a change of `input` that was taken back, cost a segment |
| [changes-dated-by-the-clock](changes-dated-by-the-clock.md) | With a late or early source, blackouts, ends, moves and delays went by the wrong time |
| [channel-confirmation-ends-other-notices](channel-confirmation-ends-other-notices.md) | Confirming one channel of a restored archive ended another channel's notice |
| [channel-founded-twice](channel-founded-twice.md) | A channel that was removed before its start and added again could get two sets of voters |
| [check-blames-an-archived-match](check-blames-an-archived-match.md) | `check` failed a match that was ended and archived while it watched |
| [check-misleads-operator](check-misleads-operator.md) | `lockstep check` failed sound clusters, and passed one whose packagers had all died |
| [check-rereads-from-the-dead](check-rereads-from-the-dead.md) | `check --reread` blamed a packager that was still dead at the end |
| [check-takes-an-old-slot-for-new](check-takes-an-old-slot-for-new.md) | Just after `recover`, `check` called a slot unsaved that had been at three sites when it was listed |
| [chunks-of-either-encoder](chunks-of-either-encoder.md) | A chunk that may be a dead encoder's or its replacement's can cost the slot, or be joined to the wrong copy |
| [clear-key-names-a-packager](clear-key-names-a-packager.md) | With no region `url`, a Clear Key MPD named a packager's own address |
| [clip-across-codec-change](clip-across-codec-change.md) | A clip across a change of codec reported no gaps, and had no pictures after the change |
| [clip-across-layout-change](clip-across-layout-change.md) | Chromium stopped in a clip where AAC changed from stereo to 5.1 |
| [clip-across-sample-codes](clip-across-sample-codes.md) | A clip across a change from `avc1` to `avc3`, or `hvc1` to `hev1`, had no pictures after it |
| [clip-cuts-late-pictures](clip-cuts-late-pictures.md) | A clip lacked its last pictures if a later encoder showed pictures later than the first |
| [clip-gives-up-on-late-source](clip-gives-up-on-late-source.md) | A clip could not wait for a healthy channel whose source was over 30 s late |
| [clip-hides-a-lost-late-copy](clip-hides-a-lost-late-copy.md) | `clip` showed a late copy that every region had lost as a plain gap |
| [clip-keeps-two-layouts](clip-keeps-two-layouts.md) | A clip across some changes of audio layout has two descriptions |
| [clip-misses-a-late-start](clip-misses-a-late-start.md) | A clip of a match's opening gave up if the source was over 30 s late |
| [clip-omits-added-sound](clip-omits-added-sound.md) | A clip left out an audio track of another coding that started or ended in its range |
| [clip-reads-only-what-viewers-get](clip-reads-only-what-viewers-get.md) | `clip` could not export a channel that was protected, closed by secrets or blacked out |
| [clip-replaces-a-new-file](clip-replaces-a-new-file.md) | A waiting clip replaced a file that had appeared meanwhile, with no `--force` |
| [clip-sound-runs-early](clip-sound-runs-early.md) | A clip's sound ran early after a gap, and `clip` failed on slot numbers over 31 bits |
| [clip-takes-the-shorter-video](clip-takes-the-shorter-video.md) | A clip across a replaced ladder lost most of its pictures |
| [closed-cut-taken-for-death](closed-cut-taken-for-death.md) | Encoders that were cut off by closing their connections lost the outage, though they still had it |
| [closed-output-shuts-out-the-console](closed-output-shuts-out-the-console.md) | With secrets on `live`, the console could not play |
| [commands-exit-otherwise-than-documented](commands-exit-otherwise-than-documented.md) | Commands gave wrong exit codes and causes, and some ignored `LOCKSTEP_CONFIG` |
| [commands-keep-stale-copy](commands-keep-stale-copy.md) | Commands kept a stale cluster file if only packagers or archives' places had changed |
| [commands-miss-replaced-members](commands-miss-replaced-members.md) | Once every control member had been replaced, commands lost sight of archived matches |
| [confirm-deletes-a-lost-hold](confirm-deletes-a-lost-hold.md) | After a recovery to an older plan, `control confirm` deleted what the operator's own file held |
| [confirm-ignores-channel](confirm-ignores-channel.md) | `archive confirm --retention --channel X` ended every channel's notice, and held recordings were deleted |
| [confirm-misses-a-regions-retention](confirm-misses-a-regions-retention.md) | `control confirm` missed a region's lost retention if the cluster file had no channels |
| [confirmed-start-of-slot-lost](confirmed-start-of-slot-lost.md) | Frames that had been confirmed were lost in a restart if their request ended within a slot |
| [confirmed-subtitles-and-passed-slots-lost](confirmed-subtitles-and-passed-slots-lost.md) | Confirmed subtitles, and frames of a slot that was being passed on, were lost in a restart |
| [confirmed-upload-goes-with-one-disk](confirmed-upload-goes-with-one-disk.md) | A segment that was called saved went with one disk |
| [congested-primary-holds-live](congested-primary-holds-live.md) | A primary that came slower than real time held live back beside a healthy backup |
| [console-ends-two-blackouts](console-ends-two-blackouts.md) | Ending one blackout in the console also lifted another on the same outputs |
| [console-overwrites-a-colleague](console-overwrites-a-colleague.md) | The console's actions overwrote a colleague's change |
| [console-reports-what-was-asked](console-reports-what-was-asked.md) | The console reported what was asked for, and not what happened |
| [console-thumbnails-and-silence](console-thumbnails-and-silence.md) | The console showed no thumbnails once signed in, and its form left out a push's rules |
| [console-waits-for-a-hung-node](console-waits-for-a-hung-node.md) | The console's actions waited for nodes that it already showed as down |
| [control-commands-mislead](control-commands-mislead.md) | A new channel made a store degraded, and some commands misled or stalled on the control log |
| [copied-archive-skips-old-place](copied-archive-skips-old-place.md) | An archive that was copied before its move never got what was recorded in between |
| [copied-track-loses-its-last-segment](copied-track-loses-its-last-segment.md) | A copied track lost the segment in which its sender left |
| [copies-below-two-floors-unread](copies-below-two-floors-unread.md) | Copies below two sites' low watermarks were not read, and could be freed unarchived |
| [copies-wait-for-a-distant-mark](copies-wait-for-a-distant-mark.md) | After a long backlog, a store kept expired copies until a much later slot had expired too |
| [corrected-time-leaves-expiry-ahead](corrected-time-leaves-expiry-ahead.md) | After a time that was ahead had been corrected, every new recording was deleted at once |
| [counters-that-restart-make-gaps](counters-that-restart-make-gaps.md) | Continuity counters that restarted from other than 0 made gaps |
| [cpix-rules-and-times-misread](cpix-rules-and-times-misread.md) | A CPIX file's rules and times were misread |
| [cpix-signatures-unchecked](cpix-signatures-unchecked.md) | A CPIX file's signatures were not checked |
| [crashed-encoders-backlog-is-given-up](crashed-encoders-backlog-is-given-up.md) | An encoder that crashed while it sent its backlog lost the rest of it |
| [cue-acknowledged-before-the-sync](cue-acknowledged-before-the-sync.md) | An upload to an event track got 200 before its cue was on disk |
| [cue-across-offset-step](cue-across-offset-step.md) | A cue that came before a new offset, and was due after it, missed its picture by the size of the step |
| [cue-before-the-first-picture](cue-before-the-first-picture.md) | A restarted head end's first cue was placed by its old timestamps |
| [cue-for-a-skipped-picture](cue-for-a-skipped-picture.md) | A cue for a picture that a new offset skips started its break early |
| [cue-in-a-drop-out-is-lost](cue-in-a-drop-out-is-lost.md) | A cue that was sent during a short drop-out of the primary was lost, though the backup aired then |
| [cue-in-a-filled-segment](cue-in-a-filled-segment.md) | At a failover, the backup's cues were ignored in the segment that it filled |
| [cue-in-later-chunk-misplaced](cue-in-later-chunk-misplaced.md) | An ad break was listed late if its `emsg` of version 0 came in a later chunk's own request |
| [cue-in-trailing-pictures](cue-in-trailing-pictures.md) | A short ad break was not listed if its cue came only with pictures that trailed the sound |
| [cue-keeps-its-old-anchor](cue-keeps-its-old-anchor.md) | After a stall of 3 s, a break started 3 s before its picture |
| [cue-lapses-with-keep](cue-lapses-with-keep.md) | A cue that no store took within the encoders' `keep` was lost |
| [cue-of-a-replaced-input](cue-of-a-replaced-input.md) | After an input was changed, the old programme's break aired over the new one |
| [cue-out-of-the-inner-break](cue-out-of-the-inner-break.md) | `CUE-OUT` could state the length of a break's first advertisement |
| [cues-in-subtitles-ignored](cues-in-subtitles-ignored.md) | An `emsg` box in a text track's upload brought no ad break |
| [cues-lost-while-stores-are-down](cues-lost-while-stores-are-down.md) | Cues that fell in an outage of all stores were lost, though every picture was filled in |
| [cues-wrong-at-a-switch](cues-wrong-at-a-switch.md) | At a switch of input, cancelled breaks aired and announced ones were lost |
| [cut-as-a-booking-changes-stores](cut-as-a-booking-changes-stores.md) | Two stores that were cut off just as their booking went to others could air it beside them |
| [cut-leaves-other-parameter-sets](cut-leaves-other-parameter-sets.md) | Split HLS stops decoding after a cut segment that ends with another site's copy |
| [cut-link-stalls-through-far-site](cut-link-stalls-through-far-site.md) | With one link cut and the third site far away, channels stood still for seconds |
| [cut-off-encoders-given-up](cut-off-encoders-given-up.md) | Encoders that were all cut off from their stores for over a minute lost the whole outage, though they still had it |
| [cut-off-old-stores-copy-is-a-gap](cut-off-old-stores-copy-is-a-gap.md) | A slot behind live is a gap if its only copy is at a cut-off store that missed its move |
| [cut-off-packager-hides-archive](cut-off-packager-hides-archive.md) | A packager that lost the stores refused old recordings that its own archive had |
| [cut-off-region-falls-behind](cut-off-region-falls-behind.md) | A region that was cut off from the stores recorded at half of real time |
| [cut-off-store-grows](cut-off-store-grows.md) | A store that was cut off took memory without bound |
| [cuts-bloat-a-packager](cuts-bloat-a-packager.md) | A few hundred requests for cut segments take a packager to twice its allowance |
| [damage-airs-from-a-site-ahead](damage-airs-from-a-site-ahead.md) | Damage that a site could not see aired if no second good site spoke within `repair_after` |
| [damage-of-the-same-size-airs](damage-of-the-same-size-airs.md) | Damage that kept a payload's size aired if the third site's encoder was starved, or the stores were overloaded |
| [damaged-images-keep-the-log-down](damaged-images-keep-the-log-down.md) | Damaged copies of the plan in every archive kept the control log down |
| [dash-viewers-never-end](dash-viewers-never-end.md) | Live DASH viewers never saw a match end |
| [dashjs-misses-some-ends](dashjs-misses-some-ends.md) | dash.js missed a match's end if the last window had two Periods |
| [dead-encoders-chunk-joined](dead-encoders-chunk-joined.md) | A dead encoder's late chunk could end its replacement's copy of a slot |
| [dead-former-encoder-holds-outputs](dead-former-encoder-holds-outputs.md) | After an outage, DVR and delayed outputs wait five minutes for a dead encoder that once had the channel |
| [dead-stores-keep-a-match-unarchived](dead-stores-keep-a-match-unarchived.md) | A recorded match whose stores had all died was never archived |
| [decoders-find-is-not-filled](decoders-find-is-not-filled.md) | The backup filled nothing if only the decoder found the primary's damage |
| [defaults-were-open](defaults-were-open.md) | `/live/`, removed secrets and departed nodes got round the guards |
| [delay-lost-without-a-quorum](delay-lost-without-a-quorum.md) | With a late source and no control quorum, a delayed output lost part of its delay at the end |
| [delay-makes-gaps](delay-makes-gaps.md) | Slow syncs, or outside encoders that stalled, made gaps of segments that every site sent whole |
| [deleted-channel-never-expires](deleted-channel-never-expires.md) | A deleted channel's recording never expired |
| [deleting-a-missing-object-fails](deleting-a-missing-object-fails.md) | Deleting a missing object failed on an S3 server that answers 404 |
| [deleting-outlasts-longer-retention](deleting-outlasts-longer-retention.md) | A packager deleted by the old retention for 5 s after a longer one was in force |
| [deletion-cancels-erasure](deletion-cancels-erasure.md) | Deleting a channel cancelled its takedown's erasure, or its hold's notice |
| [distrusted-pictures-published](distrusted-pictures-published.md) | A distrusted site's pictures were published if its own store missed the file, and a drained site's though another had them |
| [double-click-confirms](double-click-confirms.md) | A double click put a slate or a break on air unconfirmed |
| [doubt-hides-removed-channel](doubt-hides-removed-channel.md) | A removed channel could not be put back if the disks were replaced in turn while an archive was out of reach |
| [doubt-outlasts-silence](doubt-outlasts-silence.md) | After a short outage of the archives, an ended channel's playlists answered 503 for as long as they were slow |
| [drain-stops-a-recorded-match](drain-stops-a-recorded-match.md) | Draining a group's stores just after a match took its recording off every packager |
| [drain-strands-segments](drain-strands-segments.md) | Draining stores by the manual put listed segments out of reach |
| [drain-waits-in-silence](drain-waits-in-silence.md) | A drain that waited for another node did not say so |
| [drained-encoders-backlog-is-a-gap](drained-encoders-backlog-is-a-gap.md) | A drained encoder that starts over 10 s after the stores loses its backlog to gaps |
| [drained-site-beats-a-late-one](drained-site-beats-a-late-one.md) | A drained site's pictures aired if the others' uploads began over a segment late |
| [drained-site-beats-a-slow-one](drained-site-beats-a-slow-one.md) | A drained site's pictures aired if the only other fed site was slow |
| [drained-store-delays-archiving](drained-store-delays-archiving.md) | A match is archived a day late if its drained store has been stopped |
| [drills-begin-with-a-gap](drills-begin-with-a-gap.md) | On a busy machine, drills began with a gap, and their tests took it for a fault's |
| [drm-signalling-cannot-work](drm-signalling-cannot-work.md) | A made-up FairPlay IV, a nested element and a header for the wrong cipher were published |
| [drop-out-after-lost-sound-is-a-gap](drop-out-after-lost-sound-is-a-gap.md) | A drop-out that began with lost sound made a gap and lost its break, though the backup was whole |
| [drop-out-ends-the-wait-for-a-site](drop-out-ends-the-wait-for-a-site.md) | An old slot waited only 10 s for the only site that had it, if another site's input had dropped out |
| [dropped-channel-crashes-a-store](dropped-channel-crashes-a-store.md) | A store crashed as a link returned, if it had dropped a channel meanwhile |
| [dropped-track-keeps-its-place](dropped-track-keeps-its-place.md) | A booking could not add another track in place of one that `changes` added |
| [early-backup-excuses-loss](early-backup-excuses-loss.md) | After a restore from a backup that is older than a channel, what is lost passes for expired |
| [early-gap-after-a-move](early-gap-after-a-move.md) | A gap before a track's first media could change its format if a new store decided it |
| [early-gap-has-two-bodies](early-gap-has-two-bodies.md) | Slates and gaps from before a track's first media changed their bytes when it came |
| [early-lone-source-trails](early-lone-source-trails.md) | An early source that was fed at one site was published late by its lead, for ever |
| [early-return-under-one-id](early-return-under-one-id.md) | Under one event id, a return in a break's first second may be taken for the one before |
| [early-slate-ignores-other-sites](early-slate-ignores-other-sites.md) | A slate before the first media ignored the init segments of other sites' encoders |
| [early-subtitles-dropped](early-subtitles-dropped.md) | Subtitles that were sent 14 s early were dropped |
| [early-subtitles-held-twice](early-subtitles-held-twice.md) | Subtitles that were sent 40 s or more early through a moved channel's old store were lost |
| [early-subtitles-lost-at-a-move](early-subtitles-lost-at-a-move.md) | Subtitles that were sent early were lost at a move, with no fault |
| [early-subtitles-lost-at-a-rebooking](early-subtitles-lost-at-a-rebooking.md) | Early subtitles were lost at an extension, an earlier start or a reordered ladder |
| [early-subtitles-move-the-time](early-subtitles-move-the-time.md) | Early subtitles put a channel's time ahead, and a timely extension was refused |
| [edited-file-hides-an-unheard-extension](edited-file-hides-an-unheard-extension.md) | `apply` called an unconfirmed extension done if the file changed something else too |
| [empty-store-drops-hosts-own-file](empty-store-drops-hosts-own-file.md) | A store that started empty dropped its host's own folder and addresses |
| [emsg-cancel-in-the-same-segment](emsg-cancel-in-the-same-segment.md) | A cancel in the same segment as its cue was ignored |
| [encoder-knocks-at-a-former-store](encoder-knocks-at-a-former-store.md) | An encoder kept sending init segments to a former store that answered 404 |
| [encoder-restart-loses-its-backlog](encoder-restart-loses-its-backlog.md) | An encoder that restarted while its store was down lost the segments that it held |
| [encoder-starts-without-mended-channels](encoder-starts-without-mended-channels.md) | An encoder that started with no quorum could lack the channels that mending had given it |
| [end-note-not-verified](end-note-not-verified.md) | `archive verify` and `repair` pass a missing or damaged `end.txt` |
| [end-takes-back-slots](end-takes-back-slots.md) | With the source ahead, an `end` took back published slots, and a later one revived the channel |
| [end-undoes-a-mend](end-undoes-a-mend.md) | With a late source, ending a match just after a mend gave it back to the dead store |
| [ended-channel-doubted-though-served](ended-channel-doubted-though-served.md) | An ended channel's playlists answered 503 though every segment was served |
| [ended-channel-never-mended](ended-channel-never-mended.md) | An ended channel's unarchived segments were not copied when its stores died |
| [ended-channel-outlives-its-stores](ended-channel-outlives-its-stores.md) | Once its stores were replaced, an ended channel answered 503, or was decided again as gaps |
| [ended-channel-takes-no-late-copy](ended-channel-takes-no-late-copy.md) | A late copy is dropped once its channel's end is past `retention`, or its gap is forgotten |
| [ended-channels-fill-disk](ended-channels-fill-disk.md) | Each channel that ended kept room on every store for ever, until live channels became gaps |
| [ended-playlist-lists-expired](ended-playlist-lists-expired.md) | An ended channel's live manifests listed expired segments for ever |
| [ended-track-answers-404](ended-track-answers-404.md) | An ended track's live playlist turned 404, and Shaka stalled |
| [event-loses-its-opening-burst](event-loses-its-opening-burst.md) | An event lost the first seconds of a push from a live source |
| [event-track-takes-anothers-init](event-track-takes-anothers-init.md) | SCTE-35 was still read with another event track's init segment |
| [events-wait-for-stores-that-never-ran](events-wait-for-stores-that-never-ran.md) | After `grow`, events did not start, and others lost their first seconds |
| [exhausted-disks-give-up-a-loan](exhausted-disks-give-up-a-loan.md) | When all three disks were wholly full, a slot that one store lent could become a gap |
| [expired-channel-fails-new-archive](expired-channel-fails-new-archive.md) | A new archive failed for ever on a channel that had expired everywhere |
| [expired-match-plays-again](expired-match-plays-again.md) | An expired match played again after another channel's rules changed |
| [expired-segment-served-from-memory](expired-segment-served-from-memory.md) | A segment past its retention answered 200 while a packager had it in memory |
| [expired-start-still-listed](expired-start-still-listed.md) | A region went on listing a `start=` whose segments were gone |
| [export-conflicts-with-archived-channel](export-conflicts-with-archived-channel.md) | Applying an export conflicted if an archived channel's ladder had changed or gone |
| [export-of-a-lost-revision-refused](export-of-a-lost-revision-refused.md) | An export from shortly before a recovery was refused |
| [export-refused-after-a-recovery](export-refused-after-a-recovery.md) | An export was refused after a recovery that had kept all of it |
| [export-unreadable-after-a-removal](export-unreadable-after-a-removal.md) | Exports and the archives' cluster file were refused once an output or a key server had been removed |
| [extension-airs-the-next-match](extension-airs-the-next-match.md) | A channel that was extended for its lead aired the next match |
| [external-dropped-changes-slate](external-dropped-changes-slate.md) | Changing `external` on a channel gave its listed slates other bytes |
| [failed-read-deletes-copy](failed-read-deletes-copy.md) | Six seconds of failing reads made the scrub delete intact copies |
| [failed-read-discards-votes](failed-read-discards-votes.md) | One failed read of the votes log discarded the file, and the media that it named |
| [failing-disk-floods-log](failing-disk-floods-log.md) | A media disk that refused writes logged the same error every second |
| [failover-splits-a-slot](failover-splits-a-slot.md) | A failover left a gap if sound and pictures stopped in different slots |
| [far-playlists-crowd-out-archive](far-playlists-crowd-out-archive.md) | While a region was paused, playlists that only it could serve made those of the own archive answer 503 |
| [far-rewinds-crowd-out-archive](far-rewinds-crowd-out-archive.md) | Rewinds that only another region could serve made those of the region's own archive answer 503 |
| [fault-splits-a-mixed-slot](fault-splits-a-mixed-slot.md) | A fault could cost a track of a slot that sites made from different inputs |
| [faulty-inputs-are-not-compared](faulty-inputs-are-not-compared.md) | If both inputs were faulty, the primary aired even when it lacked more tracks |
| [faulty-primary-never-returns](faulty-primary-never-returns.md) | A primary that lacked one track never returned, though the backup lacked more |
| [feed-burst-inside-a-picture](feed-burst-inside-a-picture.md) | In a feed of varying rate, a burst of loss inside one picture could go unseen, and the ruined pictures were published |
| [feed-captions-halved](feed-captions-halved.md) | A track at half a feed's rate lost half of its closed captions |
| [feed-change-of-look-costs-a-slot](feed-change-of-look-costs-a-slot.md) | A feed's change of aspect ratio, gamut or transfer function cost a slot of pictures |
| [feed-descriptor-makes-gaps](feed-descriptor-makes-gaps.md) | A new descriptor, or a signalled jump of the counters, made gaps in a whole feed |
| [feed-evenly-thinned](feed-evenly-thinned.md) | A fast feed that loses every second picture could pass for half the rate |
| [feed-false-hole-after-new-rate](feed-false-hole-after-new-rate.md) | A whole feed lost a slot just after its rate was first stated, or fell |
| [feed-false-hole-at-shorter-delay](feed-false-hole-at-shorter-delay.md) | A whole feed lost a slot where its reorder delay shrank |
| [feed-fields-counted-as-frames](feed-fields-counted-as-frames.md) | Field pictures made false holes, and hid real ones |
| [feed-hevc-fields-squashed](feed-hevc-fields-squashed.md) | Interlaced HEVC was published at half its height |
| [feed-hlg-in-sei-not-followed](feed-hlg-in-sei-not-followed.md) | A feed's change to or from HLG was ignored if only an SEI message stated it |
| [feed-is-dropped-while-its-store-is-away](feed-is-dropped-while-its-store-is-away.md) | A feed that waited for an anchor was lost if its own store was away too, or if it stopped |
| [feed-new-sampling-ruined](feed-new-sampling-ruined.md) | A feed that changed its bit depth or chroma format was published as noise |
| [feed-packed-pictures-all-gaps](feed-packed-pictures-all-gaps.md) | A whole feed with several pictures in each PES packet was all gaps |
| [feed-repeated-loss-published](feed-repeated-loss-published.md) | A site that kept losing pictures published repeated frames |
| [feed-resized-fields-cropped](feed-resized-fields-cropped.md) | Interlaced pictures that changed their size were cropped or padded |
| [feed-shape-and-colour-frozen](feed-shape-and-colour-frozen.md) | A feed's new aspect ratio or colour was ignored until ffmpeg restarted |
| [feed-sound-hole-published-as-silence](feed-sound-hole-published-as-silence.md) | A hole in one site's sound was filled with silence, and published in place of two good copies |
| [feed-sound-jitter-chopped](feed-sound-jitter-chopped.md) | A feed whose sound had timestamps that jitter by over 10 ms was published with short drop-outs |
| [feed-sound-short-at-keyframe](feed-sound-short-at-keyframe.md) | After a loss, a slot that started at the keyframe had no sound |
| [feed-sound-started-mid-frame](feed-sound-started-mid-frame.md) | With MPEG audio that is not aligned to its packets, a site's restart after a loss failed again and again |
| [feed-sound-that-starts-gaps-pictures](feed-sound-that-starts-gaps-pictures.md) | When one of a feed's sounds started, stopped or came back, the pictures and the other sounds had a gap |
| [feed-sparse-for-ever](feed-sparse-for-ever.md) | After a short spell with no stated colour, an HEVC feed lost a slot at every change of matrix |
| [feed-that-catches-up-loses-seconds](feed-that-catches-up-loses-seconds.md) | A feed that ran late and caught up lost as many seconds |
| [feed-unknown-language-taken-for-english](feed-unknown-language-taken-for-english.md) | A feed's sound of no stated language was published as the English track |
| [feed-unstated-keyframe-puts-sdr-on-air](feed-unstated-keyframe-puts-sdr-on-air.md) | An HLG feed's unstated keyframe put a slot of SDR on air |
| [feed-unstated-look-costs-slots](feed-unstated-look-costs-slots.md) | A keyframe that stated no colour or shape cost a slot of pictures |
| [feed-unstated-look-followed-late](feed-unstated-look-followed-late.md) | A feed that started or stopped stating its look had a slot or two in the old one |
| [feed-unstated-look-kept-for-hours](feed-unstated-look-kept-for-hours.md) | After a feed went from HLG to no stated colour, its SDR pictures were published as HLG |
| [feed-unstated-look-makes-gaps](feed-unstated-look-makes-gaps.md) | A feed that stated its shape or colour in only some keyframes was all gaps |
| [feed-with-open-groups-never-joined](feed-with-open-groups-never-joined.md) | A site could never join an H.264 feed with open groups of pictures, so one loss at each site took the channel off air |
| [file-drops-unarchived-slots](file-drops-unarchived-slots.md) | A channel, store or move could be removed while no archive had its slots |
| [files-and-stream-keys](files-and-stream-keys.md) | A file with pushes could not be edited, and `--force` brought back a rotated stream key |
| [fill-lets-another-programme-air](fill-lets-another-programme-air.md) | Another programme aired while the right one lagged, if a third site had filled the slot from the backup |
| [filled-slot-beats-the-active-input](filled-slot-beats-the-active-input.md) | In the slot in which two sites lost the primary, the backup could air though the third had the primary |
| [filled-slot-mixes-inputs](filled-slot-mixes-inputs.md) | The inactive input could fill one track of a slot while the active input's other track was published |
| [filled-slot-starts-the-backups-break](filled-slot-starts-the-backups-break.md) | After a loss of packets, a break of the backup's own can run over the primary's programme |
| [filler-forgotten-in-a-restart](filler-forgotten-in-a-restart.md) | Filler was published as programme after a restart of its store, or if a chunk overtook its `styp` |
| [filler-in-several-requests](filler-in-several-requests.md) | Filler was published as programme if the chunks of its segment came in separate requests |
| [filler-outlives-its-encoder](filler-outlives-its-encoder.md) | After an encoder was replaced, one filler segment turned all later programme into gaps |
| [filler-published-in-parts](filler-published-in-parts.md) | Most of a filler segment was published as programme on a channel with parts |
| [filler-subtitles-published](filler-subtitles-published.md) | Blank filler subtitles were published in place of two sites' words |
| [filler-unknown-at-the-other-store](filler-unknown-at-the-other-store.md) | A run that turns to a store which only passes its slots on could have filler published, or programme dropped |
| [filler-without-its-styp](filler-without-its-styp.md) | Filler can be published if its `styp` is lost or very late |
| [filter-drops-captions](filter-drops-captions.md) | Captions vanished with the one track that declared them |
| [filter-leaves-empty-manifests](filter-leaves-empty-manifests.md) | An output whose filter left nothing for now served a master with no variants, and empty Periods |
| [filter-misses-encoders-language](filter-misses-encoders-language.md) | Language filters ignored the language of an init segment |
| [filtered-out-track-answers-404](filtered-out-track-answers-404.md) | A track whose new bitrate failed an output's filter turned 404 there |
| [filtered-track-starts-a-period](filtered-track-starts-a-period.md) | A change of a track that an output leaves out divided its recordings |
| [first-encoder-back-waits-longest](first-encoder-back-waits-longest.md) | After a restart of everything, an encoder that came back first got its plan last |
| [first-frame-of-a-still-airs](first-frame-of-a-still-airs.md) | If two sites cut to the same still picture at a slot's last frame, that frame aired |
| [first-loss-at-60-hz-seen-late](first-loss-at-60-hz-seen-late.md) | At 60 Hz, a slot could end on a picture that followed a loss |
| [first-plan-takes-an-oversized-channel](first-plan-takes-an-oversized-channel.md) | A new cluster took a channel whose segments no store would take |
| [first-scene-cut-costs-a-slot](first-scene-cut-costs-a-slot.md) | A scene cut on an encoder's first boundary could cost its first slot |
| [first-slot-airs-a-worse-copy](first-slot-airs-a-worse-copy.md) | A channel's first slot could air a worse copy than another site had |
| [first-slots-are-not-filled](first-slots-are-not-filled.md) | The backup filled nothing until the primary had made a whole slot |
| [first-subtitles-after-a-silence](first-subtitles-after-a-silence.md) | The first subtitles after an outage are lost unless they come early |
| [first-subtitles-after-restart-lost](first-subtitles-after-restart-lost.md) | The first subtitles after a slow site's restart were lost |
| [first-swing-of-jitter-airs](first-swing-of-jitter-airs.md) | The first swing of jitter in a sound's timestamps left a drop-out, unreported |
| [five-unheard-changes-halt-a-match](five-unheard-changes-halt-a-match.md) | Five changes to a booking that its stores did not hear of halted the match |
| [fold-changes-every-encoder](fold-changes-every-encoder.md) | Folding a move, or adding encoders, made gaps at all three sites at once |
| [folder-ownership-stops-recording](folder-ownership-stops-recording.md) | Recording stopped after `repair` as root, or under a folder that cannot be listed |
| [forgetful-stores-take-wrong-file](forgetful-stores-take-wrong-file.md) | After stores lost their disks, nodes could end up on an old cluster file |
| [fork-loses-a-recording](fork-loses-a-recording.md) | A channel that only a fork had was named nowhere, and its recording could never be served again |
| [format-changes-in-mid-segment](format-changes-in-mid-segment.md) | With parts, a rolling change of format listed a segment of which half decoded |
| [former-store-drops-late-copies](former-store-drops-late-copies.md) | A store that had lost a channel answered 200 to late copies, and dropped them |
| [freed-on-a-stale-report](freed-on-a-stale-report.md) | Stores freed media on the last report of a region that had fallen silent, or that refused its media |
| [full-archive-cannot-delete](full-archive-cannot-delete.md) | An archive that had run out of inodes could never delete again |
| [full-archive-deletes-by-stale-file](full-archive-deletes-by-stale-file.md) | On a full disk, `archive confirm --retention` deleted by a stale cluster file |
| [full-disk-drops-second-copy](full-disk-drops-second-copy.md) | After a full disk, segments from differing encoders stayed at one site |
| [full-disk-leaves-one-archive](full-disk-leaves-one-archive.md) | A full disk left a saved segment in one archive |
| [full-disk-trusts-short-archive](full-disk-trusts-short-archive.md) | Full stores left segments to archives that were about to delete them |
| [full-disks-never-decide-backlog](full-disks-never-decide-backlog.md) | Two stores that filled with differing copies during a partition never decided them, and stayed full |
| [full-disks-stay-paused](full-disks-stay-paused.md) | Stores that filled while a region was down stayed paused after its return |
| [full-stores-agree-on-gaps](full-stores-agree-on-gaps.md) | Stores on the last of their room could agree on a gap that the third site's encoder kept whole |
| [gap-after-a-skipped-slot-is-late](gap-after-a-skipped-slot-is-late.md) | Just after a store dies, a slot that both other sites' outside encoders skip is listed up to 4.6 s after its end |
| [gap-ballot-outbid-on-a-long-link](gap-ballot-outbid-on-a-long-link.md) | On a long link, a gap's ballot was outbid just before its vote came |
| [gap-ballot-outruns-a-loan](gap-ballot-outruns-a-loan.md) | A gap was decided while a lent copy was on its way |
| [gap-drops-its-confirmed-frames](gap-drops-its-confirmed-frames.md) | Frames that had got 200 were deleted when their slot became a gap, so no backlog could fill it |
| [gap-withdraws-a-coming-break](gap-withdraws-a-coming-break.md) | A gap withdraws a coming break |
| [gaps-cut-anew-from-their-end](gaps-cut-anew-from-their-end.md) | A refilling archive wrote indexes over a run of gaps that no other region had |
| [gaps-of-a-pause-not-counted](gaps-of-a-pause-not-counted.md) | Gaps that were decided behind the live window were not counted, so their alert never fired |
| [given-up-store-does-not-halt](given-up-store-does-not-halt.md) | A store that was given up, and returned with other outcomes, did not halt |
| [gone-while-kept-abroad](gone-while-kept-abroad.md) | A packager answered 410 for what another region kept under notice |
| [good-copy-loses-with-time-left](good-copy-loses-with-time-left.md) | A black copy aired though a good one came in time to be listed |
| [group-held-by-archived-channel](group-held-by-archived-channel.md) | A group could leave the file only with its archived channels' recordings |
| [half-a-cluster-file](half-a-cluster-file.md) | Nodes took half a cluster file, and then refused the whole |
| [held-back-uploads-given-up](held-back-uploads-given-up.md) | An encoder with the habit of not resending dropped segments that it held back for a busy store |
| [held-gaps-lack-init](held-gaps-lack-init.md) | A new archive did not copy the init segment that a hold of only gaps names |
| [held-input-is-erased](held-input-is-erased.md) | Input that came during a hold was erased, if its channel was ahead of the clock |
| [held-match-called-starting](held-match-called-starting.md) | `status` called a match "starting" while a recovery's hold kept it off air |
| [held-range-after-rebuild](held-range-after-rebuild.md) | After a rebuild, the held part of an ended channel whose last window had expired answered 503 |
| [held-slot-of-two-inputs-loses-a-track](held-slot-of-two-inputs-loses-a-track.md) | After `recover` with a site down, a slot that two sites made from different inputs can lose a track |
| [held-start-crashes-packager](held-start-crashes-packager.md) | A held `start=` request crashed the packager when its channel was given an end |
| [held-subtitles-lost-in-a-restart](held-subtitles-lost-in-a-restart.md) | Early subtitles that a store said it held were lost when it restarted |
| [hevc-parts-tagged-hev1](hevc-parts-tagged-hev1.md) | HEVC with parts was tagged `hev1`, which Apple's players are reported to refuse |
| [hidden-passphrase-becomes-real](hidden-passphrase-becomes-real.md) | A reader's export, once applied, set a feed's passphrase to `hidden-from-readers` |
| [highlight-waits-for-a-hung-packager](highlight-waits-for-a-hung-packager.md) | A highlight took 5 s if its packager had only just hung |
| [hlsjs-skips-an-interstitial](hlsjs-skips-an-interstitial.md) | hls.js could stall at an interstitial, and show no advertisement |
| [hold-misses-source-ahead](hold-misses-source-ahead.md) | A recovery held back too few slots if the source was ahead of the hosts |
| [hold-over-expired-channel](hold-over-expired-channel.md) | A hold over an ended channel that had expired raised an alarm that could not be repaired |
| [hold-over-half-deleted-span](hold-over-half-deleted-span.md) | A hold over a half-deleted span raised an alarm that no repair cleared |
| [hold-takes-backlog-for-now](hold-takes-backlog-for-now.md) | A recovery took a resent backlog for the source's time, and held back too few slots |
| [host-ended-by-hangup](host-ended-by-hangup.md) | SIGHUP ended `lockstep host` and all its nodes, and it found no node by its address |
| [hung-console-looks-well](hung-console-looks-well.md) | A page went on showing the last report for 20 s after the console hung |
| [hung-encoder-stalls-healthy-pair](hung-encoder-stalls-healthy-pair.md) | With a site down and one encoder hung, a drop-out of the source froze live for 20 s |
| [hung-media-disk](hung-media-disk.md) | A hung media disk held uploads, fetches and SIGTERM for ever |
| [hung-store-lends-nothing](hung-store-lends-nothing.md) | A slot that only one site had became a gap while that store's disk hung |
| [hung-store-passes-on-inits](hung-store-passes-on-inits.md) | A store with a hung disk made its peers wait for it whenever its encoder resent an init segment |
| [import-needs-a-dead-region](import-needs-a-dead-region.md) | An upgrade from `01d3ce3` could not finish once a region was gone for good |
| [import-without-a-node-misleads](import-without-a-node-misleads.md) | An upgrade that went on without a node reported a failure, and later an edit that nobody had made |
| [incoming-store-said-to-have-lost-its-disk](incoming-store-said-to-have-lost-its-disk.md) | `status` said that a healthy incoming store had lost its disk |
| [init-segment-before-start](init-segment-before-start.md) | The init segment of a track with no media answered 503, and so did its channel's recordings |
| [jittery-subtitles-hold-pictures](jittery-subtitles-hold-pictures.md) | Subtitles that trail unevenly keep the pictures off air for up to 5 s longer after a pause |
| [joined-gap-has-two-dates](joined-gap-has-two-dates.md) | A segment that lost a later part had one date live and another with `start=` |
| [joined-slot-has-the-next-ones-tag](joined-slot-has-the-next-ones-tag.md) | In HLS that splits, a slot that joined the next had that one's `CUE` tag |
| [joined-slot-is-not-made-from-disk](joined-slot-is-not-made-from-disk.md) | A slot in which two time bases met lacked pictures if it could not be made from memory |
| [joined-slots-tag-changes](joined-slots-tag-changes.md) | With parts, the `CUE` tag before a slot that joins the next can change |
| [judge-blames-a-restarted-store](judge-blames-a-restarted-store.md) | The judge could blame a store that was once full, and had restarted |
| [judge-blames-loss-behind-lost-receipts](judge-blames-loss-behind-lost-receipts.md) | The judge called gaps avoidable when receipts were lost along with frames |
| [judge-counts-no-archive](judge-counts-no-archive.md) | The drill `region-down-small-disks` failed, because its judge read no archive |
| [judge-excuses-too-much](judge-excuses-too-much.md) | The judge excused what the promises do not |
| [judge-keeps-a-sites-first-answer](judge-keeps-a-sites-first-answer.md) | Around a move, the judge called saved segments unsaved |
| [judge-wants-a-lost-stores-archived-copies](judge-wants-a-lost-stores-archived-copies.md) | After a store was lost, the judge called archived segments unsaved |
| [jump-back-within-a-slot](jump-back-within-a-slot.md) | Stores did not follow a source that jumped back to expired slots, and made gaps of slots to come |
| [jump-leaves-a-slot-open](jump-leaves-a-slot-open.md) | A jump of the timestamps could leave the slot before it open, and stop live for 20 s |
| [keeper-test-writes-after-stop](keeper-test-writes-after-stop.md) | A test of cluster files failed now and then as its folder was removed |
| [kept-filler-drops-programme](kept-filler-drops-programme.md) | Filler that was kept across a restart dropped the programme after it |
| [kept-frames-lose-their-sound](kept-frames-lose-their-sound.md) | After a head end's restart, the frames that waited for an anchor lost their sound |
| [kept-input-erased-past-its-limit](kept-input-erased-past-its-limit.md) | Kept input was erased far beyond its limit |
| [kept-input-outlasts-its-channel](kept-input-outlasts-its-channel.md) | Kept input outlasted retention and takedowns |
| [keyless-track-airs-during-an-upgrade](keyless-track-airs-during-an-upgrade.md) | Until an upgrade was complete, a track with no key of its class went out under another's |
| [keys-outlast-the-retention](keys-outlast-the-retention.md) | Archives kept a record for each key period for ever |
| [killed-script-leaves-a-child](killed-script-leaves-a-child.md) | The ingest script could leave a child behind, which kept the feed's port |
| [lacking-track-waits-for-the-switch](lacking-track-waits-for-the-switch.md) | A track that the active input had lost was a gap for five segments, though the other input had it |
| [lagging-encoders-pass-for-punctual](lagging-encoders-pass-for-punctual.md) | While every site's sound lagged, a slot that one site alone had became a gap |
| [large-store-is-overbooked](large-store-is-overbooked.md) | A store with 32 cores was booked for 32,000 segments a second |
| [last-block-of-votes-log](last-block-of-votes-log.md) | A bad last block of the votes log silently lost a vote, so a slot could get two outcomes |
| [last-filled-slot-lacks-sound](last-filled-slot-lacks-sound.md) | The last slot that the backup filled could have no sound |
| [last-period-moves-once-its-start-expired](last-period-moves-once-its-start-expired.md) | An archived channel's last MPD gets another first Period |
| [last-site-to-catch-up-given-up](last-site-to-catch-up-given-up.md) | When every encoder had lagged, the last to catch up lost the slots that it alone had |
| [late-backup-is-not-verified](late-backup-is-not-verified.md) | A backup that was copied in after the packager had started was served, but never verified or copied |
| [late-booking-archived-empty](late-booking-archived-empty.md) | A booking that is committed after its end is archived with no slots, and reported as lost |
| [late-cancel-is-no-incident](late-cancel-is-no-incident.md) | `status --incidents` does not list a cancel that came too late |
| [late-cancel-not-reported](late-cancel-not-reported.md) | Nothing said that a cancelled break had aired |
| [late-cancellation-drops-a-match](late-cancellation-drops-a-match.md) | A cancellation that stores heard of after a match's start dropped what had aired |
| [late-change-halts-a-match](late-change-halts-a-match.md) | A change to a booking that stores heard of after its start halted the match for good |
| [late-copies-expire-before-they-are-copied](late-copies-expire-before-they-are-copied.md) | A longer retention copied spans, and left their late copies to expire |
| [late-copy-comes-too-late](late-copy-comes-too-late.md) | An outside encoder's late copies were refused once `retention` had passed |
| [late-copy-confirmed-from-memory](late-copy-confirmed-from-memory.md) | An outside encoder got 200 for a late copy that was on no disk |
| [late-copy-drops-hosts-own-file](late-copy-drops-hosts-own-file.md) | A cluster file copied late to one store made another host drop its own version |
| [late-copy-is-not-repaired](late-copy-is-not-repaired.md) | A late copy was not copied again when one of its two was lost |
| [late-copy-uncovers-a-blackout](late-copy-uncovers-a-blackout.md) | Late copies uncovered a blackout in a clip of what viewers get |
| [late-copy-waits-for-stopped-voters](late-copy-waits-for-stopped-voters.md) | A late copy reaches clips slowly if its gap's stores have been drained and stopped |
| [late-end-leaves-a-gap](late-end-leaves-a-gap.md) | An end that was committed late made a low-latency match's last segment a gap |
| [late-extension-leaves-other-changes](late-extension-leaves-other-changes.md) | A call whose extension came too late got 409, though its other changes stood |
| [late-extension-makes-half-a-change](late-extension-makes-half-a-change.md) | A call whose extension came too late left its other changes in force |
| [late-feed-loses-pictures](late-feed-loses-pictures.md) | A feed that did not conceal lost pictures if it stalled and stayed late |
| [late-file-refused-for-good](late-file-refused-for-good.md) | Where hosts' files differ, a store that was down during a change refused it for good |
| [late-gap-casts-doubt-on-region](late-gap-casts-doubt-on-region.md) | While a gap was late, healthy regions answered live manifests with "cannot confirm" |
| [late-groups-backlog-given-up](late-groups-backlog-given-up.md) | When every site's new store came late, a slot was given up just as its encoders sent it |
| [late-hold-half-restores-span](late-hold-half-restores-span.md) | A late hold brought back only some tracks of an ended channel, and playlists listed the rest |
| [late-loan-lost-uncounted](late-loan-lost-uncounted.md) | A late copy that was only in memory was lost uncounted at a restart |
| [late-sender-loses-pictures](late-sender-loses-pictures.md) | A sender that stalled and stayed late lost its pictures up to a keyframe |
| [late-slots-routed-through-dead-site](late-slots-routed-through-dead-site.md) | Busy stores sent late slots through a site that had died, and so fell further behind |
| [late-source-at-one-site](late-source-at-one-site.md) | A late source was all gaps if one site had it, or if its stores were replaced before the start |
| [late-source-is-not-mended](late-source-is-not-mended.md) | With a late source, nothing was mended in a match's last seconds |
| [late-source-mpd-expired](late-source-mpd-expired.md) | With a source 30 s late, the live MPD listed only expired segments |
| [late-start-sent-to-next-store](late-start-sent-to-next-store.md) | A late source's first slots were gaps if its encoder posted to the store that the channel would move to |
| [late-subtitles-not-flagged](late-subtitles-not-flagged.md) | Subtitles that came late were served empty, and no manifest said so |
| [late-test-input-opens-with-gaps](late-test-input-opens-with-gaps.md) | A test channel whose input was late at every site opened with gaps |
| [late-write-taken-for-rollback](late-write-taken-for-rollback.md) | A slow PUT made the canary report a rollback that had not happened |
| [lease-outlives-suspend](lease-outlives-suspend.md) | A lease outlived its promise on a host that slewed its clock or was suspended |
| [likeness-goes-by-brightness](likeness-goes-by-brightness.md) | A site with other sound, or with other pictures that were as bright, aired while the programme was blank |
| [linked-folder-not-erased](linked-folder-not-erased.md) | A takedown did not erase a folder that had been moved and linked, and could say that it had |
| [list-calls-salvaged-recorded](list-calls-salvaged-recorded.md) | `archive list` called a salvaged segment recorded |
| [listed-cut-answers-404](listed-cut-answers-404.md) | A live MPD that splits listed segments which answered 404 |
| [live-mpd-waits-for-history](live-mpd-waits-for-history.md) | After a packager's restart, live DASH answered 503 for a time that grew with the history |
| [live-reads-crowd-out-archive](live-reads-crowd-out-archive.md) | In a region that was cut off or far away, live viewers made rewinds of its own archive answer 503 |
| [live-viewer-cut-off-for-rewinds](live-viewer-cut-off-for-rewinds.md) | A slow live viewer was cut off to make room for rewinds |
| [load-frees-a-late-copys-store](load-frees-a-late-copys-store.md) | `load` let a store be stopped that had a late copy which the archives lacked |
| [load-frees-a-voting-store](load-frees-a-voting-store.md) | With a late source, `load` showed no channels on a drained store that still voted |
| [load-frees-every-holder](load-frees-every-holder.md) | One reading of `load` cleared all three holders of an unarchived match |
| [load-shows-heirs-empty](load-shows-heirs-empty.md) | `load` showed no channels on the stores that had an ended match's only copies |
| [loans-dropped-in-a-pause](loans-dropped-in-a-pause.md) | While every disk was full, stores threw away an outside encoder's copies that they had in memory |
| [loans-take-the-room-for-moves](loans-take-the-room-for-moves.md) | A disk that loans had filled could stay full for good |
| [log-pipe-ends-or-stops-node](log-pipe-ends-or-stops-node.md) | A closed log pipe ended every node, and a full one took a packager off air |
| [log-test-starved-at-its-start](log-test-starved-at-its-start.md) | The test of quiet logs failed on a machine that was starved |
| [lone-give-up-outlives-live](lone-give-up-outlives-live.md) | One store's giving up on a live slot made it a gap once it was old, while the only site that had it was down |
| [lone-second-copy-stays-doubted](lone-second-copy-stays-doubted.md) | A late copy could stay doubted if its first store was lost before the verdict |
| [lone-stray-init-sets-slate](lone-stray-init-sets-slate.md) | A stray init segment sets the format of opening slates, unless two sites have sent another |
| [lone-subtitles-given-up](lone-subtitles-given-up.md) | A slot of subtitles that one site alone had was lost if that site was slow to offer it, or died first |
| [long-cut-loses-all](long-cut-loses-all.md) | Encoders that were cut off for over three minutes lost the whole outage, and not only what they had dropped |
| [long-filler-published](long-filler-published.md) | The second slot of a long filler segment was published in place of two good copies |
| [long-hole-passes-for-a-jump](long-hole-passes-for-a-jump.md) | A long hole in a push's pictures passed for a jump |
| [long-loop-unplaces-a-site](long-loop-unplaces-a-site.md) | A programme that loops could still cost the only good site its anchor |
| [long-starved-ffmpeg-loses-slots](long-starved-ffmpeg-loses-slots.md) | An ffmpeg that has not caught up in 90 s is ended, and the slots that it owed are lost |
| [long-subtitles-lose-their-start](long-subtitles-lose-their-start.md) | With parts, a fragment of subtitles kept only its last 32 parts |
| [long-wait-for-an-anchor-loses-input](long-wait-for-an-anchor-loses-input.md) | A feed that waits for an anchor loses all but its last 3 minutes or 120 MB |
| [longer-hold-taken-for-dropped](longer-hold-taken-for-dropped.md) | Making a hold longer raised the alarm for a dropped hold |
| [longer-keeper-misses-an-outage](longer-keeper-misses-an-outage.md) | Regions with a short retention deleted what one with a long retention had missed |
| [longer-retention-frees-expired-slots](longer-retention-frees-expired-slots.md) | After a longer retention, stores freed slots that the archives had already deleted |
| [longer-retention-lists-expired](longer-retention-lists-expired.md) | After a longer retention or a late hold, `start=` playlists listed segments that were gone |
| [longer-retention-revives-ended-channel](longer-retention-revives-ended-channel.md) | A longer retention turned an ended, expired channel into a hole that never mended |
| [longest-region-down-stops-live](longest-region-down-stops-live.md) | Losing the one region with the longest retention stopped live, though two others archived |
| [loss-at-return-not-filled](loss-at-return-not-filled.md) | A loss in the primary just after its return was a gap, though the backup was whole |
| [loss-before-a-keyframe-not-filled](loss-before-a-keyframe-not-filled.md) | The backup did not fill a loss that came just before a keyframe |
| [lossy-primary-shuts-out-the-backup](lossy-primary-shuts-out-the-backup.md) | A primary that kept losing packets made gaps beside a whole backup |
| [lost-archive-still-counted](lost-archive-still-counted.md) | Stores went on freeing on the word of an archive that was lost |
| [lost-channel-cannot-come-back](lost-channel-cannot-come-back.md) | A channel on air that a recovery of the log had lost could not be created again |
| [lost-end-stops-a-recording](lost-end-stops-a-recording.md) | An archived channel whose last window was in no archive played none of its recording |
| [lost-long-archive-passes-as-expired](lost-long-archive-passes-as-expired.md) | What only an unmounted or lost archive had kept answered 410, and nothing reported it |
| [lost-mount-under-a-bind](lost-mount-under-a-bind.md) | Under a bind mount, a lost archive disk passed as mounted |
| [lost-records-delete-media](lost-records-delete-media.md) | A store whose `state` folder was missing or old deleted its intact media within seconds |
| [lost-redundancy-unseen](lost-redundancy-unseen.md) | A dead backup, dead encoders before a start, and a feed that reached one site raised nothing |
| [lost-sound-airs-the-backups-break](lost-sound-airs-the-backups-break.md) | A short loss of sound started the backup's own break over the primary's pictures |
| [lost-store-leaves-a-backlog-doubted](lost-store-leaves-a-backlog-doubted.md) | A good backlog was doubted if its store was lost before judging it |
| [lowered-bitrate-taken-for-loss](lowered-bitrate-taken-for-loss.md) | Lowering a constant bitrate cost a slot at every site |
| [manifests-misdescribe-media](manifests-misdescribe-media.md) | Manifests misdescribed codecs, languages and bitrates, and an ended channel's MPD never ended |
| [many-slices-do-not-decrypt](many-slices-do-not-decrypt.md) | ffmpeg could not open encrypted pictures of over 42 slices |
| [many-unheard-changes-halt-a-match](many-unheard-changes-halt-a-match.md) | Over 32 changes to a booking that its stores did not hear of halted the match |
| [map-inserted-before-a-gap-part](map-inserted-before-a-gap-part.md) | A playlist of parts gained an `EXT-X-MAP` in front of a gap part that it had listed |
| [match-with-a-hole-is-archived](match-with-a-hole-is-archived.md) | A match with lost segments was archived by itself, and could then not be salvaged |
| [media-outlives-its-retention](media-outlives-its-retention.md) | Media outlived its retention, in three ways |
| [media-under-refused-init](media-under-refused-init.md) | Media that followed a refused init segment was published under the old one, and did not decode |
| [member-keeps-its-compressors](member-keeps-its-compressors.md) | A control member's memory did not return after 300 short matches |
| [member-never-catches-up](member-never-catches-up.md) | A member that was far behind never caught up over a slow link, and counted as a spare |
| [members-overbook-together](members-overbook-together.md) | Bookings that were sent to different members at once could overbook a node |
| [mend-at-kick-off-blocks-an-encoder](mend-at-kick-off-blocks-an-encoder.md) | A store that died just before kick-off locked its site's outside encoder out for two minutes |
| [mend-waits-for-another-sites-move](mend-waits-for-another-sites-move.md) | With a late source, a mend waited until the source reached another site's move |
| [mended-store-refuses-a-backlog](mended-store-refuses-a-backlog.md) | After a mend, the new store answered 503 for the segments of the outage |
| [mended-stores-not-asked](mended-stores-not-asked.md) | With a late source, packagers never asked a mended channel's new stores |
| [mending-overruns-the-reserve](mending-overruns-the-reserve.md) | Mending gave the same free disk out again and again |
| [mending-takes-another-regions-version](mending-takes-another-regions-version.md) | Where archives disagreed, mending overwrote one region's recording with another's |
| [missed-file-skips-notice](missed-file-skips-notice.md) | A store that had missed a cluster file did not wait for a region's notice |
| [missed-move-two-outcomes](missed-move-two-outcomes.md) | Two stores that missed a move before a channel started could give a slot two outcomes |
| [missing-class-stops-the-others](missing-class-stops-the-others.md) | A class that a CPIX file lacked stopped the others' rotation, or their start |
| [missing-picture-costs-a-copied-segment](missing-picture-costs-a-copied-segment.md) | One missing picture cost a copied track its segment, or all later ones |
| [missing-slot-answers-gone](missing-slot-answers-gone.md) | A slot that one region had expired and another only lacked answered 410 |
| [mixed-copy-airs-if-alone](mixed-copy-airs-if-alone.md) | A copy that might have two encoders' frames aired if no other site had one |
| [mixed-copy-with-far-counts](mixed-copy-with-far-counts.md) | A copy with two encoders' frames was published, though its sequence numbers showed it |
| [move-called-off-after-it-was-made](move-called-off-after-it-was-made.md) | Calling off a move took a channel from stores that were already voting on it |
| [move-onto-a-dead-store-is-not-mended](move-onto-a-dead-store-is-not-mended.md) | A planned move to a store that was known to be dead was not mended for two minutes |
| [moved-archive-leaves-recordings-behind](moved-archive-leaves-recordings-behind.md) | Moving an archive lost what no other region had |
| [moved-channel-loses-encoders](moved-channel-loses-encoders.md) | After a move by the manual, a channel with real encoders was all gaps |
| [moved-channel-loses-its-backlog](moved-channel-loses-its-backlog.md) | A channel that was given to another encoder lost what the first had not yet delivered |
| [moved-push-outlasts-a-blackout](moved-push-outlasts-a-blackout.md) | Pictures that were placed away from when they came could air outside their blackout |
| [moved-return-changes-nothing](moved-return-changes-nothing.md) | Moving a break's early end got 200 and changed nothing |
| [moved-start-forgets-init-segments](moved-start-forgets-init-segments.md) | Moving a start made every store forget the init segments that it had confirmed |
| [moved-track-marked-unfed](moved-track-marked-unfed.md) | After a move, gaps of a track that had had media were listed as H.264 and stereo |
| [mpd-without-a-place-to-play](mpd-without-a-place-to-play.md) | The MPDs of delayed outputs and of short windows did not list the place to play |
| [nearly-full-pair-stalls-at-a-gap](nearly-full-pair-stalls-at-a-gap.md) | Two sites that were publishing on time stalled at their first gap, if one disk was nearly full |
| [needless-copy-waits-for-a-verdict](needless-copy-waits-for-a-verdict.md) | A second copy of a published slot waited five minutes for a verdict that nobody had kept |
| [new-archive-lists-deleted](new-archive-lists-deleted.md) | A region with a new archive listed an ended channel's deleted recordings |
| [new-archive-misses-what-had-expired](new-archive-misses-what-had-expired.md) | After a longer retention, a new archive reported as missing what every region had expired |
| [new-archive-waits-for-a-down-store](new-archive-waits-for-a-down-store.md) | A new archive records the past slowly while a store with some of it is down |
| [new-channel-404-at-ingest](new-channel-404-at-ingest.md) | An upload to a channel whose file was still pending got 404, and the store showed as degraded |
| [new-channel-gets-a-dead-encoder](new-channel-gets-a-dead-encoder.md) | A channel that was created while a site was silent was given a dead encoder at another |
| [new-channel-skips-notice](new-channel-skips-notice.md) | A channel that started while a region was away did not get the region's notice |
| [new-claim-cuts-notice](new-claim-cuts-notice.md) | A restore into a place that had been claimed anew cut a notice short |
| [new-encoder-takes-pushed-feeds](new-encoder-takes-pushed-feeds.md) | Adding an encoder took pushed feeds off air |
| [new-format-hides-saved-parts](new-format-hides-saved-parts.md) | After a lost part, HLS hid the rest of a segment if its format had changed |
| [new-hold-lost](new-hold-lost.md) | Stores freed a newly held recording that no archive had |
| [new-pid-with-an-overlap](new-pid-with-an-overlap.md) | A stream that moved to a new PID with an overlap was never taken |
| [new-size-drops-leading-pictures](new-size-drops-leading-pictures.md) | A whole feed lost a slot if its size changed at a keyframe with leading pictures |
| [new-store-degraded-at-its-start](new-store-degraded-at-its-start.md) | A store that was started together with the file that adds it showed as degraded for a minute |
| [new-store-forgets-removed-channels](new-store-forgets-removed-channels.md) | A store that started empty on the newest file never learned which channels had been removed |
| [new-store-skips-notice](new-store-skips-notice.md) | A store that had not seen the earlier cluster files did not wait for a region's notice |
| [new-store-starts-a-period](new-store-starts-a-period.md) | A channel's change of store started a needless Period |
| [new-track-cannot-trail](new-track-cannot-trail.md) | A track that a change of ladder started lost its first slot if it trailed |
| [new-voter-hides-old-gaps](new-voter-hides-old-gaps.md) | A new voter's low watermark made a returning site drop its only copies |
| [next-break-lost](next-break-lost.md) | One frame of overlap between two breaks lost the second |
| [next-weeks-booking-blanks-a-copied-match](next-weeks-booking-blanks-a-copied-match.md) | Next week's booking with the same key made tonight's copied match all gaps |
| [nginx-delays-cut-parts](nginx-delays-cut-parts.md) | The shipped nginx file delays the parts after a splice |
| [nginx-queues-refusals](nginx-queues-refusals.md) | The nginx file queued viewers for a refusal, and turned 503 into 502 |
| [nginx-serves-a-removed-output](nginx-serves-a-removed-output.md) | nginx served the cached media of an output that was removed |
| [node-gives-way-too-readily](node-gives-way-too-readily.md) | A node gave way to a recovered cluster file too readily |
| [node-starts-on-stale-file](node-starts-on-stale-file.md) | Once every store had been replaced, a restarted encoder never found the cluster |
| [nothing-expires-off-air](nothing-expires-off-air.md) | Nothing expired while no channel was on air |
| [notice-hides-a-hole](notice-hides-a-hole.md) | While a shorter retention waited, `status` showed no hole or failure of the archive |
| [notice-lost-with-archive](notice-lost-with-archive.md) | A notice did not outlast a move of the archive, or the loss of a packager's data folder with it |
| [notice-lost-with-every-record](notice-lost-with-every-record.md) | A notice is lost with the last record of it, and a restored backup is then deleted early |
| [offset-before-its-jump](offset-before-its-jump.md) | A new offset that was entered before the jump it was meant for published earlier programme in later slots |
| [offset-step-drops-slots-before](offset-step-drops-slots-before.md) | A new offset that put a feed forward by over 2 s turned the slots before it into gaps |
| [old-anchor-fits-by-chance](old-anchor-fits-by-chance.md) | After jumps in quick succession, a site could place new timestamps by the anchor before |
| [old-backlog-refused-whole](old-backlog-refused-whole.md) | An old backlog that began with published media was refused whole |
| [old-data-folder-cuts-notice](old-data-folder-cuts-notice.md) | A packager that came back with an old data folder cut a notice short |
| [old-file-outranks-recovery](old-file-outranks-recovery.md) | An old file with a higher number outranked the one that stores were recovered on, and recordings were deleted |
| [old-init-outlasts-a-cut](old-init-outlasts-a-cut.md) | After a cut between a site's two stores, a run's old init segment passed for its latest |
| [old-packager-delays-archiving](old-packager-delays-archiving.md) | A match that gets another store after its end is not archived until its packagers are upgraded |
| [old-share-kept-without-a-quorum](old-share-kept-without-a-quorum.md) | With no member running, a node kept its old share though its peers had a later one |
| [old-sound-after-a-jump](old-sound-after-a-jump.md) | Sound from before a jump back aired under later pictures |
| [old-store-drops-confirmed-slot](old-store-drops-confirmed-slot.md) | An old store that missed its move confirms a slot and then drops it |
| [old-store-not-made-up-for](old-store-not-made-up-for.md) | A store that died just after handing on its seat was not made up for, and `status` called it retired |
| [old-stores-seem-empty](old-stores-seem-empty.md) | During an upgrade, stores of `1de96a6f` seemed to hold nothing, and their members refused `apply` |
| [older-member-reopens-live](older-member-reopens-live.md) | `/live/` can open again if it was closed during an upgrade |
| [older-packager-serves-other-bytes](older-packager-serves-other-bytes.md) | A packager of `1de96a6f` behind upgraded stores serves other bytes at some URLs |
| [one-apply-undoes-the-next](one-apply-undoes-the-next.md) | One `apply` undid the next, and a file that was "taken back" came into force |
| [one-byte-sei-is-stripped](one-byte-sei-is-stripped.md) | A copied HEVC track lost its recovery points and active parameter sets |
| [one-channel-holds-back-archiving](one-channel-holds-back-archiving.md) | A channel with no input, or one dead packager, kept every match from being archived |
| [one-hole-ends-a-repair](one-hole-ends-a-repair.md) | After one hole or read error, `repair` and the refill skipped what another region had whole |
| [one-init-segment-for-ever](one-init-segment-for-ever.md) | A track's first init segment was final, so a restarted encoder or a wrong first one made gaps for good |
| [one-refusal-moves-all-channels](one-refusal-moves-all-channels.md) | One channel's 503s made the shipped nginx leave a healthy packager for every channel |
| [one-site-keeps-another-time-base](one-site-keeps-another-time-base.md) | One site with another programme stayed on air against two that had their own encodings of the right one |
| [one-sites-black-airs](one-sites-black-airs.md) | One site's black, silent feed went on air beside two good ones |
| [one-sites-stall-ends-a-healthy-push](one-sites-stall-ends-a-healthy-push.md) | One site's stall could end a healthy push, or stop fetching it for good |
| [one-slow-write-bars-a-spare](one-slow-write-bars-a-spare.md) | One slow write kept an idle store from ever taking channels |
| [one-stores-floor-taken-for-all](one-stores-floor-taken-for-all.md) | Copies that two stores kept could not be read, and were freed unarchived |
| [only-copy-fetched-late](only-copy-fetched-late.md) | Live was late if a slot's only copy was at a slow site that was cut off from one other |
| [operator-removes-a-bookings-hold](operator-removes-a-bookings-hold.md) | An operator could remove an admin's hold from a booking |
| [ordinary-encoders-refused](ordinary-encoders-refused.md) | Ordinary encoders' output was refused or called short |
| [other-codecs-pass-for-aac](other-codecs-pass-for-aac.md) | MP2, MP3, Vorbis and DTS were taken for AAC |
| [other-programme-stalls-live](other-programme-stalls-live.md) | A stalled encoder held live up if another site had just had another programme |
| [outage-cuts-the-wait-short](outage-cuts-the-wait-short.md) | With `wait_for_encoder`, an outage still made gaps long before the wait was over |
| [outage-of-stores-becomes-gaps](outage-of-stores-becomes-gaps.md) | Slots that encoders still had became gaps while stores were down, starved or restarting |
| [output-comes-back-as-another](output-comes-back-as-another.md) | An output that was removed and added with a longer delay sent viewers back |
| [outside-channel-waits-for-own-encoder](outside-channel-waits-for-own-encoder.md) | An outside encoder's channel with no input stalled when the site's own, unrelated encoder hung |
| [outside-clients-stay-on-dead-connections](outside-clients-stay-on-dead-connections.md) | Key requests and webhooks stayed on a dead connection for a quarter of an hour |
| [outside-encoder-taken-for-dead](outside-encoder-taken-for-dead.md) | By default, an outside encoder whose connections are closed is taken for dead |
| [overlapping-break-becomes-an-interstitial](overlapping-break-becomes-an-interstitial.md) | A break that outlasts the one it starts in becomes an interstitial afterwards |
| [overload-cuts-the-check-short](overload-cuts-the-check-short.md) | Overloaded stores aired damage if the other sites were over 250 ms behind |
| [overload-outlasts-keep](overload-outlasts-keep.md) | An overload that outlasted the encoders' `keep` lost the stalled channels' segments |
| [overloaded-stores-air-damage](overloaded-stores-air-damage.md) | Overloaded stores can air damage that its site cannot see |
| [oversized-channel-accepted](oversized-channel-accepted.md) | A channel whose every segment would pass 64 MiB was accepted |
| [overworked-store-keeps-its-channels](overworked-store-keeps-its-channels.md) | A store that is overloaded by its own work keeps its channels, which stall while a site is away |
| [own-copy-awaited-past-the-deadline](own-copy-awaited-past-the-deadline.md) | Overloaded stores waited for their own copy of a live slot until it was late |
| [own-earlier-file-taken-for-stale](own-earlier-file-taken-for-stale.md) | A host that was put back on its own earlier cluster file lost its folder with its disk |
| [own-encoding-airs-before-it-is-compared](own-encoding-airs-before-it-is-compared.md) | A site's own encoding with wrong timestamps could fill a slot before its pictures were compared |
| [own-encoding-stamped-wrong-from-the-start](own-encoding-stamped-wrong-from-the-start.md) | A site's own encoding could air out of place for good if its timestamps were wrong from the start |
| [own-encodings-duel-over-anchors](own-encodings-duel-over-anchors.md) | Three sites with their own encodings replaced each other's anchors without end |
| [packager-forgets-halt](packager-forgets-halt.md) | A packager forgot at a restart that it had halted a channel |
| [packager-misses-a-file](packager-misses-a-file.md) | A packager that missed a file deleted what the new one kept, and denied a live channel |
| [packager-misses-later-end](packager-misses-later-end.md) | A packager that got a later `end` too late ended a match that was on air |
| [packagers-file-stops-stores](packagers-file-stops-stores.md) | One packager's damaged or left-over folder made healthy stores disown their votes |
| [panic-in-core-swallowed](panic-in-core-swallowed.md) | A panic in a store's core could be swallowed, and the store would go on voting |
| [part-between-two-formats-is-lost](part-between-two-formats-is-lost.md) | A part is lost if it ends while two formats are on offer for its segment |
| [parts-expire-recordings](parts-expire-recordings.md) | A request for an ended low-latency channel's live playlist made all its recordings answer 410 |
| [parts-of-unlike-lateness-overlap](parts-of-unlike-lateness-overlap.md) | A segment whose parts come from encoders of unlike lateness has overlapping presentation times |
| [paused-store-gives-a-spool-up](paused-store-gives-a-spool-up.md) | Stores that had been paused did not wait for an encoder that crashed meanwhile |
| [pcm-sound-never-airs](pcm-sound-never-airs.md) | A feed whose first sound was PCM had none, and its pictures were late |
| [peers-floor-frees-copies](peers-floor-frees-copies.md) | A store deleted its copies on a peer's floor, which might rest on one archive |
| [periods-with-no-cause](periods-with-no-cause.md) | Two DASH Periods began with no cause that a checker could see |
| [pictures-break-recover](pictures-break-recover.md) | `recover` failed after a few hundred calls on channels with slate pictures |
| [pictures-only-site-owes-too-little](pictures-only-site-owes-too-little.md) | A short restart lost a trailing break if the site with the pictures had no sound |
| [place-moves-merged-channels](place-moves-merged-channels.md) | `place` moved every channel that merged an anchored one |
| [plan-ignores-the-decided-end](plan-ignores-the-decided-end.md) | What a channel aired after its planned end could not be taken down |
| [plan-not-copied-to-the-archives](plan-not-copied-to-the-archives.md) | The archives' copies of the plan were five minutes old, and one dead packager stopped a region's for good |
| [planned-change-rewrites-slate-tags](planned-change-rewrites-slate-tags.md) | Planning a change of bitrate rewrote a filtered output's slate tags |
| [planned-stores-stop-channels](planned-stores-stop-channels.md) | Planning stores an hour ahead, or calling that off, stopped channels at once |
| [postponed-match-airs-for-a-day](postponed-match-airs-for-a-day.md) | A match that aired though it had been postponed took the later booking's end |
| [postponed-match-halts-a-site](postponed-match-halts-a-site.md) | Putting a match off while one site was cut off halted it at that site for good |
| [probation-stops-mending](probation-stops-mending.md) | A dead store kept its channels for up to 16 minutes while its neighbours were on probation |
| [probe-answered-from-another-address](probe-answered-from-another-address.md) | An encoder that listened on all addresses answered probes from the wrong one, and was taken for dead |
| [protected-first-init-expires](protected-first-init-expires.md) | A protected channel's `init.mp4` answered 410 on air |
| [proxy-refuses-unarchived-match](proxy-refuses-unarchived-match.md) | A proxy refused an ended match that the archives had not finished |
| [push-cut-by-a-restart-loses-its-end](push-cut-by-a-restart-loses-its-end.md) | A push that ended while all encoders restarted lost its last segment |
| [push-in-an-election-loses-its-start](push-in-an-election-loses-its-start.md) | An event lost the start of a push that came while the control log had no leader |
| [push-replaced-before-its-anchor](push-replaced-before-its-anchor.md) | Pushes that waited for an anchor could lose pictures |
| [pushed-bookings-stop-the-api](pushed-bookings-stop-the-api.md) | A season of pushed bookings took the API away |
| [put-back-after-disks-replaced](put-back-after-disks-replaced.md) | A removed channel that was put back after all three of its stores' disks were replaced answered 503 until `recover` was run |
| [put-back-skips-notice](put-back-skips-notice.md) | A channel that was put back without its hold or retention was deleted at once, in every region |
| [put-back-with-another-slate](put-back-with-another-slate.md) | A removed channel could be put back with another `slate`, which changed its recording's entries |
| [question-not-relayed-to-deaf-store](question-not-relayed-to-deaf-store.md) | With one site down, viewers waited over a second when a packager's messages stopped reaching another |
| [queue-on-a-link-moves-sound-peers](queue-on-a-link-moves-sound-peers.md) | A store behind a queue on its own link had channels moved off its sound peers |
| [queued-call-hides-no-quorum](queued-call-hides-no-quorum.md) | With no quorum, a call that carries a whole plan got 429, or its 503 after up to 9 s |
| [quick-reconnect-loses-pictures](quick-reconnect-loses-pictures.md) | A sender that was back within a segment lost the rest of it |
| [quorum-check-dials-an-old-address](quorum-check-dials-an-old-address.md) | A change of address was refused for a quorum that it would not have cost |
| [radio-clip-has-two-tracks](radio-clip-has-two-tracks.md) | A clip of a radio channel held another track before the one that was asked for |
| [rare-losses-of-sound](rare-losses-of-sound.md) | A primary that lost sound every few segments never gave way |
| [read-error-discards-the-control-log](read-error-discards-the-control-log.md) | A passing read error made members give up sound folders |
| [read-races-a-move](read-races-a-move.md) | A store answered 404 for a copy that it had just moved, and logged it as damaged |
| [readmitted-store-misses-channel](readmitted-store-misses-channel.md) | A store that had once lost its disk could not vote on a channel that started while it was stopped |
| [rebooking-after-a-drain](rebooking-after-a-drain.md) | A cancelled match could not be booked again once its first stores had been drained |
| [rebooking-goes-back-to-a-dead-store](rebooking-goes-back-to-a-dead-store.md) | A booking that was deleted and made again went back to its dead store |
| [rebuild-forgets-init-segments](rebuild-forgets-init-segments.md) | After a rebuild, an ended channel answered 503 once its packagers restarted |
| [rebuild-forgets-removed](rebuild-forgets-removed.md) | A cluster whose stores were all rebuilt forgot its removed channels |
| [rebuild-misses-the-archives-plan](rebuild-misses-the-archives-plan.md) | A rebuild from one archive lost all channels but one group's |
| [rebuild-strands-a-postponed-match](rebuild-strands-a-postponed-match.md) | After a rebuild, a match that had been put off could not get its recording back |
| [rebuilt-cluster-says-not-on-air](rebuilt-cluster-says-not-on-air.md) | After the stores were rebuilt, an expired channel answered 404 in place of 410 |
| [rebuilt-plan-cannot-regain-a-match](rebuilt-plan-cannot-regain-a-match.md) | After a rebuild from an old copy of the plan, a recorded match or a decided end could not be put back |
| [rebuilt-store-keeps-stale-file](rebuilt-store-keeps-stale-file.md) | A store that was rebuilt with a stale cluster file kept that in place of the one in force |
| [rebuilt-stores-restart-editions](rebuilt-stores-restart-editions.md) | After a rebuild from archives, packagers and encoders never took another cluster file |
| [recipe-hides-a-loss](recipe-hides-a-loss.md) | The ffmpeg recipe hid a loss with frozen frames, which were published in place of two good copies |
| [recipe-keeps-first-look](recipe-keeps-first-look.md) | The ffmpeg recipe kept a feed's first colours and aspect ratio |
| [recipe-layout-change-costs-a-slot](recipe-layout-change-costs-a-slot.md) | A change of the sound's layout or rate cost a slot, through the ffmpeg recipe and in the feed encoder |
| [recipe-new-size-costs-a-slot](recipe-new-size-costs-a-slot.md) | Through the ffmpeg recipe, a change of the pictures' size cost a slot |
| [recipe-pads-sound-from-its-start](recipe-pads-sound-from-its-start.md) | A change between stereo and 5.1 made the ffmpeg recipe pad silence from its start |
| [recipe-restart-costs-slots](recipe-restart-costs-slots.md) | With the ffmpeg recipe, a change of the feed's shape or colour costs a gap |
| [recoded-site-out-of-place](recoded-site-out-of-place.md) | A feed that was encoded again and restamped at one site could air out of place |
| [recorded-match-needs-its-stores](recorded-match-needs-its-stores.md) | A recorded match answered 503 once its stores were gone |
| [recording-ends-before-its-frames](recording-ends-before-its-frames.md) | dash.js sometimes never ended a recording, whose MPD stopped short of its last frames |
| [recording-splits-after-its-first-segment](recording-splits-after-its-first-segment.md) | A DASH recording had a needless Period, so ffmpeg played only part of it |
| [recover-asks-stores-before-the-new-plan](recover-asks-stores-before-the-new-plan.md) | After rebuilding the log, `recover` said that no store needed it, though all three did |
| [recover-blind-after-old-snapshots](recover-blind-after-old-snapshots.md) | `recover` rebuilt no log, and exited 0, after stores were restored from before the upgrade |
| [recover-decides-slot-again](recover-decides-slot-again.md) | `recover` decided a listed slot again if every node that knew it was out of reach |
| [recover-fails-on-a-webhook](recover-fails-on-a-webhook.md) | `recover` failed if only the encoders knew of a webhook |
| [recover-forgets-archives](recover-forgets-archives.md) | After `recover`, ended matches answered 503, and a new encoder replaced `init.mp4` |
| [recover-forgets-half-the-keys](recover-forgets-half-the-keys.md) | After `recover`, a repeat of a call from before the last 50,000 was made twice |
| [recover-goes-by-first-file](recover-goes-by-first-file.md) | After two lost disks, `recover` put the cluster back on the file that it was installed with |
| [recover-loses-keys-and-ladders](recover-loses-keys-and-ladders.md) | `recover` lost the idempotency keys and unused ladders that were newer than its image |
| [recover-refuses-for-ever](recover-refuses-for-ever.md) | `recover` refused for ever if the surviving store had missed the last `apply` |
| [recover-sees-no-need](recover-sees-no-need.md) | `recover` said that no store needed it while channels were off air |
| [recover-skips-retired-store](recover-skips-retired-store.md) | `recover` passed over a retired store whose last slots lacked a voter |
| [recover-stops-at-a-regained-quorum](recover-stops-at-a-regained-quorum.md) | `recover` found no quorum, and then stopped with 409 because there was one |
| [recover-takes-another-clusters-plan](recover-takes-another-clusters-plan.md) | `recover` installed the plan of a cluster that had owned the archives before |
| [recover-takes-hearsay-for-memory](recover-takes-hearsay-for-memory.md) | `recover` took a survivor's hearsay for memory, and recordings were deleted |
| [recover-takes-hidden-passphrases](recover-takes-hidden-passphrases.md) | `recover` made real passphrases of those that an encoder's share hides |
| [recover-trusts-empty-archive](recover-trusts-empty-archive.md) | `recover` took an unmounted archive's empty folder for its region's answer |
| [recover-trusts-remounted-archive](recover-trusts-remounted-archive.md) | `recover` trusted a region that had gone back to its older archive |
| [recover-trusts-stale-reach](recover-trusts-stale-reach.md) | `recover` trusted an empty mount point on the word of a packager's stale note |
| [recover-vouches-for-too-much](recover-vouches-for-too-much.md) | `recover` claimed changes that it lacked, and deleted bookings for want of evidence |
| [recovered-gap-has-two-bodies](recovered-gap-has-two-bodies.md) | After `recover`, the slate of a track that had never been fed changed with its first media |
| [recovered-stores-go-back-to-undone-file](recovered-stores-go-back-to-undone-file.md) | Stores that had lost their disks went back to an undone file, and recordings were deleted by it |
| [recovery-forgets-formats](recovery-forgets-formats.md) | After every store's disk was lost, slates went back to a track's first format |
| [recovery-ignores-encoders-shares](recovery-ignores-encoders-shares.md) | `recover` lost a confirmed change that only encoders, or a borrowed share, still had |
| [recovery-loses-a-late-hold](recovery-loses-a-late-hold.md) | `recover` lost a confirmed hold on an archived match, and put a cancelled booking on air once its start had passed |
| [recovery-misses-the-newest-format](recovery-misses-the-newest-format.md) | After `recover`, a slate could miss a format that began in the last archived slots |
| [recovery-revives-a-booking](recovery-revives-a-booking.md) | `recover` brought back a cancelled booking, and left out of the stores' recovery a channel that it had just adopted |
| [refill-leaves-holds-behind](refill-leaves-holds-behind.md) | A refilled archive reported that it was whole before it had its holds |
| [refill-skips-what-stores-hold](refill-skips-what-stores-hold.md) | A refilling archive skipped slots that only the stores had, and they then freed them |
| [refill-takes-live-off-air](refill-takes-live-off-air.md) | With two regions, refilling one archive filled the stores and stopped live, though both regions recorded |
| [refused-bundle-splits](refused-bundle-splits.md) | Small live segments that one store had refused together went to the next in two requests |
| [refused-subtitles-given-up](refused-subtitles-given-up.md) | Subtitles that a full store had refused were given up before the encoder sent them again |
| [regained-recordings-pass-as-expired](regained-recordings-pass-as-expired.md) | What an unmounted archive had below its mark of expiry answered 410 |
| [regained-span-called-lost](regained-span-called-lost.md) | A channel's second owner reported the loss of a span that its archive had just regained |
| [regained-span-reported-late](regained-span-reported-late.md) | A span that had come back could be lost unnoticed for a day |
| [region-down-fills-disks](region-down-fills-disks.md) | With one of two regions down, the disks filled and the other region listed only gaps |
| [regions-keep-different-late-copies](regions-keep-different-late-copies.md) | Two regions could keep different late copies for ever |
| [relative-event-moves](relative-event-moves.md) | An `emsg` of version 0 moved if its encoder's segments were not the channel's |
| [reloads-with-parts-cached](reloads-with-parts-cached.md) | On a channel with parts, caches kept every blocking reload for a second |
| [removed-members-take-the-quorum](removed-members-take-the-quorum.md) | Removing the members' stores as the manual says left the control log with no quorum |
| [removed-name-in-other-letters](removed-name-in-other-letters.md) | After channel `a` was removed, a new channel `A` was accepted |
| [removed-node-gets-secrets](removed-node-gets-secrets.md) | Nodes got secrets that they did not need, even after they had left the plan |
| [removed-node-lends-no-channels](removed-node-lends-no-channels.md) | With no quorum, a removed node that still ran made others start with no channels |
| [removed-region-goes-unreported](removed-region-goes-unreported.md) | Removing the only region that kept the past left `status` well, and its notice could not be confirmed |
| [removed-store-takes-late-copies](removed-store-takes-late-copies.md) | A store could be removed with an archived channel's only late copies |
| [renumbered-backup-lost](renumbered-backup-lost.md) | A backup that was renumbered on standby was lost when the encoders restarted |
| [repeat-of-an-idle-call-undoes-a-change](repeat-of-an-idle-call-undoes-a-change.md) | The repeat of a call that had changed nothing undid a later extension |
| [repeated-cue-ignored](repeated-cue-ignored.md) | A break that was restored was lost, and one that was cancelled twice aired |
| [repeated-fragment-loses-subtitles](repeated-fragment-loses-subtitles.md) | A repeated or overtaken fragment threw away its slot's subtitles |
| [repeated-pictures-unplace-a-site](repeated-pictures-unplace-a-site.md) | The only site with a good feed lost its anchor while the other two were black or frozen |
| [repeated-put-refused-once-rebooked](repeated-put-refused-once-rebooked.md) | A `PUT` of a channel's own keys got 409 once it was `rebooked` |
| [replaced-disk-stops-next-channel](replaced-disk-stops-next-channel.md) | After a disk was replaced, the next channel that was added could stay off air until `recover` |
| [replacements-last-chunk-distrusted](replacements-last-chunk-distrusted.md) | A replacement encoder's whole slot is confirmed and not used, if the one before died just before its last request |
| [reprieve-makes-gap-late](reprieve-makes-gap-late.md) | The longer wait for a restarting site listed a gap after three segments |
| [reprieved-site-never-heard-again](reprieved-site-never-heard-again.md) | A site that came back after its reprieve got no promise, and the slot stayed open |
| [restamped-site-takes-the-air](restamped-site-takes-the-air.md) | A site whose timestamps alone had jumped put its pictures on air 5 s out of place |
| [restart-after-a-moved-start](restart-after-a-moved-start.md) | A store that restarted after a start was moved forgot the init segments that it had confirmed |
| [restart-brings-back-an-old-init](restart-brings-back-an-old-init.md) | A store's restart during a move can put a run back under its old init segment |
| [restart-forgets-a-late-source](restart-forgets-a-late-source.md) | A store that restarted behind an outside encoder voted for a gap early, if the source was behind the hosts |
| [restart-forgets-a-relayed-takedown](restart-forgets-a-relayed-takedown.md) | A node that was cut off from the control log forgot its peers' takedowns and revocations at a restart |
| [restart-forgets-cut-off-encoder](restart-forgets-cut-off-encoder.md) | A store that restarted while its encoder was cut off took the encoder for dead |
| [restart-forgets-gaps-causes](restart-forgets-gaps-causes.md) | A store forgot why its gaps were gaps when it restarted |
| [restart-loses-an-unanchored-feed](restart-loses-an-unanchored-feed.md) | An encoder that restarts loses the feed that was waiting for an anchor |
| [restart-refuses-own-recordings](restart-refuses-own-recordings.md) | A packager that restarted while another region was silent refused its own recordings for 5 s |
| [restart-taken-for-a-stall](restart-taken-for-a-stall.md) | An encoder's restart put a gap off for 3.5 s |
| [restart-takes-refused-file](restart-takes-refused-file.md) | A node that restarted took a file that it had refused, and slots got two outcomes |
| [restart-then-reorder-loses-slot](restart-then-reorder-loses-slot.md) | A restarted encoder that started its slot again lost it if two chunks swapped |
| [restarted-encoder-frames-mixed](restarted-encoder-frames-mixed.md) | Frames of an encoder and of its restart were joined into a corrupt segment |
| [restarted-encoder-takes-a-lookalike](restarted-encoder-takes-a-lookalike.md) | Without `program` or `pid`, an encoder that restarted while its own stream was away could take another |
| [restarted-encoders-lose-the-backup](restarted-encoders-lose-the-backup.md) | Encoders that restarted while every store was down lost the backup's slots, if the primary died |
| [restarted-member-does-not-mend](restarted-member-does-not-mend.md) | Control members that had restarted mended nothing for a minute |
| [restarted-member-drops-a-change](restarted-member-drops-a-change.md) | A control member that restarted with a lost change dropped it without an alarm |
| [restarted-member-forgets-probations](restarted-member-forgets-probations.md) | A control member that restarted forgot which stores keep dropping out |
| [restarted-rtp-sender-held](restarted-rtp-sender-held.md) | A restarted RTP sender could be held up for 4,096 packets |
| [restarted-store-in-reach-of-one-peer](restarted-store-in-reach-of-one-peer.md) | A store that restarts in reach of only one peer can be too late with its only copy |
| [restarted-store-refuses-a-last-part](restarted-store-refuses-a-last-part.md) | A store that had restarted refused the last parts of a segment in the old format |
| [restarting-holder-becomes-gaps](restarting-holder-becomes-gaps.md) | The only copies became gaps, or slots were late, while stores restarted in turn or their holder was away |
| [restarting-site-given-up](restarting-site-given-up.md) | A live slot that only a restarting site had became a gap while there was still time |
| [restarts-starve-the-sweep-of-keys](restarts-starve-the-sweep-of-keys.md) | A packager that restarted now and then never swept expired keys |
| [restore-lists-deleted-recordings](restore-lists-deleted-recordings.md) | After a backup was copied in, a running packager listed recordings that were deleted |
| [restore-undoes-notice](restore-undoes-notice.md) | After a backup was copied in, a dropped hold was deleted with no notice |
| [restored-archive-still-counted](restored-archive-still-counted.md) | An archive that was restored from a backup went on counting for slots that it lacked |
| [restored-recording-stays-given-up](restored-recording-stays-given-up.md) | A recording that was restored after `abandon` could be lost again with no alarm |
| [restored-stores-refuse-file](restored-stores-refuse-file.md) | Stores that were restored from backups refused the cluster file in force |
| [restored-stores-take-the-log-back](restored-stores-take-the-log-back.md) | Stores that were restored from snapshots took the control log back |
| [retention-unlinks-a-folder](retention-unlinks-a-folder.md) | Retention removed the link to a folder that had been moved, with nine younger objects behind it |
| [retried-refusal-stalls-channel](retried-refusal-stalls-channel.md) | An encoder that kept retrying a refused segment stalled every rendition |
| [return-costs-more-than-a-loss](return-costs-more-than-a-loss.md) | On busy stores, a site's return delays live more than its loss did |
| [return-from-off-air-lengthens-a-break](return-from-off-air-lengthens-a-break.md) | The return cue of a stalled input that had left the air lengthened a break |
| [returning-slow-site-stalls-healthy-pair](returning-slow-site-stalls-healthy-pair.md) | A site with a thin link stalled a healthy pair for up to 20 s when its store restarted |
| [returning-sound-waits-for-a-keyframe](returning-sound-waits-for-a-keyframe.md) | Sound that came back stayed off air until the next keyframe, however far off |
| [returning-store-passes-for-punctual](returning-store-passes-for-punctual.md) | A store that came back from a pause or a restart passed for having a punctual encoder |
| [returning-store-proposes-old-file](returning-store-proposes-old-file.md) | A store that missed an `apply` proposed its old file again |
| [revocation-does-nothing](revocation-does-nothing.md) | A revocation missed another letter case, a revoked console and a cut-off node |
| [revoked-user-is-not-told](revoked-user-is-not-told.md) | A revoked user got a TLS error, where the manual promised 403 |
| [rewinds-refuse-live-playlists](rewinds-refuse-live-playlists.md) | Rewinds, or long windows alone, get live playlists refused |
| [rewinds-refused-after-a-pause](rewinds-refused-after-a-pause.md) | When a backlog had crossed, some of its listed segments answered 503, "too many requests" |
| [rewinds-wait-for-dead-stores](rewinds-wait-for-dead-stores.md) | With a site or every store down, rewinds took 7.5 s or got 503, though the archive had them |
| [ring-overtakes-a-live-answer](ring-overtakes-a-live-answer.md) | A store broke off a large copy that was near the end of its ring |
| [room-in-wrong-block-size](room-in-wrong-block-size.md) | Free room was counted in the wrong block size, and dials piled up on a paused store |
| [rotating-clear-key-names-a-packager](rotating-clear-key-names-a-packager.md) | With no region `url`, an MPD whose built-in keys rotate names a packager's own address |
| [route-waits-for-an-abstainer](route-waits-for-an-abstainer.md) | A route waited for a receiver that had said that it abstains |
| [rtmp-airs-garbled-pictures](rtmp-airs-garbled-pictures.md) | RTMP aired garbled pictures or silence, and health was `ok` |
| [rtp-port-shared](rtp-port-shared.md) | Error correction, reports, late repeats or a stray packet on an RTP port made gaps |
| [rtp-rival-with-the-same-source](rtp-rival-with-the-same-source.md) | A second RTP sender with the same source number took the channel |
| [rtp-second-path-from-ffmpeg](rtp-second-path-from-ffmpeg.md) | A second RTP path made gaps of every segment if the sender was ffmpeg |
| [run-unknown-at-another-store](run-unknown-at-another-store.md) | A run that turned to another store could be read under its old init segment, or have filler published |
| [runaway-encoder-owns-future](runaway-encoder-owns-future.md) | One encoder that ran faster than real time had its pictures published for minutes in place of two live ones |
| [salvage-blind-in-a-short-region](salvage-blind-in-a-short-region.md) | `archive salvage` said that nothing was lost, in a region with a short retention |
| [salvage-gives-up-healthy-segments](salvage-gives-up-healthy-segments.md) | `archive salvage --yes` gave up segments that stores held |
| [salvage-gives-up-served-segments](salvage-gives-up-served-segments.md) | `archive salvage` gave up segments that a packager still served |
| [salvage-hides-a-silent-packager](salvage-hides-a-silent-packager.md) | `archive salvage` called segments lost without saying that a packager had not answered |
| [salvage-trusts-an-old-packagers-404](salvage-trusts-an-old-packagers-404.md) | `archive salvage` takes a packager of `1de96a6f` to have no copy |
| [saturated-stores-give-up-slow-site](saturated-stores-give-up-slow-site.md) | Stores that were all short of processors gave up a live slot that only a slow or restarting site had |
| [saved-cue-dropped-at-restart](saved-cue-dropped-at-restart.md) | A cue that every store had confirmed was dropped when they restarted together |
| [saved-cue-lapses](saved-cue-lapses.md) | After an outage of over half an hour, a saved cue started no break |
| [scene-cut-unseats-late-keyframes](scene-cut-unseats-late-keyframes.md) | A scene cut from an encoder with late keyframes cost a slot, and the next was cut in the wrong place |
| [script-drops-a-late-source](script-drops-a-late-source.md) | The ffmpeg script never aired a picture of a source that was 20 s late |
| [script-stays-connected-in-silence](script-stays-connected-in-silence.md) | The ffmpeg script stayed connected while its feed was silent, so live paused |
| [scripts-first-gap-is-late](scripts-first-gap-is-late.md) | When the ffmpeg script's feed stopped, the first gap was listed up to a second late |
| [scrub-misses-bad-block](scrub-misses-bad-block.md) | The scrub of a large store checked a twelfth of the copies that were at two sites only |
| [second-cancel-in-a-stall-is-lost](second-cancel-in-a-stall-is-lost.md) | A cue that was cancelled, restored and cancelled again during a stall aired |
| [second-copy-behind-a-lost-offer](second-copy-behind-a-lost-offer.md) | A slot stayed undecided for good if a site's offered copy went bad and it had another |
| [second-encoder-displaces-first](second-encoder-displaces-first.md) | A second encoder's init segment cut off the one that was running |
| [second-event-track-loses-cues](second-event-track-loses-cues.md) | A second event track made the store refuse all SCTE-35 |
| [second-home-reports-old-archive](second-home-reports-old-archive.md) | A second home went on reporting its region's former archive |
| [second-loss-passes-for-expiry](second-loss-passes-for-expiry.md) | A held span that had once expired could be lost with no alarm |
| [second-try-passes-no-segment](second-try-passes-no-segment.md) | A copy that was passed on after a 404 was confirmed, and lost |
| [segments-after-part-takeover](segments-after-part-takeover.md) | After another site filled in one part, later segments and clips did not decode |
| [segments-beside-a-break-are-lost](segments-beside-a-break-are-lost.md) | The segments beside a long hole, a dead uplink or the end of two uplinks were lost or silent |
| [sender-exhausts-a-gateways-memory](sender-exhausts-a-gateways-memory.md) | One sender could exhaust an encoder's memory |
| [shaka-advice-leaves-too-little](shaka-advice-leaves-too-little.md) | With the advised settings, Shaka could play parts with a quarter of a second in hand |
| [shared-units-make-a-false-hole](shared-units-make-a-false-hole.md) | A shorter reorder delay was taken for a loss if pictures shared PES packets |
| [short-copy-gives-slot-up](short-copy-gives-slot-up.md) | A slot became a gap at once after short copies, though a complete one followed inside the deadline |
| [short-copy-gives-up-backlog](short-copy-gives-up-backlog.md) | A short copy in an encoder's backlog turned the whole ones behind it into gaps |
| [short-copy-outruns-the-fill](short-copy-outruns-the-fill.md) | A slot that the backup filled was often a gap in its sound, and sometimes in every track |
| [short-loss-of-sound-not-filled](short-loss-of-sound-not-filled.md) | A short loss of sound alone was a gap, though the backup had the slot |
| [short-retention-counts-as-archive](short-retention-counts-as-archive.md) | A region with a short retention counted as one of two archives, so older slots were soon in one place |
| [short-vendor-sei-stops-hevc](short-vendor-sei-stops-hevc.md) | An HEVC feed with a short SEI message of its own did not air |
| [shorter-retention-skips-notice](shorter-retention-skips-notice.md) | A mistyped retention lost recordings at once, and other regions answered 410, though it was to wait a day |
| [sick-archive-fails-rewinds](sick-archive-fails-rewinds.md) | A hung or slow archive, a silent region or one SlowDown failed rewinds |
| [silent-source-pauses-live](silent-source-pauses-live.md) | A silent source pauses live, if its outside encoders stay connected and say nothing |
| [site-on-trial-loses-its-slots](site-on-trial-loses-its-slots.md) | A slot that only a site on trial has is lost, though its pictures were in place |
| [site-on-trial-sets-the-time](site-on-trial-sets-the-time.md) | A site on trial ended its own trial, if it was ahead and another site had no feed |
| [site-with-no-input-keeps-wrong-time](site-with-no-input-keeps-wrong-time.md) | A site with no input kept its dead encoder's wrong time, and the channel stalled when another site went down |
| [sites-duel-over-anchors](sites-duel-over-anchors.md) | Sites replaced each other's anchors without end if their delays changed at a jump |
| [sites-on-trial-wait-for-a-dead-feed](sites-on-trial-wait-for-a-dead-feed.md) | Two sites on trial wait 10 to 16 s for a site whose feed has ended |
| [slate-drops-to-8-bits](slate-drops-to-8-bits.md) | The slate of a Main 10 track was 8-bit Main |
| [slate-format-lost-at-a-move](slate-format-lost-at-a-move.md) | After a move or a pause, a slate was in a format that its track no longer had |
| [slate-has-two-bodies](slate-has-two-bodies.md) | A slate's URL had two bodies after a change of format, or after one refused init segment |
| [slate-ignores-lateness](slate-ignores-lateness.md) | A slate of sound, or before the first media, ignores how late its track is presented |
| [slate-keeps-first-format](slate-keeps-first-format.md) | After encoders change a track to a rare form of AAC, its slate keeps the first format |
| [slate-misses-change-late-in-backlog](slate-misses-change-late-in-backlog.md) | After a pause, slates missed a change of format late in the backlog |
| [slate-pictures-misread](slate-pictures-misread.md) | Slate pictures aired blank or on their side, and ordinary ones were refused |
| [slates-queue-behind-rewinds](slates-queue-behind-rewinds.md) | Live slates queued behind rewinds, and a frozen HTTP/2 viewer was never dropped |
| [slates-share-a-period](slates-share-a-period.md) | Two slates under different init segments shared a Period |
| [slewing-clocks-make-gaps](slewing-clocks-make-gaps.md) | A pause made gaps if only one site was fed and clocks were slewing |
| [slot-split-between-two-stores](slot-split-between-two-stores.md) | A slot is lost at a site whose encoder turns to another store within it |
| [slow-archive-doubted-for-anothers-expiry](slow-archive-doubted-for-anothers-expiry.md) | A region with a slow bucket refused an ended channel that it had whole, because another region keeps less |
| [slow-backlog-narrows-the-hold](slow-backlog-narrows-the-hold.md) | After `recover`, a backlog that barely gained on real time held back too few slots |
| [slow-clock-fills-gaps-in-clips](slow-clock-fills-gaps-in-clips.md) | An outside encoder whose clock was behind filled gaps in clips with later pictures |
| [slow-disk-duels-over-voters](slow-disk-duels-over-voters.md) | With a site away, a move off a store with a crawling disk could keep its channels off air |
| [slow-disks-give-up-third-site](slow-disks-give-up-third-site.md) | Stores whose disks were all too slow gave up a slot that the third site had |
| [slow-fetch-becomes-gap](slow-fetch-becomes-gap.md) | Segments that were crossing a slow link were given up as gaps |
| [slow-gain-taken-for-none](slow-gain-taken-for-none.md) | A backlog of subtitles at under 1.4 times real time was given up |
| [slow-reads-hold-the-window](slow-reads-hold-the-window.md) | A site whose reads were slow, but did not fail, kept a healthy pair late after an outage |
| [slow-resend-given-up](slow-resend-given-up.md) | After an outage of all stores, a slot that only a slower encoder resent became a gap |
| [slow-site-restart-loses-subtitles](slow-site-restart-loses-subtitles.md) | A slow site's subtitles were taken for late just after its store restarted |
| [slow-store-strands-a-moved-slots-upload](slow-store-strands-a-moved-slots-upload.md) | A move off a slow store could make a gap of a segment that its site had |
| [slow-subtitle-backlog-given-up](slow-subtitle-backlog-given-up.md) | A backlog of subtitles that is resent slowly can be given up |
| [slow-syncs-at-the-only-fed-site](slow-syncs-at-the-only-fed-site.md) | Slow syncs made gaps if only one site was fed |
| [slow-viewer-reset](slow-viewer-reset.md) | A viewer that read slowly and steadily was reset as stalled |
| [small-backlog-crosses-slowly](small-backlog-crosses-slowly.md) | After two sites were down, a backlog of small segments crossed no faster than it had been made |
| [snapshot-after-empty-mount-cuts-notice](snapshot-after-empty-mount-cuts-notice.md) | A snapshot that was mounted after an empty moment cut a notice short |
| [sound-dips-between-sites](sound-dips-between-sites.md) | A real feed's sound nearly vanished for a moment where one site's segment followed another's |
| [sound-first-restart-mutes](sound-first-restart-mutes.md) | After a head end restarted, a channel had no sound until its timestamps caught up |
| [spare-store-takes-old-address](spare-store-takes-old-address.md) | An empty store dropped the address and folder of its own file for those of the file in force |
| [spared-slot-of-a-hung-encoder](spared-slot-of-a-hung-encoder.md) | A slot that had waited for room stalled live if its only site's encoder hung |
| [sparse-timestamps-make-false-holes](sparse-timestamps-make-false-holes.md) | A turn from video to film was taken for losses if few pictures had timestamps |
| [spent-cues-displace-messages](spent-cues-displace-messages.md) | After 32 breaks, programme starts were no longer listed |
| [splice-after-a-full-packet](splice-after-a-full-packet.md) | A signalled splice was taken for a loss if the picture before it exactly filled its last packet |
| [split-mpd-shows-grey](split-mpd-shows-grey.md) | With parts, a split MPD shows grey in place of the operator's slate |
| [split-outputs-can-be-late](split-outputs-can-be-late.md) | An output that splits could be later than promise 5 allows |
| [split-segment-exceeds-its-target](split-segment-exceeds-its-target.md) | A split playlist's segment can exceed its target duration |
| [spooled-media-outlasts-its-cues](spooled-media-outlasts-its-cues.md) | An encoder dropped the cues of media that was still in its spool |
| [srt-answer-sent-once](srt-answer-sent-once.md) | An SRT call failed if the listener's one answer was lost |
| [srt-call-abandoned](srt-call-abandoned.md) | An SRT caller dropped a call that the head end had accepted |
| [srt-listener-fails-in-silence](srt-listener-fails-in-silence.md) | An SRT listener refused some senders in silence, and never listened on a host name |
| [srt-listener-keeps-callers-wait](srt-listener-keeps-callers-wait.md) | SRT delayed a feed by its caller's wait, and by its clock's drift |
| [srt-listener-waits-for-dead-sender](srt-listener-waits-for-dead-sender.md) | An SRT listener did not take a restarted sender for 5 s |
| [srt-push-loses-its-end](srt-push-loses-its-end.md) | An SRT sender that asked for more latency lost its end |
| [srt-rival-never-turned-away](srt-rival-never-turned-away.md) | A second SRT sender was never turned away if the first kept stalling |
| [srt-senders-refused](srt-senders-refused.md) | An SRT sender with `tlpktdrop` or `nakreport` off, or with SRT before 1.4.1, was refused |
| [srt-stalled-sender-ousts-replacement](srt-stalled-sender-ousts-replacement.md) | A stalled SRT sender that woke briefly had its replacement disconnected |
| [stale-copy-puts-address-back](stale-copy-puts-address-back.md) | `apply` from a stale copy put a node's old address or folder back unnoticed |
| [stale-lender-hides-mended-channels](stale-lender-hides-mended-channels.md) | With no quorum, a restarted encoder could lack the channels that mending gave it |
| [stall-at-the-end-loses-seconds](stall-at-the-end-loses-seconds.md) | A stall across a channel's end lost its last seconds |
| [stall-ends-a-break-early](stall-ends-a-break-early.md) | After a stall, a break with a duration ended before its last picture |
| [stall-ends-an-inner-break-early](stall-ends-an-inner-break-early.md) | After a stall, an advertisement ends early if one section started it together with a longer break |
| [stall-ends-other-breaks-early](stall-ends-other-breaks-early.md) | After a stall, a break ended early if its cue was immediate or had several descriptors |
| [stall-off-air-lengthens-a-break](stall-off-air-lengthens-a-break.md) | A stall of the input that had left the air lengthened an ad break |
| [stalled-backlog-narrows-the-hold](stalled-backlog-narrows-the-hold.md) | After `recover`, a stalled backlog of a source that was ahead held back too few slots |
| [stalled-channel-fails-health](stalled-channel-fails-health.md) | One stalled channel failed `/healthz` on every packager |
| [stalled-stream-loses-its-slot](stalled-stream-loses-its-slot.md) | An outside encoder's stream that stalled for four segments lost the slot that it was in |
| [stalled-synthetic-encoders-cut-short](stalled-synthetic-encoders-cut-short.md) | In the simulator, synthetic encoders that stalled together while their clocks were slewed closed one slot short |
| [stand-in-holds-up-live](stand-in-holds-up-live.md) | While an old store stood in and a site was down, a short drop-out froze live for 20 s |
| [stand-in-test-meets-a-second-slow-disk](stand-in-test-meets-a-second-slow-disk.md) | The test of a member with a slow disk failed when the machine's own disk was slow |
| [stand-in-waits-for-moved-encoder](stand-in-waits-for-moved-encoder.md) | A stand-in waited for an encoder that had turned to the new store |
| [starting-packager-refuses-saved-segments](starting-packager-refuses-saved-segments.md) | A packager that had just started refused segments that two sites held |
| [starved-ffmpeg-loses-its-backlog](starved-ffmpeg-loses-its-backlog.md) | An ffmpeg that fell 15 s behind was ended, and the slots that it owed were lost |
| [starved-store-puts-off-the-only-copy](starved-store-puts-off-the-only-copy.md) | A store that had been starved told its encoder to hold back a slot's only copy |
| [stated-bandwidth-too-low](stated-bandwidth-too-low.md) | Stated bandwidths left out boxes and encryption |
| [status-counts-parts-as-segments](status-counts-parts-as-segments.md) | `status` called a low-latency channel late at three parts |
| [status-green-in-a-pause](status-green-in-a-pause.md) | `status` and the console looked healthy with two sites down, and hid refused uploads |
| [step-back-taken-for-reordering](step-back-taken-for-reordering.md) | After a small step back, later losses aired as frozen pictures |
| [stopped-encoder-blocks-outputs](stopped-encoder-blocks-outputs.md) | An encoder that was drained and stopped kept DVR and delayed outputs at 503 after an outage |
| [store-added-while-site-down](store-added-while-site-down.md) | Adding a store while a site was down took channels off air |
| [store-removed-before-archived](store-removed-before-archived.md) | `lockstep apply` removed a store, or folded a move, while no archive had its slots |
| [store-removed-on-one-archive](store-removed-on-one-archive.md) | `lockstep apply` removed a store whose slots only one archive had |
| [store-restart-forgets-lateness](store-restart-forgets-lateness.md) | A store's restart in mid-slot lost a confirmed slot whose pictures are presented late |
| [store-runs-on-two-folders](store-runs-on-two-folders.md) | A store whose `data` was changed with `apply` ran on the old folder and the new in turn |
| [store-unhealthy-after-a-move](store-unhealthy-after-a-move.md) | A store that a channel had left failed `/healthz` |
| [store-without-votes-lends-nothing](store-without-votes-lends-nothing.md) | A slot that only one encoder had became a gap while its store could not write its votes |
| [stores-await-an-idle-encoder](stores-await-an-idle-encoder.md) | Restarted stores waited five minutes for an encoder that was running and had nothing for them |
| [stores-keep-a-takedowns-bytes](stores-keep-a-takedowns-bytes.md) | Stores kept a takedown's bytes until they expired |
| [stores-never-show-on-a-narrow-link](stores-never-show-on-a-narrow-link.md) | On a narrow link the stores never got to show an ended channel, and its playlists answered 503 |
| [stores-start-before-the-spool](stores-start-before-the-spool.md) | Stores that started before their encoders made gaps of the encoders' whole backlog |
| [stories-need-a-punctual-feed](stories-need-a-punctual-feed.md) | Three stories of head ends fail on a machine that cannot keep their feeds and encoders on time |
| [stray-init-outvotes-two-sites](stray-init-outvotes-two-sites.md) | One site's stray init segment set the format of opening slates, against both other sites |
| [stream-keeps-an-old-plan](stream-keeps-an-old-plan.md) | An outside encoder's stream broke when its channel moved, and was not held to a newly declared format |
| [stuck-channel-pins-files](stuck-channel-pins-files.md) | A channel that could not be archived, or was removed too early, kept every other channel's media on the disk |
| [stuck-reach-blocks-tidying](stuck-reach-blocks-tidying.md) | A dark channel or a dead packager kept another channel's move from being tidied away |
| [subtitles-given-up-too-soon](subtitles-given-up-too-soon.md) | Subtitles that a site had in time were given up |
| [subtitles-in-pieces-beside-a-feed](subtitles-in-pieces-beside-a-feed.md) | On a channel with a feed, subtitles were lost unless one fragment covered the slot |
| [subtitles-of-absent-site-lost](subtitles-of-absent-site-lost.md) | Old subtitles that only an absent site had were lost |
| [subtitles-of-one-slow-site-lost](subtitles-of-one-slow-site-lost.md) | Subtitles that only a slow site had were lost |
| [successor-cannot-offer-an-undecided-slot](successor-cannot-offer-an-undecided-slot.md) | An undecided slot that only a dead store's encoder has becomes a gap, though the store is replaced |
| [surround-aac-airs-no-sound](surround-aac-airs-no-sound.md) | Surround AAC aired no sound, and health was `ok` |
| [takedown-ends-a-long-window](takedown-ends-a-long-window.md) | Taking down a match's last seconds ended an output's whole window |
| [test-kills-late-ffmpegs](test-kills-late-ffmpegs.md) | A test killed a slot's only two encoders before they had sent it |
| [test-player-lacks-its-workaround](test-player-lacks-its-workaround.md) | The tests' low-latency hls.js stalled whenever a busy machine made it change rendition |
| [test-reads-an-open-recording](test-reads-an-open-recording.md) | A test read its recording a second after the last slot, and took it for short |
| [tests-read-an-unfed-first-slot](tests-read-an-unfed-first-slot.md) | System tests read a first slot that had begun before any encoder ran |
| [third-store-brings-back-old-file](third-store-brings-back-old-file.md) | The third store, back on an empty folder, took a recovered cluster to an old file, and recordings were deleted |
| [thumbnails-crush-full-range](thumbnails-crush-full-range.md) | Thumbnails of a full-range track lost their shadows and highlights |
| [tidy-drops-what-the-long-archive-lacks](tidy-drops-what-the-long-archive-lacks.md) | Tidying a move deleted segments that the only lasting archive lacked |
| [times-come-back-as-typed](times-come-back-as-typed.md) | The API gave times back as they were typed |
| [tools-fail-on-tokens-and-splits](tools-fail-on-tokens-and-splits.md) | `check` and `clip --origin` failed on outputs that carry a token or split |
| [tools-ignore-heirs](tools-ignore-heirs.md) | The operator's tools did not count the stores that had taken over an ended match |
| [track-under-a-lesser-key](track-under-a-lesser-key.md) | 4K or HD went out under a lesser track's key, and fixed keys changed |
| [trailing-cue-lost-in-a-restart](trailing-cue-lost-in-a-restart.md) | A short restart of the only site with trailing pictures published them without their break |
| [trailing-cue-of-an-absent-site](trailing-cue-of-an-absent-site.md) | Trailing pictures are published without their break if no peer knew that they were owed |
| [trailing-cue-outvoted](trailing-cue-outvoted.md) | A cue or a cancel in trailing pictures came too late if sites without those pictures decided the sound |
| [trailing-log-unbounded](trailing-log-unbounded.md) | The control log kept 8,192 entries below each snapshot, however large they were |
| [trailing-old-encoder-refused](trailing-old-encoder-refused.md) | With parts, a rolling change of format cost a segment if the old encoder trailed |
| [trailing-parts-not-awaited](trailing-parts-not-awaited.md) | With parts, a damaged copy aired because the sound one's encoder trailed by a part |
| [trailing-subtitles-hold-pictures](trailing-subtitles-hold-pictures.md) | After a pause, subtitles that are always late kept the pictures off air for as long as they trail |
| [trailing-track-holds-gaps](trailing-track-holds-gaps.md) | Pictures that trailed the sound held another channel's gap for 26 s |
| [trailing-track-loses-first-slots](trailing-track-loses-first-slots.md) | A track that trailed by more than 2.5 segments from its very start lost its first slots |
| [two-bodies-one-digest](two-bodies-one-digest.md) | Two bodies with one digest could be served under one name |
| [two-clusters-one-id](two-clusters-one-id.md) | Two clusters under one company's authorities had one id |
| [two-desks-fire-two-breaks](two-desks-fire-two-breaks.md) | Two desks could both fire a break, and the console called a break off that had aired |
| [two-formats-in-one-segment](two-formats-in-one-segment.md) | With parts, a site that was cut off or raced could put two formats into one segment |
| [two-new-disks-split-cluster](two-new-disks-split-cluster.md) | Two new disks split the cluster for good, if the third store had been replaced or moved |
| [unanchored-input-is-dropped](unanchored-input-is-dropped.md) | If timestamps jumped while two sites were away, all but the last 12 s became gaps |
| [undecided-slot-taken-for-a-lost-copy](undecided-slot-taken-for-a-lost-copy.md) | A test of full disks found a slot at one site, which was undecided |
| [unfed-channel-never-starts](unfed-channel-never-starts.md) | A channel with no input yet could never start once its stores had moved or lost their disks |
| [unfed-playlist-names-missing-init](unfed-playlist-names-missing-init.md) | The playlist of a track that was never fed can name an init segment that answers 404 |
| [unfed-sites-keep-a-peers-mistake](unfed-sites-keep-a-peers-mistake.md) | Four seconds of one site's wrong time turned a channel into gaps for good, if the other two had no input |
| [unheard-commit-is-dropped](unheard-commit-is-dropped.md) | A control member dropped a lost change without an alarm if it never heard of the commit |
| [unheard-extension-called-done](unheard-extension-called-done.md) | The API answered "done" to an extension that no store had heard of, and the match ended at its old end |
| [unheard-until-called-done](unheard-until-called-done.md) | The API answered "done" to a later `until` that no store had heard of |
| [units-kill-nodes](units-kill-nodes.md) | Under the shipped systemd units, every store and packager was killed 4 s after it started |
| [unknown-deletion-listed](unknown-deletion-listed.md) | An ended channel's playlists listed deleted recordings while an archive was slow or silent |
| [unknown-track-airs-as-another](unknown-track-airs-as-another.md) | Uploads to `audio-es` aired on the track `audio` |
| [unmarked-restore-runs-the-old-plan](unmarked-restore-runs-the-old-plan.md) | Stores that were restored without `--restored` ran the old plan |
| [unread-spans-misjudged](unread-spans-misjudged.md) | Spans that a region's archive had not answered for were doubted too long, or not at all |
| [unread-spool-file-is-dropped](unread-spool-file-is-dropped.md) | One failed read of an encoder's spool lost that segment, unreported |
| [unread-terms-skip-notice](unread-terms-skip-notice.md) | A packager that could not read its archive's terms told the stores that a notice was over |
| [unreadable-file-keeps-secrets](unreadable-file-keeps-secrets.md) | A secrets file that could not be read kept its old secrets for good |
| [unreadable-file-not-read-again](unreadable-file-not-read-again.md) | A cluster file that was unreadable for a moment was never read again |
| [unreadable-recordings-still-counted](unreadable-recordings-still-counted.md) | An archive still counted when its claim could be read and a channel's recordings could not |
| [unrecorded-lead-narrows-the-hold](unrecorded-lead-narrows-the-hold.md) | After `recover`, a slow backlog held back too few slots of a source whose lead the plan lacked |
| [unsure-store-frees-nothing](unsure-store-frees-nothing.md) | While a region was down, a store that was new or had missed a cluster file freed only after both its peers |
| [untimed-statement-speaks-for-ever](untimed-statement-speaks-for-ever.md) | A channel that started while its encoders were cut off lost every slot until they were heard again |
| [unwritten-late-copy-shows-nowhere](unwritten-late-copy-shows-nowhere.md) | `status` was well while no region could write a late copy |
| [up-cannot-go-back](up-cannot-go-back.md) | `up` ignored an edit that undid another, and hung on ports that it had used before |
| [up-on-a-renamed-folder](up-on-a-renamed-folder.md) | `up` on a renamed folder started a new cluster in the old place, and listed the history as gaps |
| [upgrade-changes-slate-bytes](upgrade-changes-slate-bytes.md) | After the upgrade from the first release, slates that it listed had other bytes under the same URLs |
| [upgrade-finds-a-new-colour](upgrade-finds-a-new-colour.md) | During an upgrade from `c35a30af`, nodes disagree on the colour of some HEVC tracks |
| [upgrade-leaves-first-voters-unsettled](upgrade-leaves-first-voters-unsettled.md) | A channel whose first voters were still being settled at an upgrade needed `recover` |
| [upgrade-reports-shorter-retention](upgrade-reports-shorter-retention.md) | After an upgrade, a young archive reported a shortened retention though nothing had changed |
| [upgrade-rewrites-manifests](upgrade-rewrites-manifests.md) | An upgrade from `1de96a6f` changes manifests that viewers are playing |
| [upgrade-stops-expiry-for-a-day](upgrade-stops-expiry-for-a-day.md) | After an upgrade, a region deleted nothing for a day |
| [upgrade-strands-unseated-channel](upgrade-strands-unseated-channel.md) | A channel whose stores were being replaced before its start stayed off air after an upgrade |
| [upgraded-packager-copies-expired-spans](upgraded-packager-copies-expired-spans.md) | Just after an upgrade, a packager could copy spans that had expired in its region |
| [upload-keeps-an-old-booking](upload-keeps-an-old-booking.md) | After a booking changed, open streams and known init segments went by the old one |
| [upload-outlives-its-authority](upload-outlives-its-authority.md) | An endless upload went on after its authority was retired |
| [uploads-take-the-repairs-room](uploads-take-the-repairs-room.md) | Uploads took the room that is kept for repairs, when the next media file was made late |
| [vacate-refused-after-a-match](vacate-refused-after-a-match.md) | `place --vacate` was refused for good once a match from the cluster file was archived in that group |
| [valid-cpix-signatures-refused](valid-cpix-signatures-refused.md) | Some validly signed CPIX files were refused, so their channels never aired |
| [valid-rtmp-is-refused](valid-rtmp-is-refused.md) | Valid RTMP was refused, or ended a push that was on air |
| [validate-goes-by-the-clock](validate-goes-by-the-clock.md) | With an early source, `validate --running` passed a change that `apply` refused |
| [vanished-encoders-hold-the-archive](vanished-encoders-hold-the-archive.md) | Encoders that vanished held up the archives for their whole `keep`, though another was back |
| [verify-and-list-pass-a-lost-end](verify-and-list-pass-a-lost-end.md) | `archive verify` and `archive list` passed a recording that had lost its end, or all of it |
| [verify-calls-a-hold-nothing](verify-calls-a-hold-nothing.md) | `archive verify` said "nothing is recorded" of an ended channel that a hold kept |
| [verify-fails-a-late-source](verify-fails-a-late-source.md) | `archive verify` called healthy recordings broken if their source was late |
| [verify-misses-a-takedown](verify-misses-a-takedown.md) | `archive verify` passed an archive that had missed a takedown |
| [verify-passes-before-late-copies-move](verify-passes-before-late-copies-move.md) | After an archive was moved, `verify` passed before its late copies had followed |
| [verify-skips-the-plans-copy](verify-skips-the-plans-copy.md) | `archive verify` passed a damaged copy of the plan, and left archived channels out with no quorum |
| [versions-unseen-with-channel-retention](versions-unseen-with-channel-retention.md) | A bucket that keeps versions got no warning if only channels had a retention |
| [viewers-exhaust-packager](viewers-exhaust-packager.md) | Slow readers took a packager past its stated memory, and start-over on every channel got reloads refused |
| [wait-for-room-stalls-live](wait-for-room-stalls-live.md) | The wait for room stalled pairs that would have gone on publishing |
| [wait-for-the-disk-blamed-on-encoder](wait-for-the-disk-blamed-on-encoder.md) | An upload that waited for a hung disk was refused as stalled |
| [waiting-chunks-mixed-or-lost](waiting-chunks-mixed-or-lost.md) | Waiting for a second version of a chunk mixed two encoders' frames, and lost slots that had been whole |
| [wall-step-drops-waiting-frames](wall-step-drops-waiting-frames.md) | Frames that waited in the socket while the wall clock stepped were dropped at every site |
| [window-offers-a-takedown](window-offers-a-takedown.md) | An output's own window went on offering segments that were taken down |
| [windows-far-end-given-up](windows-far-end-given-up.md) | After an outage of all stores, a slot just behind the window can be given up while its only site restarts |
| [winner-marks-a-needless-pause](winner-marks-a-needless-pause.md) | A store that had just started, and had the best copy, began a needless DASH Period |
| [wiped-archive-does-not-refill](wiped-archive-does-not-refill.md) | A wiped archive did not refill, or stopped at one missing object, and `verify` passed |
| [withheld-entries-rewritten](withheld-entries-rewritten.md) | A withheld track's listed gaps got another key and init segment when its key came |
| [worse-copy-after-a-move](worse-copy-after-a-move.md) | A store seconded a damaged copy in its first slot after a move, just before its own whole one came |
| [wrong-clock-misdates-calls](wrong-clock-misdates-calls.md) | A control member whose clock was wrong misdated the calls that it took |
| [wrong-programme-beats-lagging-sites](wrong-programme-beats-lagging-sites.md) | A site with another programme aired while the other two lagged |
| [wrong-wrapping-key-unseen](wrong-wrapping-key-unseen.md) | Status missed a packager's wrong wrapping key until the match started |
