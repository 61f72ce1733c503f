# Retention for a channel, holds and takedowns

**Problem.** An archive had one retention for all its channels, nothing could outlast it, and nothing could be withdrawn early. Deleting objects by hand did not work
either: the patrol copied them back from another region, as it is meant to. What there was could only be learned by reading every byte.

## Who decides a takedown

| Option | Against |
|---|---|
| A key in the cluster file | Editions are made to be undone: `apply` takes a file back, ties drop one, and an older file is a legal change. Files that differ between hosts are not handed on. An edit needs no confirmation. |
| A decision of the bench, as for an end | Benches decide what comes next, and a store that voted on old slots may be gone. It would change the protocol and the model for something that conflicts with nothing. |
| Marks written by the command into each archive | A region that is away, or wiped later, has none. Stores and caches never hear. |
| **Two seals, and a set that only grows** | A second small thing to keep on disk. |

An end needs ballots because two ends conflict. Two takedowns never do, so the seals alone are left: a store that has sealed and sees a seal at another site has the fact, and anybody may pass it on.
A seeded test has four stores seal, gossip and lose disks in any order. It is not in the simulator or the model, since no vote depends on it.

News rides on the report about the cluster file that every node fetches each second, as a digest that is left out while there are none. So a cluster without takedowns sends nothing more.
It pays one listing when a packager claims its archive, one read for each edition, and a round of reports when a packager starts.

The live window is judged by the stores, from the source's time and their newest outcome, and not by the operator's clock. Read strictly, "older than the live window" would protect an ended
channel's last window for ever, and a whole match is the likeliest takedown. So there the window moves on with the clock.

**Inside a hold it is refused.** Letting the takedown win would destroy what somebody had asked to keep. Hiding the range but keeping its bytes would make "erased" mean two things.
Refusing costs one `apply`, and makes one person answer for both.

## Erasing

| Option | Against |
|---|---|
| Delete the objects, and rewrite the indexes with gaps | Indexes are compared between regions and with outcomes, so a late region would raise the alarm. Edges inside a span need a rewrite anyway. Every mender would need to know. |
| **Zeros in place, as for a salvaged segment** | It frees no space before the retention does, and writes as much as it erases. |

With fillers no index changes, nothing is missing, and regions end up with the same files. Every write passes through one function that gives the filler without asking any source,
so an archive is safe even when its only sources have not heard. A write under way is the remaining race: it fails at its next segment, and the stall timeout bounds the time after its last.
So a pass that finds nothing, two timeouts later, is proof, and only that one is noted.

Stores do not erase early. A media file holds every channel's segments of a few seconds, so erasing minutes of one channel would rewrite minutes of all, to gain at most a `retention`, which is ten minutes as a rule.
They withhold the copies instead. Reading the floor's rules showed that this was not enough: the last windows of an ended channel stay for as long as it is in the file. Those are now given up when they expire.

## Holds

Retention leaves a mark, "all below is deleted", on which the patrol, the filler and every read rely. Stopping the mark at the oldest hold would have left every later deletion looking like a hole.
The mark therefore goes on, and held spans stay below it. Reads needed no change, since the mark only explains an object that is not found.

Mending did. Below the mark, missing and expired look alike, and a hold that came too late must not be an alarm for ever. So a second patrol wants only those held spans that some region still has.
The price is that a held span which every region loses whole is listed as expired, with no alarm. A hold that starts inside a run of gaps keeps that run's index, which may begin long before it.

Taking a hold out deletes as surely as a shorter retention, so it gets the same day's notice, recorded in the archive.

## Results

One run with real processes on a busy machine, one small channel, three segments: every running node had the takedown 1.1 s after the seals, and three archives had erased it after 1.6 s.
A packager that had been killed beforehand gave 410 as its first answer. Nothing was measured for long ranges, or on S3.

A reading of the code found one fault that the tests had missed. The eraser built each object's name from the channel's end, which a packager that hears no store does not know. It would have
passed over the last span and noted the takedown as erased. It now finds objects by their first slot.
