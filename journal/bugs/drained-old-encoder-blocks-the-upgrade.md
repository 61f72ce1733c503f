# An encoder of 0.4.0 that is drained after the gate opens never finishes (open)

**Found by** a model tester, on real processes. Its channels moved with no gap, but `load` went on showing them, and `--can-stop` refused its site.

**Cause.** The gate does not wait for encoders. Once it is open, the plan lists the encoder as a [former holder](../former-holders.md) until it says that it holds nothing more. That release never says so. Mending and evening out do the same.

**Not tried.** Stores could wait for such an encoder only while it is silent, as they do before the gate opens. To release it at once would give up its backlog.

**Test.** `TestTheDrainOfAnEncoderThatIsNotYetUpgradedEnds` is marked.
