# `plan` makes no ordered pairs unless it is asked to

**Problem.** In an ordered pair the backup's group relies on its primary's lease. A relay that begins to ignore the pulses that it accepts falls back early, under that backup.
No node can see that in time. A marked test showed it, and the README listed it.

| Option | Result |
|---|---|
| Read a point that counts the pulses which a relay has obeyed | No profile has one, and it would still be read only after the fallback |
| Keep `leases`, with a warning | The default would stay unsafe |
| Default to `independent` | An early fallback harms nobody. In a simulated day on 12 feeders the plain utility's mean clearing time goes from 372 to 391 ms, and the mixed one's stays at 307 ms |

We took the last. Scenarios keep `leases`, since they are there to exercise ordered leases.

**Keeping a scheme.** `amend` and `--after` had defaulted to `leases`, whatever ran. A plan's header now records its scheme and `--every-group`. Neither is in the digest, so `verify` still rebuilds the same plan from a table.
An older plan's scheme is read from what it has: believed sites, or ordered pairs. `fixed` and `modes` cannot be told from a plan with nothing to lease, so those users give the flag once more.

**What we missed at first.** `amend` proves kept ladders without their envelopes, and the proof then ordered any pair from which a group could gain. So an `independent` plan could have come back with ordered pairs.
A group now names the only primaries that it may count on. The audit also lost its leased relays with the new default, and now asks for `leases`.

**Tests.** `TestARelayThatBeginsToIgnorePulsesNeverFallsBackUnderItsBackup` moved from the protocol's tests to the commands'. It plays the default plan, and requires that a `leases` plan breaks P1 in the same run.
`TestAPlanThatFollowsAnotherKeepsItsSchemeUnlessThatOrdersPairs` has the rest.
