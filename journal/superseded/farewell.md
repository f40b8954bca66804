# A planned stop needs one grant

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The model has since gained the farewell.

## The problem

Every start needed both other seats' grants. So while one firm was down, no other could restart a server without stopping each shard that the two share.

## Options

1. **Two replicas agree that the third is away**, so that one grant is enough after any restart. Dropped on paper: it loses a write with one lost disk.
2. **A farewell message**, which the named peer remembers, and honours with a special grant. It must arrive before the process ends, and be kept across the peer's checkpoints.
3. **A farewell that is only logged** (chosen). The peer replays the stream in any case, so it need be told nothing. The stream that continues from a farewell joins on the named peer's
   ordinary grant, if that says that its issuer has joined.

The second grant is there to show that the disk is not an old copy. After a farewell one peer can show that alone: any earlier stream from the same place needed its grant, and it then
refuses a stream that does not continue that one. It cannot if it has just lost its own disk, which is why it must have joined.

## What else had to change

- A stream can now run without one peer having heard of it. So a replica turns to a higher-numbered stream on any verified message, and not only on a request to join.
  A replica that is addressed by an old stream's name asks to join again. At first it asked only a stream that it already heard, so two replicas that each restarted
  without the other never met again. Seed 77 of `TestLongFaults` showed that.
- One grant does not tie the replay of the third replica down. So a witness that may join on a farewell takes no outside witness's certificate.
- A stream may go on logging after its farewell, since a challenge can arrive at any time. It only refuses.

It is tested in `internal/server/farewell_test.go` and by the simulator's graceful stops. The model does not have it yet.
