# H860: a server made up for a pause by making no claims

> **Current.**

Claims take a third of a server's time, by the clock. So a pause of a minute while it made one left readers to the other two members for two more minutes.
It was found by reading, after the same bug in the witness, whose pace it had copied. Both now use `loop.TimeShare`, which `TestAPauseDuringOneTaskDoesNotDelayTheNext` tests through the witness.
