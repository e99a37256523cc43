# The documented upgrade kept an unsafe scheme and an old proof

**Found by** an independent review of the journal and the manual.

**How it showed.** A plan made with `--after` or `amend` inherited `leases`, under which a primary that ignores pulses falls back under its backup. A plan that fails today's proof ran with no alarm.

**Cause.** The scheme was inherited, and then recorded as if it had been chosen. A plan did not say which proof it had passed.

**Fix.** Without `--scheme`, `leases` is followed by `independent`, and `trust` is refused. Groups that are still proven with no ordered pair are kept. A plan's header names its proof, and the zones that an amendment copied from an older one. Each such zone raises `ProofOutdated`. That is outside the digest, so `verify` clears it with no rollout.

**Cost.** The first plan after a `leases` one may reload more relays. Every earlier plan raises the alarm once, since `--keep` could be false in the last release too.

**Test.** `TestPairsAreOrderedOnlyIfTheSchemeIsNamed`, `TestAnOutdatedProofIsMarkedUntilItsTableIsVerified` and `TestAFeederWithAnOutdatedProofNeedsAttention`.
