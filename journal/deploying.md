# Trying the units and the dashboard

> **Partly superseded** by [third-design.md](third-design.md): the approach was carried over, but the figures and the details of the protocol are of an earlier design. Its mark then: The trial was of the first design.

**Problem.** The files in `deploy/` had been written and never run. A unit that takes away nearly every privilege can fail in ways that
no test of the program shows: ours makes raw system calls, sets timers in the kernel, and locks and preallocates files.

## The units

`systemd-analyze verify` only reads a unit, and running its `ExecStart` by hand leaves out the confinement, which is the part in doubt. So we
booted Debian 12 (`debootstrap`, systemd 252, Linux 6.1) in `qemu-system-x86_64`, on two emulated processors with no network, and followed
[founding.md](../docs/operate/founding.md) for four servers and a gateway. The program was that of 2eb5778, built with cgo.

| Tried | Seen |
|---|---|
| `systemd-analyze verify`, `security` | No complaint; exposure 1.5 of 10 |
| `enable --now`, then 200 writes, 16 at a time | All answered, and their receipts confirmed. No call was refused by the filter |
| `SIGKILL` | Restarted once, and trusted again |
| `stop` of a server, `restart` of the gateway | Exit status 0, well within the time allowed |
| Power off and on | All five came up by themselves, with the records |
| An unknown or a missing line in the settings | Status 2, and no restart. It now restarts, since [a panic has that status too](bugs/bug-c8-no-restart-after-a-panic.md) |
| A key file that is not there | Status 1, and restarts for ever. The unit's comment had said that no mistake in the settings would be tried again |
| `data` outside `/var/lib/ledgerwatch/NAME` | **`read-only file system`**, though the example's comment sent the operator to choose a disk. With `ReadWritePaths=` it serves |

The units' settings were right, and only their comments and the guide changed. This is not in `.ci/run`: it takes ten minutes.

The emulated machine took 12 s for those 200 writes, so it says nothing of speed. It also recovered badly. With no load, two minutes after a server had been
away for half a minute, all four still suspected and cleared each other in turn, and after the reboot they took up to three minutes to settle. An earlier trial with
25 s of writes had not settled when it was ended, over a minute later. We take that for the limit described in [catching-up.md](superseded/catching-up.md), met by processors
that are too slow for a patience of 5 s, but did not confirm it.

## The dashboard

Its queries had only been parsed, which a wrong label or a division by nothing would pass. `TestToolsFindFiguresForEveryPanel` has Prometheus
(2.42) scrape a gateway while one server is gone and writes go on, and waits for a finite figure from each query. All passed as they were.

Grafana is not among Debian's packages and was not run. So nothing has read the panels' options, and the test fills in the variables itself.
