# One server's false salt made the verifier deny a true record

> **Current.**

An independent, model-run test found this (`false-salt-denies-a-write`). A server changed a bit of each salt in its histories. For 5 keys of 24, `--value` then said that the present value "matches NONE" of a genuine, complete history.

No hash covers a salt once its value has gone, and the client took the salts of the first server that answered. It now asks the other holders too, and a history or an export has a salt only if two firms have given it. Without one the verifier says that it could not compare.

| Option | Why not |
|---|---|
| Put the salt's hash into the version | It needs new rules, and helps no version that exists |
| Check each salt against its value | Values expire after an hour, and versions after 30 days |
| Give every firm's salt in the file | It finds the most, but changes the format of evidence |

It costs each page of a history, and of an export's earlier versions, a second fetch. `Recall` and `torn` need no salts, and do not pay.

`TestAHistoryHasOnlySaltsOnWhichTwoFirmsAgree` shows it. The script passes.
