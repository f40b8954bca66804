# A gateway that restarted without the councillors served no get

> **Current.**

Found by an independent, model-run test: `restarted-gateway-serves-no-get`.

**How it showed.** Two councillors of four were down, and every gateway served gets. One was restarted, and then refused them all.

**Cause.** A record is shown only once the union's time has passed its revision, and a new process knew no time.

**Mend.** A time that has passed stays so. The client's directory keeps one in the file `earliest`, every 10 s and at a stop. It is a file of its own, so the last release can still open the directory.

**Cost.** One small synced write each 10 s. After a crash, records of the last 10 s wait for the councillors.

**Test.** `TestOldValuesAreGotWithoutTheCouncillorsAndAfterARestart`.
