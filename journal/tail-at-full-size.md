# The tail at full size

## The question for one group

On separate machines a group of 500 channels takes over twice the cores that it takes on one, and a typical copy is complete about 75 ms later than its input allows. Neither shows on one machine.
One group on the 16 machines that it has on Friday night is the smallest cluster that can say why.

1. Which work costs more there: the product's own code, its system calls, or waking threads on a virtual machine?
2. Are the 75 ms lost at the source, in the tunnels, in the encoder or in the store?

## The question for twenty groups

One group lost no 75 ms, so the loss comes with size. The last runs at full size had one source for all 10,000 channels, which is the suspect. Main has also had two releases' worth of fixes since, and has not run at that size.

1. With the source in five shards, when do frames reach the encoders?
2. What do the changes to the tail and the cost gain? That needs a run before them, and two after: with Ashford lost, and with another site.
