# The stamp: letting a relay say which plan it holds

**Problem.** Nothing read a relay's settings. Turns, fences and remembered fences each guessed from files which plan a relay held, and each new order
of restores beat them. Three reproductions showed it: a wave that was never loaded passed every step and was then leased; a gateway that had missed a rollout
selected its old default's number in a loaded relay; and a backup from before the first wave could be abandoned after it.
[An earlier entry](bug-changes-past-checking.md) said that nothing could tell those nodes. That overlooked the relay.

**Options.**

| Option | Why not |
|---|---|
| Read the settings back | Every maker names and scales them otherwise, and DNP3 has no such points. It would catch a mistyped value, which the stamp does not |
| A maker's own checksum of its settings | It cannot be worked out from the plan, so the first reading would have to be trusted |
| The plan's digest, or a count of loadings | The first changes for every relay with any change, so an amendment would reload all. The second repeats after a restore |
| A 16-bit digest of the relay's own values | Chosen. It fits one register |

**What the digest takes.** Values to 12 digits, so that 4.07 A secondary and 488.4 A primary agree though their floats differ; a curve's points, and not its name;
nothing that only describes the relay, such as where its curves go flat. It is stored in the plan, since a plan has no CTs and a second stamp may have been chosen.
Older plans have none, so their digests are unchanged.

**Collisions.** One change in 65,535 keeps its digest. With 48,000 relays all changing, about half of all rollouts would have one, so this is not a corner.
Each set of values has two stamps, and `--after` and `amend` take the second where the first is the running one. `begin` refuses a collision in any other plan.
A first idea kept the old stamp whenever the settings compared equal. That is wrong if `--after-grid` already has the new CTs, so an old stamp is kept only if it is one of the two.

**Where it is checked.** In the relay's node, and not in the driver, so that `sim` and the search run the rule. A reading with the wrong stamp counts as none,
which reuses all that a doubt already does. That was not enough for the zone: it takes an unreadable relay to be on its default, and leases the rest beside it. So the
leader also keeps the last word on each relay's settings, through silence, and leases nothing. A new leader learns it only when that node next answers.

No flag says whether a profile has the point. Without one the node expects 0 and reads 0. With one, under a plan that has no stamps, it expects 0 too, so it
still sees the first loading. That is why a stamp is never 0.

**Gateways stay up while their relays are loaded,** or no step could read the new stamp. A fenced node therefore sends no probe, which was its one write on a default.
Without the point the gateway must stop as before, and the operator's word is asked for each wave. `--unheard` lasts to the end of a rollout, so it could not serve as that word.
A new relay needs no word, since its new gateway reads the stamp before the agents start. But its inventory can be mended meanwhile to read none, and a relay that
was never loaded then passed. So the last step asks for that word. `TestANewRelayWhoseProfileLosesItsStampNeedsAWord`.

**`verify`.** An edited table has stale stamps. Refusing it would have broken the usual round of editing and verifying, so it is refused only if a plan is saved beside it.

**Profiles.** One of the three example relays has no number that can be set and read over DNP3, only bits. Hence `stamp_bits`.

**Not covered.** A value that is mistyped under a right stamp. The search's `wrong_settings` changes only the stamp, and not the curves.

**Tests.** `internal/systemtest/upkeep/stamps_test.go`, `internal/commands/stamps_test.go` and `TestAStampDigestsEveryValueAndNoText`. The model is `models/stamp`.
The search finds both planted bugs at its 17th seed.
