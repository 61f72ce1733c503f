# A lease outlived its promise on a host that slewed its clock or was suspended

A model's review of the code found it. A packager could then serve a manifest older than another region's.

**Cause.** The packager allowed 1% for the clocks' rates, where Linux slews by up to a tenth. Go's monotonic clock stands still in
a suspend.

**Fix.** A packager relies on four fifths of a lease. `timeline.Mono` adds the time that the host slept, from `CLOCK_BOOTTIME`. A
suspend always steps the wall clock against the monotonic one, so the kernel is asked only after such a step. No real suspend was
tried. A virtual machine that is frozen with all its clocks cannot see it, and stays a limit.

**Cost.** `Mono` reads two clocks in place of one; not measured. Leases are renewed sooner.

**Test.** `TestMonoCountsASuspendAndNoOtherStep`, `TestNowIncludesWhatTheHostSlept`. The simulator slews every host in a tenth of
its seeds.
