# A changeover's cost grew with the fourth power of the grid

**Found by** an independent test of the proofs. With 400 feeders of three relays, `plan --after` took 63 s of processor time and `plan` 5 s.

**Cause.** The check that no relay has moved ran for every two substations, and each run looked up every relay of the grid by name.

**Fix.** It runs once, on all feeders. The same case takes 12 s. No test judges this, since none may time the wall clock; those of moved relays still pass.
