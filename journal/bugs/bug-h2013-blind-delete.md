# H2013: without the right to read, the repeat of a delete was always unknown

> **Current.**

**Found by** an independent, model-run test of clients and connectors, at 13fd760d.

**How it showed.** Each repeat got 504, with the advice to send it again. A caller that obeyed until the memo lapsed would apply it twice.

**Cause.** A memo does not say whether a delete found its key, so a repeat read the key at the revision before.

**Fix.** If that read fails, the client asks whether the key's last write is a delete at the transaction's revision, by a conditional delete that changes nothing. If it is not, the answer over HTTP has the branch and the revision, and leaves `deleted` out.
A Go program gets them in an `UnreadError`.

**What is left.** etcd's API cannot leave the count out, so there that last case stays "unknown", with the branch and revision in its words. That is part of [H621](bug-h621-repeat-without-its-record.md).

**Test.** `TestTheRepeatOfADeleteNeedsNoRightToRead`.
