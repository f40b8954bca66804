# C3402: a councillor started with too few files

> **Current.** Fixed. Found by an independent, model-run test of the core.

**How it showed.** Under `ulimit -n 54`, thirty connections that sent nothing made a councillor exit, as it could not open its log.

**Cause.** Handshakes get a quarter of the limit, and [clients half](bug-c3104-clients-use-up-the-files.md). Nothing checked that the last quarter was enough.

**Fix.** A councillor or server does not start unless that quarter has 32 files, two for each firm and one for each server.

**Cost.** A union of 240 servers needs a limit of 1,152. The supplied units give far more.

**Limit.** That is a floor. A server with much data needs more, and a limit that is lowered while it runs is not noticed.

**Test.** `TestNoMemberStartsWithSoFewFilesThatOthersCouldUseThemUp`.
