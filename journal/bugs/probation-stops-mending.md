# Probation kept channels on a dead store

**Found by** a tester, who read the code for ways in which overload could stop mending. It was then shown with a fake clock, and not on real processes.

**Cause.** Each lapse doubles a node's probation, up to 16 minutes. After a spell in which a site's stores kept dropping out, none could take a dead one's channels for that long.

**Fix.** Once a node has been dead for a minute, any that has been well for a minute may take its channels. Trusted nodes are still tried first.

**Cost.** Two stores that each die for over a minute in turn trade their channels each time, up to the limit on a channel's assignments.

**Test.** `TestProbationKeepsNoChannelOnADeadStore`.
