# A protected channel publishes nothing without its first key, and a lost wrapping key ends its viewing (a limit)

**Found by** a model that listed the manual's limits.

**Why the first is a limit.** Take two runs in which the key server has never answered, and will give different keys. No node can tell them apart, and a listed segment needs other bytes and another key id in each.
A key of Lockstep's own would have no licence, and clear media would be a leak. Gaps would lose the media for good, while waiting keeps it. Once a channel has had a key, it goes on with that one.
`status` says that the channel is waiting, and gives the server's last error.

**Why the second is.** Take two clusters whose wrapping keys and content keys differ, but whose wrapped keys are the same bytes. With every copy of the wrapping key gone they cannot be told apart, short of breaking the cipher,
and each published URL needs other bytes in each. Encrypting anew would break promise 2. A packager answers 503, and says that it lacks the wrapping key. The media is not lost, since archives keep it clear.

**A second reading,** by a model that did not write the argument, found that it holds.

**Test.** The simulator fails any run in which a protected slot is decided without keys.
