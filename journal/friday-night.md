# Friday night

## The question for separate machines

On one machine of 32 cores, `friday-night-small.yaml` kept every promise with 1,500 channels, and its p99.9 was 2.7 s. With 3,000 no core was idle, and live stopped before the first fault.
All 57 processes end their slots at the same instant on the same cores, so one machine cannot say how much of that lag is the product's own. It cannot carry real-size channels beside them either.

1. With a sixth of the target on a sixth of the machines: do the source, the observers and an S3 server keep up over a network, what does a node cost, and which slots are slow when no node shares its cores?
2. With the whole target: does anything grow with the size of the cluster, such as the control log's fan-out, the links among a region's packagers, or the share of machines that are slow?
