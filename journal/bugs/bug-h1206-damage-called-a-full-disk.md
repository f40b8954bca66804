# H1206: damage was reported as a disk that cannot be written

> **Current.** Fixed.

If one of Pebble's background jobs met a bad checksum before any read did, the server stopped, and told its operator to check the free space and restart. It now says that the directory is damaged, as a read would.

**Test.** `TestDamageIsNeverBelieved` showed it, in the rare runs in which that job came first.
