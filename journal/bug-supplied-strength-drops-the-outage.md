# `--source-mva` dropped a lone `s_sc_min_mva`

**Found by** following a lead from an independent test of the proofs. A pandapower source with only a least strength needs the flag, which then replaced that too, so the grid had no outage case. Without the flag, the error blamed the wrong column.

**Cause.** The flag replaced both strengths, whichever were stated.

**Fix.** Where it only supplies the missing greatest strength, a weaker stated one stays the outage case. The test is `TestASuppliedStrengthKeepsAWeakerOutageCase`.
