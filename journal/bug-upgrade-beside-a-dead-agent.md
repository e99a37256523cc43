# An upgrade beside a dead agent stopped every zone

**Found by** an independent test of upgrades, on real processes.

**How it showed.** Under f9ef0a8, zones ran on two agents of three. After the changelog's steps they had no leader until the third was replaced. Nothing was lost. An upgrade to eb9f02d does the same.

**Cause.** An upgrade restarts both survivors. Each must then hear every other agent, unless the log has the dead one as [out](absent-agent.md). Versions before eb9f02d never log that.

**No safe rule exists.** Suppose that A and C confirm a hold while B is cut off. C dies, and A's disk is put back to before the hold, as it may be after a failed upgrade.
A and B then start on just the disks that they would have if C had died earlier. Any rule that goes on in one case goes on in both, and loses the hold. The relays' nodes cannot tell them apart, since any number of those may have lost their disks.

**Fix.** The steps were wrong. The first now requires every agent to run, as a rollout does. A zone that has stopped goes on once its dead agent is started, on any machine and with an empty folder.

**Cost.** A dead agents' machine must be replaced before an upgrade.

**Test.** `TestAZoneThatIsUpgradedBesideADeadAgentWaitsForItAndLosesNoHold` plays both histories.
