# A8: relayed audit challenges kept an honest server suspected

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. A rogue handed each client an audit challenge for another segment. Of 100 clients, 46 suspected the honest server at once, and it lost the lead. With 400 that went on for minutes.

**The cause.** A client took up any challenge. The charter bounds a server's witnesses, but not the clients.

**The fix.** A client takes up another's audit challenge only if servers of over a third of the firms, or of three, have signed that they waited for it in vain. Witnesses still take one up on anybody's word, so a true withholder soon has those signatures.

**Tests.** `TestBugRelayedAuditsMakeAnHonestServerSuspected`; dispute `TestOneFirmCannotHaveAClientAuditEveryServerAtOnce`.

**The cost.** A client does not suspect a server that withholds only segments while too few of its witnesses are up to say so. Firms that can make up the signatures between them can still flood, and are met by the longer wait as before.
