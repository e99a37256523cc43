# A stranger's disk replaced a zone's log

**Found by** independent tests of the core and of the operator's tools.

**Showed as** a hold that was gone, on a zone that read `live`, after one agent was given a neighbour's folder or a spare machine's disk from a rehearsal.
Installing afresh on the old disks gave each zone its neighbour's log.

**Cause.** Nothing stored said whose it was. Recovery ranks logs by term, and terms come from the time of day, so any log that was begun later won.

**Fix.** `deploy` names a deployment after the public keys that it has when it is first named, so two copies of a released folder get one name. The state, version 3,
has that name and the feeder's. A stranger's state and record go into `foreign`, with an alarm.

A released state has no label. An upgraded deployment cannot simply drop it once one agent has a label, since the others' are then still unlabelled. So the base of a log
stands in for its identity: an unlabelled log whose base no labelled one has is a stranger's. The first release's logs all have the base 0, and are passed over once a majority has labels.

An independent test of that fix found that a deployment which is upgraded without a new `deploy` has no identity, and took a stranger's label for proof. So a label
also names the agent's key, which cannot change until the deployment has an identity.

| Option | Why not |
|---|---|
| Only a file beside the state | State files that are copied alone lose it |
| Refuse to start | The zone runs an agent short until a person comes |
| A random identity | Deploying again from a backup of a released folder would disown every disk |

**Tests.** `TestASpareMachinesDiskFromARehearsalIsSetAside`, `TestADeploymentThatIsInstalledOnAnothersDisksBeginsHeld`,
`TestALogWithNoLabelCountsUntilLabelledOnesShowItAStrangers`, `TestADeploymentKeepsItsIdentityAndSharesItWithNoOther`.
