# Key requests and webhooks stayed on a dead connection for a quarter of an hour

**Found by** a model tester, with nginx as the far end.

**How it showed.** After the far end failed over with no reset, a protected match aired 930 s late, and a webhook came after 717 s. Both servers answered every new connection.

**Cause.** net/http chose HTTP/2, on which a timeout ends only the request. It sends no pings by default, so the connection lasted until the kernel gave up.

**Fix.** Key requests, webhooks and the console's previews get their client from one package. It pings a connection that has been silent for 5 s, and closes it 5 s later.
After any failure it also closes its idle connections, which over HTTP/1.1 would each have cost a timeout. The S3 client uses only HTTP/1.1, and drops idle connections after a minute.

**Cost.** A ping every 5 s on an open connection.

**Test.** `TestAClientLeavesAConnectionThatHasGoneSilent`.
