# A store that started empty on the newest file never learned which channels had been removed

A model-run test of the list of removed channels found it. A channel could not be put back, and once all three disks had been replaced its name was accepted for a new one.

**Cause.** The list travelled only with a fetched file, and a store that has the same text fetches nothing.

**Fix.** A report says how long its list is. A store fetches a longer one from any peer that has its plan.

**Cost.** One more field in a report.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestADeletedNameStaysTakenAtAMemberThatIsRefilled`.
