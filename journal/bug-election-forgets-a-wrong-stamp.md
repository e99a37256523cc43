# An election forgot a wrong stamp

Found by an independent test of the core. A relay showed another plan's stamp, and its node was stopped. After one election the alarm ended, leases resumed and a transfer was permitted.

Only the leader knew of the stamp. We went through all that a leader hears from a relay:

| What it hears | In the next term, with that node silent |
|---|---|
| A wrong stamp, a fence, or a lease that the relay may not end | Was forgotten, and is now logged as a `ledger.Hazard` |
| A person, or a revoked pass | Was logged already |
| Failing writes, a pickup, or no reading | An unheard relay already stops the same steps |

Only the node's own report or a bypass ends a hazard, and silence never makes one. Each names the stamp or the plan that it was judged by, so a new plan does not inherit the fences and stamps of its own rollout.

It costs an epoch when a hazard comes or goes. `TestAWrongStampOutlastsItsNodeAndItsLeader` and `zone/hazards_test.go` show it, and `models/stamp` has the rule.
