# The consent of a revoked client still counted

> **Current.**

An independent, model-run test found it, by the script `revoked-consent-still-counts`.

**How it showed.** A sender that had the rights itself sent a payment with a revoked client's consent. It was made, and its receipt showed the consent.

**Cause.** A client's standing was looked at only when a right was needed.

**Mend.** Under rules 6 the shards deny it. At rules 5 an honest client does, unless it is the repeat of a payment that was made. A rogue's client still can send it there.

**Cost.** One more round trip for such a transaction, if it has an idempotency key.

**Tests.** `TestTheConsentOfARevokedClientCountsThoughItLendsNothingOnlyUnderTheFifthRules` and `TestARepeatTakesElseThoughItsConsentHasLapsed`.
