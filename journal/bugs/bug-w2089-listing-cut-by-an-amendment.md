# W2089: a change of rights cut a listing short

> **Current.** Fixed.

**Found by** an independent, model-run test of size and the passing of time.

**How it showed.** The right to read was taken away between two pages. `list` printed 10,000 keys of 25,000, with status 0.

**Cause.** The command judged the rules once. The gateway left keys out of each page by the rules of the moment.

**Fix.** A listing that may read everything no longer asks for keys to be left out, so it is denied. Any other fetches the charter after each page, and fails if any amendment has changed its scope.

**Cost.** That fetch, for each 10,000 keys.

**Test.** `TestAChangeOfRightsFailsAListing`.
