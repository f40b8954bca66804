# L1529: a `recover` that came an hour late lost the last writes

> **Current.** Fixed. It was found by reading, and shown in the simulator.

A tail's vouches are in the server's log, which is truncated after `retention`. Only a member kept them longer, and only those beyond its epoch's base.
So a former stand-in, or a member that lacks the base, could show no tail once the firms had taken that long over a disaster. The advice then named its last stored receipt, without the acknowledged writes after it.

The log now keeps the vouches for every entry beyond a copy's newest receipt, whether or not the server has a seat.

Test: `TestLongATailOutlastsTheRetention`.
