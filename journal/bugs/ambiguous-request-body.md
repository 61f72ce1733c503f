# The viewers' port answered 200 to a request whose body had two lengths

A model's comparison with RFC 9112 found it.

**Cause.** The parser noted only that a body would follow, and closed the connection after its answer.

**Fix.** Two different lengths, a length beside a transfer coding, and a coding in HTTP/1.0 get 400. Any coding but `chunked` gets
501.

**Cost.** None.

**Test.** `TestABodyThatProxiesCouldFrameOtherwiseIsRefused`, `TestMalformedRequestsAreRefused`
