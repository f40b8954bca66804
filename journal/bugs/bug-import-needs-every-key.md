# A caller with rights to one prefix could not import lines under it

> **Current.**

Found by an independent, model-run test: `import-needs-every-key`.

**How it showed.** The import of one line of JSON was denied for the key of a bookmark, with the advice to run it again.

**Cause.** Each batch names a bookmark, and the policy demanded both rights to it. That of plain lines lies under no prefix.

**Mend.** The gateway drops the bookmark of a batch that neither replaces records nor has revisions, as nothing reads it then. That also serves older commands.

**Test.** `TestACommandNamesWhyAGatewayHasTurnedItAway`.
