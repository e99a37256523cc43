# A fresh install missed the old record under other numbers

**Found by** an independent test of the operator's tools.

**Showed as** `not_recorded` for all time before a fresh install that gave each machine another agent than it had. The files were still on the disks.

**Cause.** An agent looked only at the folder of its own name.

**Fix.** Once a machine's first agent has recovered, it moves such folders into its own `earlier`. It takes only one that names another deployment, is not locked, and is of an agent that the machine does not run.
It waits for recovery so that a machine which was given the wrong deployment's files moves nothing.

**Cost.** Each agent lists the state folder once after its start, off the loop. A folder that names no deployment must still be moved by hand, as `epochrelay record --help` says.

**Test.** `TestAFreshInstallFindsTheRecordUnderOtherNumbers`.
