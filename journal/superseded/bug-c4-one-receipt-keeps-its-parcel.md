# C4: one unasked receipt kept its whole parcel at a client

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. Each of a rogue's parcels repeated one true reply 4,095 times, and had one mark that no witness could compare. 140 marks kept 819 MiB of memory and 590 MiB of disk.

**The cause.** A firm may leave a client 32,768 authenticators that it has not asked for, and each was counted alone. But any one keeps all of its parcel.

**The fix.** A parcel that has anything but accepted results counts in full, until the last of it is settled. So do those that a start reads back.

**Tests.** `TestBugOneUnaskedReceiptKeepsItsWholeParcel`.

**The cost.** While a witness is away, an honest firm's refusals reach the bound sooner. The client then keeps only that firm's accepted results, each with its own signature, which takes more time and disk.
