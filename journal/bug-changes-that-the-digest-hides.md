# Changes that leave the plan's digest alone

**Found by** an independent test of the operator's tools: the first on the real programs, and the rest as leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `amend` counted a relay with a new breaker as left alone, though its order counts on that change in its wave | The order and the list each had their own idea of what changes | They share one | `TestAnAmendmentListsANewBreaker` |
| `deploy` took a plan for a relay of another type, which kept the old one's pass | Only the digests were compared, and the settings were the same | It is refused, and `amend` takes it | `TestDeployTakesNoNewRelayThoughThePlanIsTheSame` |
| The last step passed an API that still had the old grid | The check went by the digest | The API states its count of changes of plan | `TestTheAPIMustRestartThoughThePlanIsTheSame` |
| The manual's `rsync --delete` removed the note of a killed commissioning, so the next took a mode's group for the relay's own | It lay beside the configuration | It goes in the data folder, under the plan's name | `TestANoteOutlastsACopyOfTheMachinesFolderButNotItsPlan` |

Three other leads showed nothing, on real processes. Gateways were started on data folders from another mode, in both directions. A rollout of 253d071 was finished by this release from four points.
Each site of 8 generated feeders was split in two, and `verify` took the same table.

A later independent test killed a commissioning before its gateway had ever run. With no data folder the note lay beside the configuration, and a copy deleted it.
It now lies beside the data folder, which only the gateway may make: `TestANoteOutlastsACopyThoughItsGatewayHasNeverRun`.
