# A plan was not tied to its grid

**Found by** two independent tests of the operator's tools.

**How it showed.** After a rollout, `amend` proved its order on the previous grid, and one wave left 0.278 s. `deploy` stored any grid with the
right names, and `amend` then left a feeder running whose groups no longer suited it. A relay with new CTs was "left as it is", on half the proven secondary amps.

**Cause.** A plan knew only its grid's names, and a rollout stored the grid that its order was proven on. Settings were compared in primary amps.

**Fix.** The plan's header has the digest of what a proof reads of the grid, outside its own digest, and `plan` writes that grid beside it.
`deploy` and `rollout begin` take no other. For an earlier plan, `deploy` refuses a grid on which the defaults fail though they pass on the stored one,
and `rollout begin` asks for `--to-grid`. A relay whose CTs or type change is in a wave.

A required flag for the new grid would have broken every script of the last release. A further line in the plan's file would have broken its readers.
The grid of the time between is not stored, since nothing reads it again.

**Tests.** In `commands/changes_test.go`: `TestARolloutLeavesTheGridThatItsPlanWasMadeFor`, `TestDeployRefusesAGridThatWasNotPlanned`, `TestARelayWithNewCTsIsLoadedAndCommissionedAgain`.
