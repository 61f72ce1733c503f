# The journal

Each entry gives a problem, the options that were tried, the wrong guesses and the choice. It describes the code of its day, and
its figures are of that day too. The [manual](../README.md#manual) has today's product, and [docs/performance.md](../docs/performance.md) today's figures.

## Bugs

| Entry | Holds |
|---|---|
| [bugs](bugs/README.md) | An entry for each bug, open or fixed |
| [facts-for-guesses](facts-for-guesses.md) | The bugs of `c35a30af` by cause, and what closing them cost |
| [cost-of-the-fixes](cost-of-the-fixes.md) | Lag, processor time and disk writes beside the first release |
| [cost-beside-1de96a6f](cost-beside-1de96a6f.md) | What the fixes since that release cost in processor time |
| [proofs-of-deletion](proofs-of-deletion.md) | Every place where a store deletes, frees or skips, and the proof that it has |
| [proofs-of-deletion-in-archives](proofs-of-deletion-in-archives.md) | The same for archives and their tools |

## Deciding a slot

| Entry | Decision and result | Replaced |
|---|---|---|
| [agreement](agreement.md) | A site's only message about a slot is its whole record, so one resend rule serves where Paxos has six. | Its clock, by told-not-guessing; its digest, by formats |
| [raft](raft.md) | Voting stays leaderless. The best tuned Raft ties on lag and writes less, so the target of half its lag was missed. | |
| [told-not-guessing](told-not-guessing.md) | Encoders state the time and what they owe, and silence counts in running time. Stores that are down or starved no longer make gaps of kept media. | |
| [one-gap-rule](one-gap-rule.md) | One status from each site and one pure rule decide a gap, in place of five messages and the reprieves. A steady channel sends no status. | |
| [rules](rules.md) | Each rule of timing was switched off in turn. Six went, two were merged, and the table says what fails without the rest. Half as many rules was missed. | |
| [restarting-holder](restarting-holder.md) | A site that was heard after a slot ended has Patience past the deadline, and a lender that failed is asked again. | |
| [repair](repair.md) | A site waits 250 ms for its own copy before it fetches. Fetching at once moved 155 to 183% of the published bytes. | For differing encoders, by routes |
| [prefetch](prefetch.md) | A store guessed that it would need a peer's bytes, and fetched them early. | Whole, by routes |
| [routes](routes.md) | Differing bytes stream from one site to a second by rule, and ballot 0 decides. The worst lag at a site's death fell from 2.1 s to 0.9. | Its transport and the third site's write, by store-cost; finding a sick site, by lag-through-a-loss |
| [what-aired](what-aired.md) | The leader records where stores have overrun a sooner end, so no interface reports what was only asked. Also extensions, keys after a recovery, and `--force`. | |
| [steady-time](steady-time.md) | Nodes count time by monotonic clocks, and follow a step only on evidence. A wrong time server ends no match and deletes nothing. | |
| [routes-by-time](routes-by-time.md) | Channels keep off routes that measured inputs, links and disks show to be slow. | |
| [sooner-suspicion](sooner-suspicion.md) | A peer is suspected as soon as its own record allows, and complete copies cross first. | |
| [a-ring-that-grows](a-ring-that-grows.md) | A store that is booked after its start enlarges its ring as the media arrives. | |
| [store-node-cuts](store-node-cuts.md) | Small copies share their reads. With huge pages, stores take 9 to 13% less, where the aim was half. | |
| [wake-ups-of-a-store](wake-ups-of-a-store.md) | Envelopes and flushes stay on the goroutine that has the work, and the runtime's monitor wakes less. Stores take 12% less, where the aim was a third. | |
| [huge-pages](huge-pages.md) | Nodes join the full parts of their heap into huge pages, which takes about a sixth off the time of a store's Go code. | |
| [spare-copies-unread](spare-copies-unread.md) | Small spare copies are dropped unparsed, and the ring holds only the live edge. A store's memory halves; its processor time misses the target. | |
| [hedges-and-spares](hedges-and-spares.md) | The third site fetches while a death is still being noticed, and stores read spare copies last. `standby` stays off. | Its spare copies, by spare-copies-unread |
| [lag-through-a-loss](lag-through-a-loss.md) | A lapse shuns a sick site as soon as a dead one, and spread preferences stay the default over `standby`. The target of 500 ms at p99.9 was missed. | Its tail and the late site, by late-and-spoiled-inputs |
| [late-and-spoiled-inputs](late-and-spoiled-inputs.md) | A route turns as soon as a copy is spoiled, and a site whose input lags only receives. With five times the drop-outs, steady p99.9 fell from 1,105 ms to 507. | |
| [many-small-channels](many-small-channels.md) | Why 4,000 channels failed: four stores were short of processors, and reserves held up small uploads. With 125 channels on 4 cores, one group had p99.9 of 0.7 s through faults. | |
| [full-size-runs](full-size-runs.md) | Six runs on 160 machines. At real size p99.9 through a loss fell to 0.7 to 0.9 s, but one run broke promise 5, and so did all three of 4,000 channels. | |
| [benches](benches.md) | A channel's three voters decide their successor. That one decision moves it, seats a store that forgot, and ends it. | Its founders, by first-voters |
| [seats](seats.md) | One admission serves a store that forgot and a channel that moves. | Its claims, fences and first voters, by benches |
| [stand-ins](stand-ins.md) | The old store votes until a move is committed, so a late new store costs no vote. | How it is committed, by benches |

## Falling behind

| Entry | Decision and result | Replaced |
|---|---|---|
| [short-window](short-window.md) | After a pause longer than the window, two marks let it start with three segments. Live is back in about 4 s, not 9. | |
| [backlog](backlog.md) | Background bytes grow into what a link has to spare, on both links, and make way as slots end. | |
| [catching-up](catching-up.md) | After a pause the live window comes first, copies at one site are repaired first, and a scrub looks for bad blocks. | Its batched fetches, by store-cost; its whole window after a long pause, by short-window |
| [falling-behind](falling-behind.md) | Repeated records are bounded, since a returning store spent its processor on them. | In part, by told-not-guessing |
| [overload](overload.md) | Slots wait while uploads are queueing, and small fetches share a connection. | Its waits, by told-not-guessing; its connection, by store-cost |
| [overload-feedback](overload-feedback.md) | A store that is behind says so, and late work gets only spare time. At 60% of a processor, 22 of 100 simulated stalls still end late; it was 98. | Its figures, by replies-and-arrears |
| [straight-path](straight-path.md) | A steady channel's slots take four moves, and the core reads less. It costs 0.7 of what it did, and the vote by rows is not built. | |
| [resting-chores](resting-chores.md) | A channel at rest does its chores once in a slot, and routes go round a store that may not vote yet. | |
| [turns-and-windows](turns-and-windows.md) | Work on many channels goes in turns of 3 ms, and slots that a short window leaves out wait for it. | |
| [backlogs-and-priorities](backlogs-and-priorities.md) | A waiting backlog is not polled, a pause is filled from the offers that are there, and overload waits at the encoder in order of priority. | |
| [congestion-collapse](congestion-collapse.md) | Past its limit a store gives its timers a fixed share, some channels stall so that the rest stay on air, and archives and repairs make way. | |
| [replies-and-arrears](replies-and-arrears.md) | A store tells its encoder which of a backlog it needs, and tells others how far behind it is. Simulated stalls that end late fell from 12 of 100 to 2 of 1,000. | |
| [starved-encoders](starved-encoders.md) | An encoder whose connection is open is slow and not dead, and is waited for. Starving the encoders had made 3,335 gaps in one drill. | By silent-encoders |
| [late-slots](late-slots.md) | Late slots pass over a site whose last fetch failed, and take over a ballot whose leader has gone. A lender is asked for its init segment. Five rare kinds of lateness are understood and remain. | |
| [folding-a-backlog](folding-a-backlog.md) | A store that cannot decide writes its old open slots into ledger files. After an hour alone it has 1.5 times its steady heap. | |

## Disks and formats

| Entry | Decision and result | Replaced |
|---|---|---|
| [votes-log](votes-log.md) | Votes have their own file of frames, with checkpoints, which tells a torn write from damage. | |
| [checkpoints](checkpoints.md) | A snapshot is taken a few channels at a tick, and written beside the log. | |
| [media-log](media-log.md) | Media goes into one log as it arrives, by direct writes from a ring. A slot's end leaves one chunk to sync. | |
| [disk-pressure](disk-pressure.md) | Bytes and outcomes are freed apart, spare copies go in a fixed order, and a failed read deletes nothing. | Its last step, by [full-disk-leaves-one-archive](bugs/full-disk-leaves-one-archive.md) |
| [room-to-finish-a-span](room-to-finish-a-span.md) | Later spans never get the room that the first undecided ones need, so full disks empty with no gap. | |
| [formats](formats.md) | Records and messages can grow, a digest resists collisions, and each outcome names its init segment. | SHA-256, by store-cost |
| [ingest-cost](ingest-cost.md) | The first release took small segments at about twice the rate of a receiver that never syncs. | Its figures, by ingest-adapter and store-cost |
| [store-cost](store-cost.md) | Bytes cross on trunks, digests are BLAKE3, and the third site holds a reserve. A published byte costs three writes, not four. | Its figures for ingest, by store-bytes |
| [store-bytes](store-bytes.md) | Archives read from a longer ring that is loose, and uploads have a lean loop. Half the release's time is still missed. | Its ring, by spare-copies-unread |
| [upload-streams](upload-streams.md) | Lockstep's encoders multiplex their uploads, and stores save and answer them in batches. Small channels cost a fifth less, and the targets are missed. | |
| [store-ceiling](store-ceiling.md) | Flat out, parsing waits for the core's lock. A small cluster pays a fixed cost for the control log, whose idle leader now repeats itself less. | |
| [stores-on-a-host](stores-on-a-host.md) | A large host runs one store process for every two cores. They divide its room, and pairing them across sites gained nothing. | |
| [format-version-5](format-version-5.md) | One new version for every fact that is now recorded | |
| [oldest-peer](oldest-peer.md) | Only the last release runs beside this one, and older clusters stop all their nodes together | |

## Sources and encoders

| Entry | Decision and result | Replaced |
|---|---|---|
| [source](source.md) | The source sends each channel's fewest streams in shared, signed datagrams: 0.17 cores for 400 channels. | |
| [encoder](encoder.md) | The stand-in keeps frames' tokens, and makes the bytes again for each try. | Its keeping and resending, by courier |
| [courier](courier.md) | The stand-in keeps three minutes and states what it owes. Its sites differ in ways that a decoder notices. | Its resending of a whole backlog, by replies-and-arrears |
| [chunk-streaming](chunk-streaming.md) | Segments are uploaded while they are made. At real size median lag fell from 647 to 139 ms. | |
| [silent-encoders](silent-encoders.md) | No store reads an encoder's connections. Silence gives gaps on time, unless the channel has `wait_for_encoder`. | |
| [encoder-spool](encoder-spool.md) | An encoder saves the segments that are held up, so that they outlast a restart and `keep`. | |
| [feed-on-disk](feed-on-disk.md) | A feed's bytes are kept until they are on air, and a backlog is encoded from disk. | |
| [ingest-adapter](ingest-adapter.md) | Every upload is rewritten into the channel's own form, so that real encoders' habits need no second path. | |
| [ffmpeg-recipe](ffmpeg-recipe.md) | The recipe leaves a loss as a hole. ffmpeg's defaults hide one in four places. | |
| [contribution-feed](contribution-feed.md) | Our encoder never shows ffmpeg a loss. Each unbroken piece of a feed gets its own, and a slot is complete only within one. | One ffmpeg for all streams, by choosing-streams; following a feed's look, by converting-feeds |
| [events-that-run-themselves](events-that-run-themselves.md) | The log's leader starts and ends an event by changing its keys, on silence that the encoders have counted. | |
| [one-push](one-push.md) | Encoders fetch a venue's push from whichever gateway has it, so a gateway needs no plan. | |
| [concealment](concealment.md) | A feed that conceals shows ffmpeg its losses, and fills the slots in which it begins and ends. | |
| [joining-time-bases](joining-time-bases.md) | Runs are held while a sender may return, and encoders tell the voters where the old pictures end. | |
| [copying-and-presets](copying-and-presets.md) | The voters put a copied feed's keyframe on a slot's start, and ffmpeg only repacks its frames. | |
| [choosing-streams](choosing-streams.md) | A channel takes the programme and sounds that its file names or that alone fit, and otherwise none. Each stream has its own ffmpeg. | |
| [deciding-anchors](deciding-anchors.md) | The voters replace one bounded record of anchors and switches by Paxos. Encoders only describe their time bases, and stores judge them. | |
| [following-anchors](following-anchors.md) | A feed with nothing to make runs through a delay line, so the encoder can obey a decision about slots that are already past. | Encoding both inputs all the time |
| [marking-pictures](marking-pictures.md) | Sites compare the timestamps of the same pictures, since timing cannot tell a restamped feed from a delayed one. | |
| [cues-by-input](cues-by-input.md) | Encoders state every hearing of both inputs' cues, and stores choose by the input that has the slot. | |
| [provenance](provenance.md) | A copy's input and offset are decided with its bytes, and a row is published with the tracks of only one. | Binding each store to one input in a slot |
| [one-input-at-a-time](one-input-at-a-time.md) | Cues come from the active input alone, and a site with its own encoding declares its delay. | |
| [outputs](outputs.md) | A long window is made from the folded history, a delay counts back from the agreed edge, and a blackout is read from the record. | A row for each slot; trusting the plan |
| [best-copy](best-copy.md) | Encoders state evidence of their input. Stores send it ahead of their offers, and a site that loses keeps its offer for the winner's bytes. | |
| [converting-feeds](converting-feeds.md) | The encoder converts to the declared format, and a second ffmpeg takes over in mid-slot at a change. | |
| [which-sound-is-which](which-sound-is-which.md) | A language and a role do not identify a sound. | |
| [keeping-until-two-sites](keeping-until-two-sites.md) | An answer says whether one disk or two sites have a segment, and Lockstep's encoder keeps it until two do. | |
| [reading-rtmp](reading-rtmp.md) | The gateway reads RTMP's chunks and tags itself, and passes over what it does not use. | |
| [staying-ahead](staying-ahead.md) | A channel whose feed catches up stays ahead of the clocks, so that no picture lands on a slot that has aired. | |

## Manifests and viewers

| Entry | Decision and result | Replaced |
|---|---|---|
| [freshness-rule](freshness-rule.md) | A packager answers once two sites have no vote above its edge on any one track. | |
| [leases](leases.md) | Stores grant leases, so most requests wait for no round trip. The question alone is the fallback. | |
| [caches](caches.md) | A cache puts a period in its key. An ordinary one-second cache sent 20,000 answers back in 16 s. | |
| [gaps-in-players](gaps-in-players.md) | HLS marks gaps and where to start; DASH gives them Periods. Some cases still need settings or the slate. | |
| [pauses-in-dash](pauses-in-dash.md) | A mark that is decided with a slot starts a Period, so the MPD does not wait for a pause's backlog. | |
| [truthful-manifests](truthful-manifests.md) | Manifests describe the real codecs, languages, peaks and init segments. HLS has no discontinuity at a change of init. | |
| [order-of-adaptation-sets](order-of-adaptation-sets.md) | An MPD lists first the sets that every player keeps, since dash.js finds its own by place. | |
| [parts](parts.md) | A part is a small slot, joined only in the origin. hls.js is 1.6 s behind the source. | Its costs, by cost-of-a-part |
| [lost-parts](lost-parts.md) | A lost part keeps its segment's deadline. A shorter one spared players a stall, and made avoidable gaps. | |
| [cost-of-a-part](cost-of-a-part.md) | A segment's parts share an upload, and small live fetches share a request. Parts cost about twice what none do. | |
| [event-loop](event-loop.md) | Our own event loop serves viewers: three times `net/http`'s playlists, and under 1 KiB for a held reload. | Its leaving TLS to `net/http`, by viewers-tls |
| [viewers-tls](viewers-tls.md) | TLS and HTTP/2 run in the loop too, at 2.7 times the playlists, and a door refuses handshakes that would make others late. | |
| [rewinds](rewinds.md) | Rewinds have their own resources, slow refusals and only spare time. | |
| [trick-play](trick-play.md) | An I-frame is cut from its segment when it is asked for, so no format changed and old recordings have them. | |
| [ad-breaks](ad-breaks.md) | Each slot's outcome repeats the breaks that touch it, and stores tell each other the cues that they hear. There is no cue track and no second protocol. | |
| [a-packager-that-knows-nothing-yet](a-packager-that-knows-nothing-yet.md) | It needs proof before it gives a key, and waits before it refuses a segment. | |
| [cutting-at-splices](cutting-at-splices.md) | Outcomes record where a copy can be cut. DASH lists every piece, and HLS moves a boundary, since no count of added segments can be agreed. | |
| [slates-and-thumbnails](slates-and-thumbnails.md) | Both are chosen in the presentation record. The command line codes a slate once, and packagers decode thumbnails on demand. | |
| [content-steering](content-steering.md) | Manifests only name a token's parameter, so viewers share them. Each player needed its own form. | |
| [breaks-from-neighbours](breaks-from-neighbours.md) | No rule of voting makes neighbouring slots agree on a late cue, so playlists pair the tags by the segment before. | |
| [subtitles-wait](subtitles-wait.md) | Each text track has one declared wait, and later subtitles are late copies. Three forecasts went. | |
| [subtitles](subtitles.md) | A text track is decided as any other, but gives up with the pictures. Its gap is an empty segment that no manifest shows. | Its waits, by subtitles-wait |
| [lanes-and-blocks](lanes-and-blocks.md) | Live bodies and rewinds are made in separate lanes, each bounded in bytes. Long playlists keep their compressed blocks. | |

## Archives

| Entry | Decision and result | Replaced |
|---|---|---|
| [holdings](holdings.md) | Every guard and tool asks the stores what they may not free, and a new voter copies what is not archived. | |
| [archive-format](archive-format.md) | One object for each track and span, and a chain of indexes that any packager may extend. | That the newest index proves all, by archive-proof |
| [archive-load](archive-load.md) | Channels write at different moments, within a budget of bytes and a pace. | |
| [archive-cost](archive-cost.md) | Requests to buckets run on their caller's goroutine, stores prefetch their log, and archives read round a store that is behind. Half the cost was missed. | |
| [archive-proof](archive-proof.md) | An archive has a claim with an id, mends itself, and waits a day before a shorter retention. | |
| [archive-catalog](archive-catalog.md) | The log says what each region wants and owes, under one mark that only rises. It replaced the archives' notes. Archived channels are visited, and have no workers. | |
| [freeing-by-reports](freeing-by-reports.md) | Stores free only the ranges that archives have verified, by terms that the reports carry, and say what they keep below their low watermarks. | |
| [spread-archives](spread-archives.md) | A channel's name chooses its place, and the archive's id is a hash of the places' own. | |
| [rights](rights.md) | Two seals decide a takedown, and archives put zeros in its place. Holds stay below the retention's mark. | |
| [clip-api](clip-api.md) | Packagers make the API's clips in two passes, with no disk and at a bounded rate. A 20 s highlight is ready 0.1 s after its last slot. | |
| [late-copies-without-a-vote](late-copies-without-a-vote.md) | Each store offers its own late copy at any age, archives keep every site's, and clips rank them. | |
| [late-copies](late-copies.md) | The media of a gap gets a second decision that nothing waits for, and an archive object of its own. Only clips use it. | |

## Scale

| Entry | Decision and result | Replaced |
|---|---|---|
| [packager-cost](packager-cost.md) | A channel cost a packager about a millicore, whatever their number. | Whole, by scale-on-one-machine and homes |
| [scale-on-one-machine](scale-on-one-machine.md) | The first release ran 4,000 channels on one machine within 1.2 times the cost of one at 400, in two runs of three. | |
| [homes](homes.md) | Two packagers of a region follow a channel, and the rest are guests. Each byte enters once, not 2 to 8.6 times. The aim for processor time was missed. | Spooling every fetched segment, and its processor figures, by packager-wakings |
| [packager-wakings](packager-wakings.md) | Reused buffers, a spool for only what the cache drops, and timers on one beat. Packagers take 0.44 to 0.96 of the first release's time; the aim was half. | |
| [packager-wake-ups](packager-wake-ups.md) | One processor until it is full, rows that ride on heartbeats for proxies with no viewers, one link for two packagers, and changes of plan that gather. 48 packagers take 0.63 of their time, and the mix's 0.85. | |
| [work-that-grows-with-the-cluster](work-that-grows-with-the-cluster.md) | Health probes, changes of plan and idle links each cost less. A store's lock fills mainly when its holder waits for a processor. | |
| [one-object-for-a-span](one-object-for-a-span.md) | It would save 1 to 7% of a packager and not play, so it was not built. Smaller changes gain about a tenth, and up to half of the memory; the aim was 0.65. | |
| [aged-archives](aged-archives.md) | Listing an old archive in S3 cost a packager 0.2 cores, and now costs 0.02. The mix gained a few percent; the aim was half. The archive's format stays. | |
| [serving-cost](serving-cost.md) | Few workers run the event loops, which doubles playlists for each core on a large machine. A row is one fetch. The aims for a packager's processor time were missed. | |
| [serving-encrypted-channels](serving-encrypted-channels.md) | Cheaper writes to S3 and fewer walks save packagers 7%, which misses the aim. Full workers get help, which restores the peak rate. Fewer renewals of leases gained nothing. | |
| [placement-by-load](placement-by-load.md) | Bookings and nodes' reports place, refuse and even out channels. A starved packager hands over, but viewers who stay on it still wait. | |
| [lossy-links](lossy-links.md) | A stream is striped over as many connections as the kernel's windows call for. Live holds at 3% loss under Reno, where 0.1% stopped it. | |
| [slow-control-disk](slow-control-disk.md) | A member with a slow disk gives up the lead and passes its calls on. Bookings' p99 falls from 4.7 s to 0.6. | |
| [groups](groups.md) | A `group` key divides the nodes. Among simulated peers, a store has ten links at 400 channels and at 40,000. | |

## Operating

| Entry | Decision and result | Replaced |
|---|---|---|
| [tiebreaker](tiebreaker.md) | A third site with no encoders votes as any other, and takes media only while one is out. Its link must be twice as wide. | |
| [first-start-and-chart](first-start-and-chart.md) | An empty store formats itself only if no node or archive has a plan. | |
| [former-holders](former-holders.md) | The plan records each store or encoder that has lost a channel, until it says that it holds nothing more. | Guesses at who may have had it |
| [channels-own-time](channels-own-time.md) | The plan records how far each source is from the clocks, and every change is dated by that. | |
| [configuration](configuration.md) | One file, in which every change names a future time. | That each node believes its own, by changes-of-plan |
| [control-log](control-log.md) | Members on hashicorp/raft, with a floor on votes and packagers as witnesses, so that an old disk loses no change. | |
| [copies-of-the-plan](copies-of-the-plan.md) | Exports and images name their cluster, position and cover, and one function compares them. An export is merged against its own revision. | |
| [changes-of-plan](changes-of-plan.md) | Outcomes decide ends and ladders, every voter applies a distrust, editions spread the file, and a living store hands its channels over. | When a file is in force, by groups; ends, moves and ladders, by benches |
| [links-and-credentials](links-and-credentials.md) | Links are frames on mutual TLS that never block a sender. Certificates are checked again while a connection lasts. | |
| [users](users.md) | A certificate has one of three roles, and the plan revokes a name for good. | |
| [plan-in-the-log](plan-in-the-log.md) | A change is validated once, on the channels that it touches, and commits if all that it read still holds. | |
| [switching-to-the-log](switching-to-the-log.md) | An upgraded cluster imports its plan by itself, a host's file gives only its settings, and commands that read need no quorum. | |
| [first-voters](first-voters.md) | The entry that creates a channel names its first voters. A store drops a channel that leaves its share, and the log opens the version gate. | |
| [version-four](version-four.md) | The log opens the version gate, and each slot's record says how it is rendered, so an upgrade is safe in any order. | |
| [old-bugs-under-the-log](old-bugs-under-the-log.md) | Where the fault behind each bug of the cluster file is tried now. | |
| [tests-replaced-at-the-switch](tests-replaced-at-the-switch.md) | A second reading of the tests that went or changed with the log and the catalog. Two lost safeguards came back. | |
| [looking-channels-up](looking-channels-up.md) | How a packager serves the channels that are not in its share |
| [console](console.md) | The console makes each change with its user's own credential, and its server searches and pages the wall. | |
| [monitoring](monitoring.md) | Whoever asks gathers the status from every node, and one pure function judges it. | |
| [running-locally](running-locally.md) | Local clusters are real processes, and `up` formats only when everything is empty. | |
| [naming-channels](naming-channels.md) | A series names a channel only while it is in trouble, ten at most. The entry also has `check`'s unfed channels and the access log. | |
| [where-libraries-differ](where-libraries-differ.md) | Raft's heartbeats, Canonical XML, a role's keys, parameter sets and name servers | |
| [release-numbers](release-numbers.md) | Version numbers, a short changelog, and where players begin with `start=` |

## Testing

| Entry | Decision and result | Replaced |
|---|---|---|
| [simulator](simulator.md) | The pure cores run on a seeded clock, network and disk. The entry lists the holes that this found, and those that it missed. | |
| [judge](judge.md) | Observers record, and a judge with its own arithmetic gives the verdict afterwards. | |
| [drills-at-10000](drills-at-10000.md) | Every machine works from one timetable, which also fixes the channels that come and go. What limited the source and the judge. | |
| [friday-night](friday-night.md) | The runs of 3,000 and 10,000 channels, and what they broke. | |
| [groups-on-separate-machines](groups-on-separate-machines.md) | One group, five and twenty on rented machines, whose hosts steal time. | |
| [where-the-time-goes](where-the-time-goes.md) | Each phase of a slot at full size, beside the limit. The tail is stores whose one lock is full. | |
| [tail-at-full-size](tail-at-full-size.md) | The same table before and after the work on slow stores. Cost follows wake-ups and links, and the 75 ms were the source's. | |
| [drills](drills.md) | Faults of links come from TCP relays, so a drill needs no root and no hooks in the product. | |
| [separate-machines](separate-machines.md) | Runs on virtual machines with power loss and partitions, the failed ones included. | |
| [audits](audits.md) | A model that has read no source audits each release with its own checker. The entry lists what that found, and how the checker changed. | |
| [review](review.md) | A model read the code against the specifications that it relies on, and found wrong answers that the tests shared. | |
| [baseline](baseline.md) | The first build that did the whole job: a median lag of 295 ms at 400 small channels. | |
| [first-release-figures](first-release-figures.md) | What the first release measured against the baseline, at 4,000 channels and in ingest, with matching encoders. | |
| [layout-and-words](layout-and-words.md) | No two folders import each other, and coined words gave way to the ordinary ones. The entry has the table, for reading older entries. | |
| [store-in-parts](store-in-parts.md) | The store is layers of parts that own their state, under a root of 28 files where there were 97. The entry says what stayed there, and what the split costs. | |
| [one-way-each](one-way-each.md) | "Spare", "hold" and "witness" have one meaning each in the store. Its four large mechanisms were not merged, and a store of 21,000 lines was missed. | |
| [mending](mending.md) | The leader assigns a failed node's channels to others of its site, on the word of more than itself. A site's stores share one least pace of repairs. | |
| [overworked-stores](overworked-stores.md) | A store whose one lock is nearly always taken sheds channels to those that have time, and its encoder no longer adds to its work. | |
| [slow-machines](slow-machines.md) | Each node samples how long it waits to run. A slow store or encoder gives up all its channels to much quicker ones, with notice, also while a site is away. | |
| [doing-less-when-behind](doing-less-when-behind.md) | A store says how far it is behind. Slots wait for it and hold no ballot, crowds stay out of the queue for its lock, and it stands aside. | |
| [moving-off-lagging-stores](moving-off-lagging-stores.md) | Peers report late slots, and a share of the channels moves with no notice. Stalls alone no longer move anything. | |
| [move-or-repeat](move-or-repeat.md) | Standby voters have a safe form, and are not shipped. In a simulator they gained about as much as moves, and both less than a slow store that does less. Only the two together hide long stalls. | [repeat](../experiments/repeat) |
| [uploads-follow-voters](uploads-follow-voters.md) | Stores state who votes, and the encoders of Lockstep upload there, however late a move is. | |
| [runs](runs.md) | An encoder names its run, so a store need not guess whose chunk it has. A copy that was joined on trust ranks last. | |
| [refusing-at-ingest](refusing-at-ingest.md) | A store refuses frames whose encoder or init segment it would have to guess. | |
| [feed-addresses](feed-addresses.md) | An address is parsed once and strictly, and channels subscribe to a shared socket only around their time on air. | |
| [declared-formats](declared-formats.md) | A track's format is declared or agreed, and recorded, so no store infers a slate's. New fields of outcomes wait for one version gate. | |
| [keys-in-the-record](keys-in-the-record.md) | A slot's record has the one key set that is in force, so keys need no agreement of their own. | |
| [when-a-blackout-has-begun](when-a-blackout-has-begun.md) | Two voters vouch for a blackout's first segment, and no slot waits for that. | |
| [encryption-in-packagers](encryption-in-packagers.md) | A region's first owner encrypts each slot once, and an init segment is named with its key. | |
| [declared-events](declared-events.md) | The MPD declares in-band events from the plan, since a Period cannot gain them later. | |
| [hlsjs-stall-after-a-switch](hlsjs-stall-after-a-switch.md) | A freeze of 3.7 s with parts is hls.js's own, and a setting avoids it. | |
| [outside-parsers](outside-parsers.md) | The audit reads segments with mp4ff, and colours are read with mediacommon. | |
| [promises-compared](promises-compared.md) | Each promise, judge and fault test that was loosened: what has been restored, and why the rest has not. | |
| [everything-run-again](everything-run-again.md) | The known reproductions, the drills and fresh seeds on one commit, with each failure and its cause. | |
| [seen-and-not-traced](seen-and-not-traced.md) | A lasting pause and some gaps were each seen once. | |
| [receipts-for-the-judge](receipts-for-the-judge.md) | The judge excuses frames that the network lost, and none that an encoder did. | |
| [spread-epochs](spread-epochs.md) | New channels are dealt one of eight epochs, so that they do not queue for one instant. | |
| [a-sites-return](a-sites-return.md) | A returning store asks one peer for the rows that it missed, and no longer tells both of every open slot. | |
| [cheaper-rig](cheaper-rig.md) | The drill's own cost fell by a fifth, not to a third. 3,000 channels do not fit on 32 cores. What a site's return costs. | |
| [starved-stand-ins](starved-stand-ins.md) | The gaps of an overloaded start were datagrams that stand-in encoders dropped. They now read without the node's lock, and the judge is told of any drop. | |
| [the-mix-measured](the-mix-measured.md) | With every change together, spread epochs nearly halve the lag and memory is a third. Processor time has fallen by 7 to 15%. | |
| [earlier-figures](earlier-figures.md) | The figures of earlier builds, with their methods and targets, as the manual gave them. | |
| [the-last-figures](the-last-figures.md) | Every run behind the manual's figures. The p99.9 through a loss is under 0.4 of the first baseline's, and the targets for processor time, one epoch and a pause are missed. | |
| [loosened-tests](loosened-tests.md) | A second reading of nineteen loosened tests. Eight are put back, and six open bugs show by them. | |
| [room-for-real-time-tests](room-for-real-time-tests.md) | Browser tests failed for want of processor time. Each now has cores of its own, and no two crowded packages run together. | |
| [cost-of-the-fixes-in-0.6](cost-of-the-fixes-in-0.6.md) | Three runs of the mix in turn show no cost in lag or cores. | |
