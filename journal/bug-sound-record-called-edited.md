# A sound record was called edited, after a restore or in a rotation

**Found by** three independent tests of upkeep and of the operator's tools, on real processes.

**How it showed.** `ctl record` gave the mode `unknown` and "edited or damaged", even for times before the backup, once keys had changed between a backup and its restore.
It did the same after a reboot between `keys switch` and `keys retire`.

**Cause.** A key that is in none of an agent's lists counts as a stranger's, and spoils the whole file. A restore loses the keys made after the backup. And an agent was told of its peers' second keys, but not of its own.

**Fix.** An agent's configuration has its own second key, and the deployment's restores, so these outlast every disk. Between a backup and a day after its restore, a passage under an unknown key
counts as `unsigned`, and a certificate is not refuted. That gives a forger nothing new, since a passage that names no signer counts as `unsigned` too.

A new zone's history also said that it had lost its log. The record cannot tell the two apart, so the doubt now names both.

**Cost.** None on the path of a move. The manifest and agents' configurations gain keys.

**Tests.** `TestKeysThatARestoreHasLostSpoilNoRecord` and `TestARestartInARotationSpoilsNoRecord`.
