# The cluster stopped on the day that its authority ended, with no warning or after a renewal

**Found by** two model testers, on real processes.

**How it showed.** Under a self-signed authority of the company's own, every node stated 730 days, and a minute later all refused each other.
An intermediate that was renewed with the same key did the same, whether it went through `add-authority` or into `authority.pem`. Each step said "up to date".

**Cause.** A node went by the chain in its own file, though a handshake also checks the dates of the authority in `ca.pem`. A key was paired with the first certificate that fitted it,
and only a rotation wrote `ca.pem`. Encoders have no metrics, so nothing warned of theirs at all.

**Fix.** A credential ends with the path that was verified, authority included. A key is paired with its certificate that has begun and ends last. Every `certs` command puts a renewal into `ca.pem`,
and says so if the authority itself ends within 90 days. The same key under another name, an older certificate and one that has yet to begin are refused.
Encoders tell the members their end, stores note that of every encoder and user that calls, and a second alert goes by the first of those. A third covers a packager's certificate for viewers.

**Cost.** One lock for each handshake, and 35 bytes in each node's report.

**Tests.** `TestCredentialsEndWithTheAuthorityThatTheyTrust`, `TestARenewalWithTheSameKeyReachesEveryFile`, `TestTheSameKeyIsRefusedIfItIsNoRenewal` and `TestAStoreKnowsWhenItsEncodersCertificateEnds`.
