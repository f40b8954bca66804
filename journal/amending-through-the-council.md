# An amendment stays pending in its file until the council has certified it

> **Current.**

**The problem.** In the second design the last firm's signature put an amendment in force, in the file. Any member that was started with that file spread it.
So the checks before publishing needed a mark for "unpublished", and clients that were opened on an earlier version ([checks-before-publishing.md](superseded/checks-before-publishing.md)).

**The choice.** In the third design a file's list of amendments has only certified ones. A fully signed amendment stays pending, and `charter publish` saves the certificate.
A member can then be started with any file, and the mark and the special clients are gone. The cost is an order: a new server can start only after publishing.

**What we rejected.** Letting the last `charter sign` publish. A firm's key should be able to sign on a machine with no network.

**Smaller decisions.**

- `publish` can be repeated, by anyone, also from a copy that lacks the certificate. If the council does not answer it exits with 6, as the amendment may yet pass.
- `add-firm` takes the councillor as arguments. A firm without one is not a valid amendment, and `amend` saves no invalid one.
- A firm still records what it has signed. Two amendments under one number no longer split the union, but whoever holds both could choose.
- The file no longer says where seats are. So `fetch` asks the union, and counts a seat as at home only if its shard serves and its server is filled.

**Measured,** once, on four firms' processes on one machine: `publish` took 0.16 s until all four servers had the amendment.

**Not done.** Firms still pass a file round to sign it.
