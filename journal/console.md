# The console and monitoring

> **Partly superseded** by [third-design.md](third-design.md): the approach was carried over, but the figures and the details of the protocol are of an earlier design.

## The problem

An operator must see at a glance whether any of 1,000 servers is in trouble, and an auditor must be able to read a proof.
The page shows keys that a rival chose, in an origin that can write records as the firm. And a gateway asked every server
for its status every second, looked at or not: 8,000 questions a second in a union of 8 firms and 1,000 servers (arithmetic).

## Decisions

Only the chosen designs were built; the alternatives were rejected by reasoning.

- **Poll a few servers in turn, and the rest on demand** (5bdb0cf). A request for the status asks whoever was not asked in
  the last second, and waits up to a second for those of whom nothing fresh is known. A mode that polls fast while somebody
  looks would still give the first look an old answer. A server counts as reachable if it answered when last asked, however
  long ago, and traffic that belies that has it asked again. The turn was 16 servers a second until suspicion stopped
  spreading to every server; since 84a9b6f it is at least a seventh of them.
- **Add up rates, not counters.** Servers are polled at different times, so a sum of their counters moves in steps. Each
  server's rate is reckoned between two of its own reports. Under loads of 1,500 and 300 a second the console showed 1,799.
- **The gateway keeps an hour of history**, so that a page opened because something went wrong shows how it began.
- **Shards are grouped by the server that is the cause.** An outage makes thousands of shards ail for a few reasons, and
  what an operator needs is whom to call. *Short* and *down* come from the charter and what the gateway can reach. *Waiting*
  and *moving* only servers know; each reports up to 512, and is believed only about its own shards.
- **A server whose key was rotated is listed as `NAME#ID`.** Its successor has its name, and two series with the same
  labels would fail every scrape.
- **Markup is never parsed.** The scripts build nodes, the policy allows no inline script and no Trusted Types policy at
  all, and values are served so that no browser runs them. Quoted keys are boxed and set left to right, so one cannot pass
  for the console's words. The test has a rogue lie about such a key, and then tries to run a value as a script.
- **The verdict on the page is the verifier's**, from the very bytes that the download gives. The test runs the command
  that the page shows on the files that it offers.
- **Tiles are a picture and the table is the interface.** A thousand buttons would be a thousand stops for a keyboard. With
  1,000 servers all in trouble the page is under 1,800 pixels high and has at most 40 stops, which the test holds it to.
- **The test drives Chromium over a pipe**, in 150 lines, and not through a library with the whole DevTools protocol in it.
- **Every response in the gateway's tests is validated against the OpenAPI file**, with unknown fields forbidden. Comparing
  paths alone would let the schemas drift.
- **A get with `If-None-Match: *` gives 412** if the key exists. HTTP would say 304, but every other condition on a key
  ends in 412, and nothing here may be cached.

## What we got wrong

- Audit share was first drawn whenever any data moved. In an idle union with a challenge outstanding it reached 3,744% and
  flattened the rest of the chart. It is now drawn only while operations are served, and cut off at 100%.
- A proof's page was to show the last input before the lie. For a read that is a follower's acknowledgement, which tells a
  reader nothing, so the page finds the arrival of the request as well.

## Not checked

The dashboard's queries run in Prometheus ([deploying.md](deploying.md)), but it has not been
opened in Grafana. The console has been seen only in Chromium, and with 1,000 servers only when none of them ran or with a
made-up status. axe-core found nothing on the union's page or a proof's, light or dark; no screen reader has been tried.
