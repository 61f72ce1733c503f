# Friday night's groups on separate machines

## The question for one group

On one machine, [slow nodes](../scenarios/slow-machines.yaml) are made by stopping processes. On rented machines they are made by the host, which takes time from the whole system, its network included.
One machine also hides what a packet costs. Neither can be tried here, so one group of 500 channels runs on the 16 machines that it would have on Friday night.

1. Does a node's measure of its own stalls follow its host's stolen time, and do channels leave such a host before a site fails?
2. What are the lag and the cost of a group through Friday night's faults, with a real cut in place of paused processes?
