# A step took silence for consent, or checked something else

**Found by** two independent tests of the operator's tools, and a reading of the documented limits.

**How it showed.** A tie that was down at `withdraw` was later permitted on defaults that do not cover it. A departing site with a dead gateway passed while it gave 900 kW.
One `amend` took another's step on its own check. With one agent dead a rollout finished, and the zone never came back. An island that formed while the agents were stopped passed every step.

**Cause.** The checks asked only those that answered, believed a zone's last word, and were not tied to the rollout that the folder had by then.

**Fix.** Every step names each silent node and is refused, until the operator answers for it with `--unheard`. Sites that go, and switches that need a mode, are asked themselves at every step.
All agents must be ready. From step 1 the API refuses modes, bypasses and those switches, and step 2 checks that it knows of step 1. A step is taken only if the manifest is as the command read it.
The command also finds the API by a name that its certificate has.

A withdrawn tie has the new plan, so its silence cannot be told from a restart. That is why the API refuses it by itself. One with switchgear keeps the old plan until `change-sites`, so that it can be read.

**Tests.** In `api/steps_test.go`: `TestNoStepTakesSilenceForConsent`, `TestARolloutRefusesWhatItCannotBearAndHasAWayBack`, `TestATieClosedByHandStopsTheLoading`. Also `TestAnAmendmentTakesNoStepOfAnother`.
