# A failed disk and a power cut invented people

Found by an independent test of the core. A fast trip moved four relays whose disk took no write, and then stalled. After a power cut they were shown in local control, and the change did not go on.

A leader had read those moves, but the log had only where the change set out from. The nodes' old memories agreed with that, so they took the groups for a person's.

A change that has been open for 0.5 s now logs each step that has been read, with the first epoch that can take the relay on. A memory from before that is set aside.
A move that is neither stored nor read before the power fails still looks just like a visit.

A change of under 0.5 s costs nothing more, and a longer one up to an epoch a wave. `TestAMoveThatALeaderHasReadInventsNoPersonAfterAPowerCut` shows it, and `models/recall` has the rule.
