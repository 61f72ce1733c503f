# A member that was far behind never caught up over a slow link, and counted as a spare

**Found by** a model that compared the product with the libraries and standards that it relies on.

**How it showed.** It lacked 28 MB, behind 8 Mbit/s. `status` said that any site could be stopped, and losing one stopped all changes.

**Cause.** Raft sends up to 512 entries in a message, whatever their size, and a message had 10 s. Heartbeats still arrived, so the member seemed well.

**Fix.** Entries go in messages of 256 KiB, and a larger entry's deadline moves on while its bytes are taken. A member that has lacked a committed entry for 3 s counts as catching up.

**Wrong guess.** That a large entry reaches the connection as one write. The deadline moved only once the bytes of many writes were counted together.

**Tests.** `TestAMemberCatchesUpOverASlowLinkAndIsNoSpareUntilThen`.
