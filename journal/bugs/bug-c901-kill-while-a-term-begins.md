# C901: a councillor that was killed as a term began never started again

> **Current.**

Each term has a LevelDB of its own. LevelDB writes a manifest and then the file that names it, and for ever refuses a folder that has only the first.
`TestLongKillsAndPausesAmidRivalProposals` met that on starved processors: "database entry point either missing or corrupted". All councillors begin a term together, so one power cut could have struck several.

The database is now made under another name, and renamed once it is whole. To delete any database that does not open would be shorter, but one that is damaged later holds the councillor's last vote.
`TestAKillWhileATermsDatabaseIsMadeDoesNoHarm` looks at the folder as soon as it has its name.
