# An import makes a held lock permanent

> **Current.** Open. No mend was built.

An independent, model-run test found it, by the script `import-revives-a-lock`.

**How it shows.** A union is exported while a lock is held. The import writes the lock's key with no lease, and exits with 0. Nobody can take that lock in the new union until the key is deleted.

**Cause.** No file carries a lease along, and only `revert` heeds a line's `leased`.

| Weighed | Why not |
|---|---|
| Skip such keys, as `revert` does | A lease can last for years, and the manual says that an import writes its keys. A move would lose those records. In a series, a key that has gained a lease would also keep its older value |
| Bring the lease too | Its firm may not exist in the new union, and its holder does not renew it there |

So the operator has to say which is meant, and that is a new option.

**Test.** `TestAnImportLeavesNoLockThatNobodyHolds` is marked.
