# Bookings that are months away load every node today (open)

**Found by** a model tester, on real processes. With 12,000 bookings and one tiny channel on air, the cluster used 3.3 cores against 0.4, and a store about 1 GB. Live was back 17 s after a restart of all nodes, against 5. `lockstep load` showed nothing booked.

**Cause.** A node runs every channel of its share. A store gives it chores, an encoder reports on it five times a second, and a packager gives it goroutines that poll the archive.

**Not tried.** Keeping a booking out of the running core until some minutes before its start. Gateways need only its key.

**Test.** `TestABookingThatIsMonthsAwayCostsItsStoreNoReports` is marked. It shows only the encoder's part.

On small machines the same cost [takes the API away](pushed-bookings-stop-the-api.md): with 13,000 pushed bookings and the whole cluster on three cores, most calls got 503.
