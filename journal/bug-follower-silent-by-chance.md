# A little loss made a sound follower silent

**Found by** `TestNoMachineIsTroubledByAStormOnLossyLinksOrByARelayThatCannotBeRead`, which failed once: a machine with only agents had a trouble of unknown cause. Some repeats did not show it again.

**Cause, by reading.** An API asked each follower every 1.2 s, and called it silent after 4 s. So three lost questions or answers in a row were enough. With 2% lost each way, that
comes once in five hours for each follower. The first guess was that its leader had cut it off, but that takes 13 lost heartbeats.

| Option | Outcome |
|---|---|
| Wait longer than 4 s | Not tried. A dead agent would count as a spare for longer |
| Always ask more often | Not tried. It multiplies an idle API's traffic |
| **After two questions with no answer, ask in every round until the 4 s are up** | Chosen. About seven must now be lost in a row. A dead agent costs its zone about four more rounds, once |

`TestAFollowerThatMissesThreeQuestionsIsNotSilent` fails without the change.
