# Overloaded stores aired damage if the other sites were over 250 ms behind

**Found by** a model, in reading what [an earlier fix](damage-of-the-same-size-airs.md) left, and shown in a test. It was not run on real processes.

**How it shows.** One site's copy is damaged, and shows no fault. Two whole copies come over `repair_after` later. Overloaded stores published the damaged one.

**Cause.** They cut the wait for a second payload short, to save time.

**Fix.** They wait as other stores do, for up to a segment. [An earlier attempt](damage-airs-from-a-site-ahead.md) had made seeds late, but the wait has since been limited to sites whose encoders deliver.
None of 4,000 seeds with evidence was late, nor any of 200 more under load.

Copies that encoders hold back are [a bug of their own](overloaded-stores-air-damage.md).

**Cost.** Under overload too, a channel with evidence is as late as its second good site, up to a segment.

**Test.** `TestDamageThatOneSiteCannotSeeLosesOnOverloadedStores`.
