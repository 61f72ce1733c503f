# A revoked user got a TLS error, where the manual promised 403

**Found by** a model-run test of the control API. The first answer to it only changed the manual and the commands' exit code.

**How it showed.** A scheduler saw "bad certificate", as for one that has expired. For up to 10 s, a connection that was open could still use any path but the control API's.

**Cause.** Revocations were checked in the handshake, whose alerts name no cause, and then only every 10 s.

**Fix.** The handshake succeeds. The server checks each request before any handler sees it, answers 403 with the user's name and the cause, and closes the connection.

**Test.** `TestARevokedUserIsToldSoOnAnOpenConnectionAndOnANewOne`
