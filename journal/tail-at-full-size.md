# The tail at full size

## The question for one group

On separate machines a group of 500 channels takes over twice the cores that it takes on one, and a typical copy is complete about 75 ms later than its input allows. Neither shows on one machine.
One group on the 16 machines that it has on Friday night is the smallest cluster that can say why.

1. Which work costs more there: the product's own code, its system calls, or waking threads on a virtual machine?
2. Are the 75 ms lost at the source, in the tunnels, in the encoder or in the store?
