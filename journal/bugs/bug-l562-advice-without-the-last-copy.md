# L562: `status` advised an empty base while the last copy was merely down

> **Current.** Fixed. It is [L133](../superseded/bug-l133-waiver-without-the-last-disk.md) in the third design.

**How it showed.** A member is down and has a stand-in. The other two lose their disks. `status` printed a `recover` with the base `empty`.

**Cause.** It waited only for the members of the present epoch, and the server with the records was no longer one.

**Fix.** A `recover` with no survivor is advised only once every server has answered, or is evicted or called gone. To wait only for the home would miss a stand-in that had filled, and a server that was drained.

**Test.** `TestNoWriteIsGivenUpWhileAServerThatMayHaveItIsAway`.
