# A remembered fence outlived its rollout

**Found by** an independent test of the operator's tools, on real processes, just after [gateways began to remember their fences](bug-backup-lifts-the-fence.md).

**After a move.** A gateway that was down while a rollout was abandoned, and then changed machines, ignored its agents for good. `deploy` had deleted the lifted fence, which alone ends the remembered one.
That file now moves with its node. The test is `TestAnAbandonmentFollowsAGatewayToAnotherMachine`.

**After the last step.** If an amendment left the plan's digest alone, a gateway that had not restarted still answered, so `start-agents` passed it, and fast trip then waited for it.
The step now refuses a gateway that is still fenced. The test is `TestTheLastStepWaitsForAGatewayThatIsStillFenced`.

**Cost.** A gateway of a release without fences does not say that it obeys, so it must be updated before such an amendment ends. That is why the check is made only where the digests are equal.

**The remedy for a backup** was refused at its second step once a loaded relay's default had another number. The manual and the refusal now say to stop those gateways first.
Letting `--unheard` excuse a gateway that answers would also have excused a relay that is truly off its default.
