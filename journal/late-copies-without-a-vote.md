# Late copies without a vote

## Problem

A gap's [late copy](late-copies.md) was chosen by a second Paxos among the slot's own voters. Three open bugs had that one cause. The voters had to be [still running](bugs/late-copy-waits-for-stopped-voters.md).
Packagers collected only from their shares, so a channel's last late copy had to come [before it was archived](bugs/ended-channel-takes-no-late-copy.md), and archiving [waited a day](bugs/drained-store-delays-archiving.md) for any silent store.
Late copies were also about to become the ordinary way in which a silent encoder's media is kept.

The vote bought one thing: the same clip from every region, for ever. No promise asks for that.

## Options

They were weighed by argument, and only the last was built.

| Option | Why not |
|---|---|
| Hand the votes on to new voters, and record in the plan that a store takes no more | Two new formats, and the limit of age stays |
| Put an archived channel back into the shares for its late copies | A store that has dropped it would vote on it afresh |
| Keep late copies as plain files beside the media log | A second way to account for the disk, to check bytes and to erase them |
| **Each store offers its own copy, and archives keep them all** | |

## What was built

- **An object's name has its slot, site, digest and marks,** so writers cannot conflict, and a listing is enough to rank them. An earlier release's object has none of those and ranks first, so old clips keep their bytes.
- **A store frees its copy once two archives have it, or every region has answered.** It no longer looks at retentions, since [no archive deletes what a longer one lacks](bugs/longer-keeper-misses-an-outage.md).
  An archive used to report a copy that was past its retention as had. With copies of any age, two regions that keep a day would so have freed one that only a third wanted.
- **A store that cannot tell whether a slot is a gap takes the copy and says so.** The archive has the index, and drops it if the slot was published. That covers an archived channel, and gaps older than the 512 runs that a track remembers.
- **An archived channel lives in a store as one that has left its share:** a name, a fingerprint and init segments. Two packagers of each region ask every store for such channels, and look them up.
- **An encoder keeps its spooled segments of a channel that has left the plan,** and sends them as plain uploads. It used to delete them. A store's 404 says that the channel was deleted.
- **A full store's copy is fetched from its memory** by the archives, and no longer by its peers.
- **A slow clock's copies are kept and marked.** A backlog that gains nothing sends the same requests, so refusing them lost media, and using them showed wrong pictures. The editor now decides, with `--doubted`.
- **Nothing is offered until the version gate opens.** The record's layout is unchanged, so `c35a30af` and this release each read the other's held copies.

## Wrong guesses

- That archiving could simply stop waiting. A store that is away may hold the only media of slots whose outcomes it never learns, and it dropped those with the channel. It now offers every undecided copy first.
- That the catalog's reach would show what another region has. It leaves out late copies.

## Cost

- Archives hold up to three copies of a gap, where they held one.
- At first a copy was on one disk until an archive had fetched it. [That is mended](#a-second-site).
- A clip of a gap can change while copies still come.

Deleted: the ballots, choosing alone, abstaining, the mark of forgotten votes, stores' fetches of late copies, their message, the regions' aligning of copies, the stores' count of retentions, the wait `LateTurn`, and archiving's wait for one silent store.

`store/late` and `store/latecopy` went from 1,480 lines to 1,156, and from three waits to two. The product as a whole grew by about 200 lines all the same, since taking uploads for an archived channel, and sending them, is new work.

## Checked

In the simulator, 100 fresh seeds of each of the four scenes with late copies had no violation. On real processes, the two tests of media that comes after its match is archived each passed ten times.
Neither waits a day: that is played only against the store's core and the packager's, with simulated time.

## A second reading

A model that wrote none of this read it, and used it on real processes. It fixed two faults: a store [could be removed with late copies](bugs/removed-store-takes-late-copies.md), and a clip [could uncover a blackout](bugs/late-copy-uncovers-a-blackout.md).
The first fix adds one wait: `--can-stop` gives the archives two rounds to fetch what it finds.

| Tried, once each | Result |
|---|---|
| A rolling upgrade from `c35a30af`, with packagers first and with stores first. Copies were archived before it, held across it, or sent during it to a new store, an old one or all | Every clip was whole once the gate opened, and the old clip kept its bytes. An earlier run lost one slot, which an old store had refused with 400 as past its retention |
| Backlogs of six channels, live and archived, with parts, encryption, subtitles and a blackout, sent with one site down | Each clip had all 250 frames, and both regions had the subtitles. A takedown and the retention removed the objects from both archives. Stores' files were not searched |
| The longest keeper down until the other archive was full | That stopped recording, and recorded again about 6 s after the first region was removed. It was not played until the stores filled |

**The limits.** A steady old backlog and a slow clock send the same requests at the same times, so `--doubted` cannot be avoided, and nothing is lost.
That a copy was on one disk at first was a choice, since peers could fetch it.
The promises now say that a long outage of the longest keeper can fill the other archives, and then the stores. The alternative is to delete its only source.

**The replaced tests.** The simulator accepted any copy on a disk where it demanded a late copy, and now needs one that the store serves as such. A test of retention waited six spans, and waits three again.
Those that leave out regions which never ran assert what they did before.

**Traced later.** In the run with refusals, the outside encoder had gone silent but for old copies. A minute after the upgrade, its channel's gaps were being listed 88 s late. Old copies [can do that with no upgrade](bugs/paced-old-segments-set-the-time-back.md).

## A second site

Any upload is confirmed from one disk. But a second site fetches an ordinary copy at once, while a late one waited for an archive: about 2 s, or all of an outage or an upgrade. A lost disk then lost confirmed media.

| Option | Why not |
|---|---|
| Lockstep's encoder keeps its copy until an archive has it | It does nothing for outside encoders. Nor for the commonest late copy, which was confirmed as an ordinary one before its slot became a gap |
| Answer only once an archive has it | Each upload of a backlog would take 2 s, and an outage of the archives would refuse encoders that cannot resend |
| **A second site fetches it, as it does a repair** | |

A store offers each late copy to one store of another site until that answers that the slot is on its disk. Nothing is chosen, so there is still no vote.

- **A site's own copy wins a tie,** so two sites that were both sent the slot fetch nothing, and archives still get every site's. A worse copy gives way to a better.
- **A second copy has its first's verdict** on a slow clock. The receiver never saw the uploads, so it would have called them all genuine. If no verdict comes in `wait_for_site`, the copy is marked as doubted.
  The verdict first went only to the store whose turn it was. On real processes another had taken the copies, and held them for five minutes. Every store in reach now hears each offer, and one that still lacks the verdict asks for it, after one run in five had kept 12 copies waiting.
  The system test first took the disk before the verdict, and its clip lacked those copies, which were waiting at the second site. Guessing there could put a slow clock's pictures into clips, so the test now waits for the verdict.
- **The offer carries the init segment, and the name of a channel that is archived,** since the receiver may never have had that channel.
- **It needs no gate.** `c35a30af` skips the message and the record's new flag. So a copy is at two sites as soon as two stores are upgraded.

What is left is what an ordinary copy has: the time of one fetch, or of an outage of both other sites. A second copy is not copied again if the first is lost.
