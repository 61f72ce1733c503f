# A feed that was encoded again and restamped at one site could air out of place

**Found by** the model that fixed [restamped feeds](restamped-site-takes-the-air.md). That site's copies were 5 s from the others', and were offered as whole.

**Cause.** Sites [compare pictures by their bytes](../marking-pictures.md#where-marks-say-nothing), and different encodings share none. Only a jump ahead was refused, and an encoder that had restarted had seen none. A jump back always passed for a delay.

**Fix.** A store saves that its site has been placed from its present address. It then takes no other timing on trust, unless the encoder saw the timestamps run on unbroken.

**Cost.** If such a site's delay changes by over a second during an outage, it stays off air until its address is changed. `status` names it. [Its first timing](own-encoding-stamped-wrong-from-the-start.md) is checked by its decoded pictures.

**Test.** `TestASiteWithItsOwnEncodingAndTimestampsStaysInStepThroughARestart`, in which its store restarts too.

**Trust has since been replaced.** [A site whose own encoding is over a second from the others gets no anchor](../one-input-at-a-time.md#own-encodings), unless the plan declares its delay.
