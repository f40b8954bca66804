# Refused listings took a gateway's memory for good

> **Current.**

Found by an independent, model-run test: `refused-listings-wedge-the-gateway`.

**How it showed.** 300 of etcd's clients listed one prefix together. The idle gateway then had no free memory, refused nearly every call, and so lost every lease.

**Cause.** Each user of the pool kept its own count, and gave bytes back by number. A listing counted 8 MiB before it had them, and gave them back after the refusal.
Its call's count went below zero, and giving that back charged the connection until it closed.

**The same mistake elsewhere.** A stream went on counting the requests that came after its handler had returned, and nobody gave those back.

**Mend.** `share.Claim` is now the only way to hold bytes, and it does the counting. It can grow, be trimmed or be released, but nothing takes an amount to give back.
A stream's unread requests have a claim of their own, which ends with the stream. We did not just swap the listing's two lines, since eight places kept such counts.

**Cost.** Under 100 bytes for each call.

**Tests.** `TestAnIdleGatewayHasAllItsMemoryAfterRefusedListings` and `TestStreamsThatEndWithUnreadRequestsGiveAllBack` fail without it. `TestThePoolLacksExactlyWhatItsClaimsHold` gives claims wrong amounts.
