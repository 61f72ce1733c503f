# Members that all booted with clocks ahead deleted recordings early

**Found by** a model that reviewed the table of limits, which had accepted it.

**How it showed.** After a boot of all three members, the first slot with media "bore out" the hosts' clocks. With those a month ahead, the deletion mark moved a month.

**Cause.** One fact served two ends. A feed is placed by the hosts' clocks, so it shows only that the cluster must air by them. It proves nothing of how long the hosts were off.

**Fix.** A node's time records how much of it is *assumed*: skipped after a boot on a source's word. That is saved, adds up over boots, and goes with the time to every node that takes it.
It falls only to that of a member with the same time, or to nothing by `confirm-time`. The deletion mark, a store's handovers and an encoder's spool go by the time without it.

**Not chosen.** Stopping all deletion until `confirm-time`. Disks would then fill after every power cut that nobody attends to. Now deletion goes on, only later by the time for which the hosts were off.

**Cost.** With right clocks, recordings are kept that much longer until an admin confirms the time, and `status` asks for that beyond four minutes. Until then each node asks the members every 10 s.
A member of 0.5.0 still takes a source's word, so this holds once all three are upgraded.

**Tests.** `TestTimeThatOnlyASourceVouchesForIsNeverCertain` and `TestMembersThatBootWithWrongClocksDeleteNothingEarly`.
