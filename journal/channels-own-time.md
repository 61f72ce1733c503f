# The plan records each channel's own time

**Problem.** Voters act at the source's time, and the API dated changes by its clock. With a source 20 s late, a blackout "at once" let 20 segments through, and a delay of 24 s fell to 4 s at the end.

**Options.** Asking the stores at each call adds a round trip, and helps no packager. Putting the offset in the decided end changes a Paxos value. Neither was built.

**Choice.** The leader asks the stores each second, and records a channel's offset when it has moved by over 1 s. Every node then asks `Channel.TimeAt`. The same runs let 0 segments through, and kept 23.7 s.

**A wrong first try** measured against the leader's clock, so one wrong clock misled every node. Each store now measures against its own, and the second furthest counts.

**What is left.** The figure trails a jump by some seconds, and stands still without a quorum or while a member runs the earlier release. So packagers go by [a figure that is decided with the slots](bugs/delay-lost-without-a-quorum.md). A member adds the plan's to [the median of the members' clocks](bugs/wrong-clock-misdates-calls.md).
