# Doubting what was not stored: a revocation, and an inverter's restart

Both bugs had been [given up](bug-devices-that-stay-open.md), since two histories leave the same disk. In both, the safe side turned out to be cheap.

## A revoked pass came back

A node that was cut off revoked its pass, its disk took no write, and it was killed. Its next life leased a relay with dead logic, and kept pulsing, so nothing showed the fault again.

| Option | Result |
|---|---|
| Void the pass after any crash on a lease | A crew must commission a sound relay again |
| Let the first lease run out after every restart | 600 seeds passed. But a restart of a few milliseconds cost the relay and its backups their leases, and `TestAWriteOfANodesLastLifeIsNotTakenForAPersons` failed |
| **The same, unless the relay is found on a lease that was no trial** | Chosen. A node that doubts its relay takes it off the lease, so a running lease shows that the last life had no doubt |

The leader needs no change. To it, a trial is a run of lost pulses, which the model of the device allows at any time. The mark that a pass has been used goes with the write that every life already waits for before a lease, so it costs none.

**Cost.** Two more changes of group after a node's restart, for its relay and for a backup that must fall back first.

That trial tested the timer, and the first pulse after it the pulses. But a doubt of the fence came back, and was found again only by another late write.

| Option | Result |
|---|---|
| Store a mark before each selection, and void the pass if a life finds one | A sync before every move, and any crash in mid-move would need a crew |
| Hold the life's first leased selection, as commissioning does | Not built. It delays a move by over W, which breaks P4's 500 ms from a W of 0.45 s |
| **Hold one pulse in the trial's lease** | Chosen. The lease allows that pulse, so a relay that takes it harms nothing. It is then late to fall back, and the rule for a failed timer revokes its pass |

It costs one refused write for each trial, and no further change of group: 200 seeds had 322 fallbacks with it and without.

**Left.** A trial finds a fault that lasts, and not one that comes and goes. It tries the pulse's fence, which a relay may have apart from a selection's.
A lease has room for it only if W is under about 0.7 s, or less with ordered leases, and a node that is back before a lease has ended has no trial.

**Tests.** `TestADiskThatMendsOverARestartBringsNoPassBack`, `TestADiskThatMendsOverARestartHidesNoBrokenFence`, `TestANodeThatRestartsFindsOutWhetherItsRelaysFenceStillWorks`, `TestARestartDoesNotEndATrial`, `TestNoLeaseIsTakenBeforeTheDiskHasTheTrial` and `TestASoundRelayKeepsItsLeaseAfterOneTrial`. The model is `pass`.

## A lease outlasted an inverter's restart of 7 s

eb9f02d had users check a restart for 7 s. If a site's node dies with its inverter and the agents stop 3.5 s later, a lease lasts 8.5 s. The manual now asks for 12 s, but `sole_writer` did not say which had been checked.

| Option | Result |
|---|---|
| Count on a limit for only 7 s | A lease, its fallback delay and the zone's warning take 6.5 s of that, and a reading is up to 0.6 s old. No limit would ever count |
| Leave the fallback delay out, and hear each site twice a second | Not built. It has five times the renewals, and still breaks P1 in a pickup |
| Rename `sole_writer` | Every profile and script that follows today's manual would stop limiting |
| **Only read an inverter whose configuration does not state 12 s** | Chosen. `deploy` writes that statement for `sole_writer` in a deployment that it has made. In an older one, the profile must give `restart_s` |

So an upgrade is safe with no step of the user's, and a new deployment is written as before. A site that was checked for 12 s under 4cca65ba is only read until its profile says so, which [costs no clearing time](inverters-are-only-read.md).

**Tests.** `TestAnInverterOfAnEarlierReleasesConfigurationIsOnlyRead` and `TestAnEarlierDeploymentLimitsAnInverterOnlyOnceItsRestartIsStated`. `TestNoLeaseOutlastsTheRestartOfASiteThatLostPower` now holds the 12 s, whenever the agents stop.
