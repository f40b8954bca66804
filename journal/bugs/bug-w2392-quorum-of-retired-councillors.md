# W2392: a client believed a quorum of retired councillors

> **Current.** Fixed. Found by a model-run reading of the fix of W2065.

**How it showed.** The councillors of a client's old charter all ran, and had not heard that they were retired. `CatchUp` returned with no amendment, so `charter proposals` and `audit` went by the old charter.

**Cause.** It asked the servers only if no quorum of councillors had answered.

**Fix.** It always asks the servers. `Publish` still does not, if its amendment is the next that it knows of: only a certificate makes it succeed.

**Cost.** One poll of the servers, which takes a second if one is silent.

**Test.** `TestAClientLearnsFromTheServersWhatRetiredCouncillorsLack`.
