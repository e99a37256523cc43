# A changeover's cost grew with the fourth power of the grid

**Found by** an independent test of the proofs. With 400 feeders of three relays, `plan --after` took 63 s of processor time and `plan` 5 s.

**Cause.** The check that no relay has moved ran for every two substations, and each run looked up every relay of the grid by name.

**Fix.** It runs only for two substations that share a feeder. A first fix ran it once, on parts that listed only feeders; an independent test of the fixes showed that `rollout begin` then missed a move behind new names, which `TestNewNamesHideNoMoveOfARelay` now asks too.
The same case took 12 s with the first fix. No test judges the time, since none may time the wall clock; those of moved relays still pass.
