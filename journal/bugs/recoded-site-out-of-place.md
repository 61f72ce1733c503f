# A feed that is encoded again and restamped at one site can air out of place (open)

**Found by** the model that fixed [restamped feeds](restamped-site-takes-the-air.md). In the test, that site's copies are 5 s from the others', and are offered as whole.

**Cause.** Sites [compare pictures by their bytes](../marking-pictures.md#where-marks-say-nothing), and different encodings share none. Only the jump then shows the fault, and an encoder that has restarted has seen none.

**Not fixed.** Sites would have to compare decoded pictures, or stores remember the jump. Neither was tried.

**Test.** `TestASiteWithItsOwnEncodingAndTimestampsStaysInStepThroughARestart` is marked. It fails if a copy is out of place before the restart, or by more than the jump.
