# K26: deleted keys make a prefix unlistable

> **Current.** Fixed.

**Found by** an independent, model-run test of other stores' public reports.

**How it showed.** Behind 800,000 deleted keys, a page of one record always got 503.

**Cause.** Deletes are kept for ever. The client fetches and drops each, and every try starts afresh.

**Fix.** A page whose time runs out says how far it has got. Over etcd's API the gateway goes on from there, for as long as the caller waits. Over HTTP it gives the records so far, or else redirects past the deleted keys.

**Rejected.** An empty page with `more`: a program that goes on after the last record would take the prefix for empty, or ask for ever. Going on inside one HTTP call: a proxy's time-out would end it.

**Cost.** After such a page, `more` can be followed by an empty one. The whole time still grows with the deleted keys.

**Tests.** `TestAListingKeepsItsProgressAmongDeletedKeys`, `TestAPrefixIsListedBehindMoreDeletedKeysThanThereIsTimeFor`.
