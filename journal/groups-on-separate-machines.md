# Friday night's groups on separate machines

## The question for one group

On one machine, [slow nodes](../scenarios/slow-machines.yaml) are made by stopping processes. On rented machines they are made by the host, which takes time from the whole system, its network included.
One machine also hides what a packet costs. Neither can be tried here, so one group of 500 channels runs on the 16 machines that it would have on Friday night.

1. Does a node's measure of its own stalls follow its host's stolen time, and do channels leave such a host before a site fails?
2. What are the lag and the cost of a group through Friday night's faults, with a real cut in place of paused processes?

## The question for five groups

One machine of 32 cores is saturated by 2,000 channels, and there a packager cost twice as much among 32 as among 8. That may be the crowding of one machine, or a cost that grows with the cluster.
Five groups, with 2,500 channels on 73 machines, are the smallest cluster that is both larger than that and not crowded.

1. Does a group cost more among five than alone, and for what?
2. Is there a bad slot when the control members are ordinary stores with channels, and a region has ten packagers?
