# A pandapower profile counted only by its size

**Found by** an independent test of the importers. A generator whose profile ran from 1 to -1 got no load, and gave 171 A over a proven pickup of 156 A.
Single-phase loads with different profiles passed for being in step, and gave a residual of 60 A over a pickup of 24 A.

**Cause.** Only controllers' series had their least values kept, and marked their loads as keeping hours of their own.

**Fix.** A profile does both too. The test is `TestAProfileCountsWithItsSignAndItsHours`.

**Cost.** A load whose reactive profile goes below zero is a switched capacitor as well. We had no SimBench net on which to measure that.
