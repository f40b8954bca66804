# W3500: the API's description lacked the cause `frozen`

> **Current.** Fixed. Found by a model-run reading of the manual.

**How it showed.** `/v1/status` can give the cause `frozen`, which `openapi.yaml` did not list. A client that validates answers would refuse the status just when a shard has stopped. [We had recorded that as mended](../documents-that-disagreed.md), but no commit had changed the list.

**Cause.** The list is written out in the gateway, the description and the console, and no test of the gateway freezes a copy.

**Fix.** The description and the console have it.

**Test.** `TestEveryCauseOfAStoppageIsDescribed` holds the description's list against the gateway's.
