# A request with two framings was stored with its chunks' marks

> **Current.**

Found by an independent, model-run test: `two-framings-accepted`.

**How it showed.** A PUT of HTTP/1.0 with `Transfer-Encoding: chunked` and a `Content-Length` got 200, and its value had the chunks' sizes in it. HTTP/1.1 took both headers too, and kept the connection.

**Cause.** net/http deletes one of the headers before any handler sees the request.

**Mend.** A connection that has left the fast lane looks at the lines that it reads. After a faulty head, a request that is chunked or of HTTP/1.0 gets 400, and the connection is closed.
Judging heads in the lane would have covered only a connection's first such request.

**Cost.** Those connections' heads are searched for ends of lines. At first their bodies were too, so a value that quoted a faulty head was refused (`stored-http-head-is-refused`, `TestAValueThatQuotesAFaultyHeadIsNoFault`).

**Test.** `TestARequestWithTwoFramingsIsRefusedAndEndsItsConnection`.

Passing over bodies then let a quoted length hide a later head, once a chunk's line was too long to read (`quoted-head-hides-two-framings`). After any length that it cannot read, and after a trailer, the connection now passes over nothing (`TestNoQuotedLengthHidesAFaultyHead`). A chunked request is still refused if one of its headers ends in ` HTTP/1.0`.
