# H3404: a flood gets payments refused

> **Current.** Open, but rarer since [servers pace a flood](../doors-and-shares.md): three runs of ten each failed one payment.

**Found by** the check from outside, in the first runs of `pay-overload`, at 6230474f.

**How it shows.** Beside one firm's flood, 14 of 611, 26 of 582 and 26 of 596 payments failed, which breaks row 38. The last two runs had the machine alone.
The one failure that we read was a refusal after eight seconds. No answer was wrong, and `overload`, which has no payments, held.

**Cause.** It is not traced, and 13fd760d was not tried.

**Test.** `blackbox -seed 8128 -only pay-overload`.
