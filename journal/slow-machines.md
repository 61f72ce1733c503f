# Leaving slow machines

## The problem

On separate machines, the worst lag through a site's loss went with hosts that had lost half their time to other tenants. Three sites hide one slow store, since routes go round it. Once another site is lost, every slot needs it.
`scenarios/slow-machines.yaml` shows that on one machine. One host's store and encoder are stopped for half of the time, in stalls of 50 to 500 ms, and 30 s later another site is cut off.
The p99.9 through that loss was 1,835 ms, against 541 with no stalls.
