# Where Friday night's time goes

This is the main job at full size: 10,000 channels with spread epochs, on 216 rented machines. [The runs and their method](groups-on-separate-machines.md#twenty-groups) are described with those of fewer groups.

## How it was measured

- **Phases.** Every store and packager was asked, on its own machine, when one channel in 19 had passed each step: `status --slot` uses the same answers. Times are in ms after the slot's end. Clocks agree within tens of ms.
  A slot that was still undecided about 30 s after its end is missing here, so the worst figures are too low. The judge's are given beside them.
- **Machines** come from the kernel's counters every 5 s. A store's lock is busy for the rate of `lockstep_store_turn_seconds_sum`, which includes any time that its holder could not run.
- **The limit** is the quickest input (40 to 60 ms late), one way to the next site, two syncs of about 1 ms, and the quickest way to a region. That is about 75 ms with three sites, and 105 ms without Brennan Point. It leaves no time for a copy's bytes, since those can cross as they arrive.
  The slot in which a site dies must also find that out, which took the floor's program 380 ms. That program's processor time was 0.37 of 0.4.0's on one quiet machine, which is 31 cores for this load.

## The first table: `e02d4419`

| | No site lost, 5 to 68 s | Brennan Point away, 60 s | 30 s from its return |
|---|---|---|---|
| **Limit** | 75 | 105 | 75 |
| **Listed, by the judge:** median; slowest 1%; last | 200; 9,484; 123,270 (from 35 s) | 333; 55,588; 126,211 | 666; 63,911; 126,211 |
| **Slots:** half; 90%; 99%; last | | | |
| First complete copy | 95; 165; 631; 13,010 | 94; 128; 175; 4,456 | 200; 1,724; 15,611; 25,187 |
| First decided | 160; 307; 3,598; 25,415 | 282; 4,333; 18,873; 33,687 | 502; 8,922; 20,930; 33,578 |
| Listed in a region | 181; 343; 4,016; 26,721 | 310; 4,398; 20,997; 33,576 | 546; 11,671; 24,113; 33,569 |
| **Machines, each by its median slot:** half; 90%; last | | | |
| Stores that have the first copy | 101; 146; 249 | 98; 126; 143 | 226; 900; 4,859 |
| Stores know the outcome | 177; 244; 8,982 | 286; 2,853; 12,634 | 1,262; 9,152; 20,962 |
| Packagers have listed it | 185; 213; 271 | 323; 368; 489 | 522; 1,654; 3,619 |
| **Stores' machines,** % of their cores' time | | | |
| Computing: the store's own code | 13 | 17 | 17 |
| The store in the kernel: sending, files and waking threads | 7 | 8 | 8 |
| Sending: the machines' tunnels | 12 | 14 | 14 |
| Waiting for the disk | 2 | 2 | 2 |
| The stand-in encoder; all else, such as interrupts and kernel threads | 6; 10 | 7; 13 | 10; 14 |
| Stolen by the host | 16 | 11 | 11 |
| Idle: waiting for the next slot, a peer or the lock | 34 | 27 | 23 |
| **Packagers' machines:** own code; kernel; tunnels; mock archive; all else; stolen; idle | 12; 6; 7; 8; 6; 21; 40 | 13; 7; 8; 5; 7; 19; 42 | 14; 7; 9; 5; 8; 17; 41 |
| **A store's lock is busy,** %: median; 90%; most | 27; 51; 84 | 44; 75; 88 | 62; 84; 89 |
| **Why the last were last:** % of the slots that took over 1 s (and of all slots) | | | |
| More work: one of its stores had its lock over 65% busy | 72 (8) | 82 (28) | 91 (75) |
| Otherwise, a slower machine: one had a quarter of its time stolen | 15 (38) | 1 (5) | 0 (2) |
| Decided in time, and late at a packager | 8 | 0 | 2 |
| None of these | 5 | 17 | 7 |

In four stores' profiles, the network was 7 to 12% of the process, files 1 to 15%, and the rest of the kernel 12 to 31%. A sync of the votes took 1.3 ms. Stores' threads waited for a core 1.6 times as long as they ran.

## What it says

The typical slot takes 2.4 times the limit. Half of that time has gone before any store has a copy, and a region adds only 20 ms. **The job is lost in the tail, and the tail is stores whose one lock is full.**
No machine was out of cores on average, and disks did not matter. A slow host by itself made few slots late.

The cure for slow hosts made it worse. The median machine lost 11% of its time to its host, and one in ten over 31%. The cluster emptied 23 of 120 stores, some for stalls of 5%, and gave their channels to stores that had cores to spare but no room in their lock.
One went from 285 channels to 513. The loss of a site then made every slot wait for both of its stores, and the return added the catching up.

So the work is to move less and to better takers, to keep a full store from doing less useful work than a busy one, and to give the lock less to do.

## The second table: `058e4844`

Stores now [shed channels by their lock's time](overworked-stores.md), slow hosts are left less readily, and [some chores are cheaper](work-that-grows-with-the-cluster.md). The machines were others, and lost a little less time: 9% at the median, and 21% for one in ten. So the gain is not the changes' alone.
This is the run that lost the same site, which was also **the best of four.** [Another entry](groups-on-separate-machines.md#the-last-runs) has them all, and [a later one](tail-at-full-size.md) the next tables.

| | No site lost, 5 to 68 s | Brennan Point away, 60 s | 30 s from its return |
|---|---|---|---|
| **Limit** | 75 | 105 | 75 |
| **Listed, by the judge:** median; slowest 1%; last | 158; 287; 1,501 (from 35 s) | 173; 481; 1,792 | 171; 604; 6,995 |
| **Slots:** half; 90%; 99%; last | | | |
| First complete copy | 75; 113; 150; 598 | 66; 111; 136; 287 | 79; 132; 223; 896 |
| First decided | 135; 174; 253; 3,569 | 147; 280; 412; 1,327 | 146; 259; 624; 6,709 |
| Listed in a region | 155; 195; 288; 3,651 | 172; 312; 457; 1,386 | 168; 285; 680; 6,836 |
| **Machines, each by its median slot:** half; 90%; last | | | |
| Stores that have the first copy | 85; 111; 200 | 79; 113; 126 | 95; 192; 218 |
| Stores know the outcome | 151; 176; 756 | 171; 252; 287 | 166; 190; 1,378 |
| Packagers have listed it | 158; 175; 187 | 173; 197; 228 | 170; 191; 201 |
| **Stores' machines,** %: own code; kernel; tunnels; disk; encoder; all else; stolen; idle | 11; 6; 9; 2; 5; 8; 10; 51 | 11; 8; 11; 2; 5; 9; 10; 45 | 10; 7; 11; 2; 6; 10; 11; 42 |
| **Packagers' machines,** %: own code; kernel; tunnels; mock archive; all else; stolen; idle | 12; 5; 6; 5; 6; 14; 52 | 9; 5; 6; 6; 7; 13; 53 | 10; 5; 7; 7; 9; 14; 48 |
| **A store's lock is busy,** %: median; 90%; most | 12; 18; 69 | 17; 25; 40 | 17; 31; 70 |
| **Why the last were last:** sampled slots over 1 s with a full lock; a slow host; a late packager; none | 3; 3; 1; 0 | 0; 8; 0; 0 | 46; 11; 0; 0 |
| The same in the other three runs together | 0; 4; 0; 0 | 110; 218; 14; 28 | 84; 36; 38; 4 |

The typical slot takes 2.1 times the limit, and 1.6 times with a site away. Processor time is 181 cores, or six times the floor's on its quieter and quicker machine.

## What stands in the way

1. **With a site away, every slot waits for two particular machines.** In any minute some of 80 lose a quarter of their time, and leaving one takes 10 to 30 s. Those machines were in 218 of 370 slow slots. Only a spare voter that is already running could hide that.
2. **A site's return doubles a store's work under its one lock,** and catching up does not yield enough to live slots. [Two remedies](overworked-stores.md) gained nothing.
3. **Sites agree in 60 ms, where the limit allows 12.** We did not divide that further. Routes spread channels over all pairs of sites, and a copy is voted on only when it has all crossed.
4. **The cost is flat.** No function of a store or packager stands out. A packager spends about a fifth of its time in Go's scheduler and as much on its links, and a store a third in the kernel. Fewer wakings need one unit of work for a slot's six tracks, which is a new format.
5. **The control members** are [overloaded at a start](groups-on-separate-machines.md#the-last-runs), which delays mending as well as bookings.
