# Sites

> **Current.**

## The problem

Placement knew only firms, and grouped servers by their place in the charter. With each firm's first ten servers of thirty in one building, 650 of 2,000 shards had all three copies there.

## The encoding

Released charters must keep their bytes. So a new field is a named *extra*, which is left out when it is unused. The terms end with theirs. A change is in a list, so a zero byte after its kind says that some follow.
Rejected: a new version of the whole encoding, which every later field would need again; and a second change for each new server's site, which a reader would have to pair up.

Sites need rules 5. Before that the firms may go back to a program that cannot read them.

## Placement

- **Rejected on paper: a ring that also keeps sites apart.** It serves only a new union, and a running one needs a rule that moves seats anyway.
- **Built: one rule for both.** Shards are placed as before. Each home then gives up as few seats as it must, and those are filled as a drained server's are. So a union has the same homes whether it names its sites at once or later.

"Where they can" is exact: a home has as few pairs in one site as any three servers of three firms. That can take two moves, of which neither gains alone. `TestHomesAreInAsManySitesAsCanBe` compares each home with all trios.

For 8 firms, 240 servers and 2,000 shards, from `TestSitesKeepSeatsEvenAndPeersFew`. Without sites a server has 25 seats, 8 or 9 leads and 4 peers.

| Sites | Seats | Leads | Mean peers | Of 6,000 seats, moved |
|---|---|---|--:|--:|
| Three, with ten of each firm's servers in each | 25 | 8–9 | 3.4 | 3,950 |
| Four in turn, each firm beginning at the first | 24–26 | 8–10 | 6.7 | 3,507 |
| Four in turn, each firm beginning at its own, as in the lab | 24–26 | 8–9 | 4.0 | 31 |
| Four, with two firms in each | 25 | 8–9 | 4.8 | 2,003 |

A shard's five spare candidates are taken from the sites that have fewest so far, and a broken shard prefers the line-up in most sites.

## Results

| | Slowest call |
|---|---|
| Simulated, 16 servers: a site of four dies, or is cut off, with two councillors | 0.10 s; 0.70 s |
| Simulated: everything restarts without two firms | 2.2 s, in the 13 shards of 16 that had two members |
| Real processes on three crowded cores, 16 servers, 1,000 calls a second: a site is killed; is frozen. One run each, and no call failed | 0.82 s; 1.38 s |
| Real processes on eight quiet cores, 20 servers, 3,000 calls a second: a site is frozen. No call failed | 0.89, 0.72 and 0.79 s |

## Limits

- With exactly three sites each holds a copy of every shard, however small it is. We chose that over leaving shards exposed unasked. `charter show` gives each server's seats.
- A reserve, which is called only when no candidate will sit, is chosen without regard to sites. So is the stand-in of a shard that works, once it is seated.
- Nothing checks that a server is where it says. The firms sign for that.
