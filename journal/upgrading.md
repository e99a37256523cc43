# A rollout may start from a plan that is not proven

## Problem

The changelog's steps were followed on a deployment made by af57824: the five-machine example with two inverters, a log, holds and a record.
They ended at `rollout begin`, which required both plans' defaults to pass today's proof. The running plan had 51 failures on that grid: cold load, and curves that may go flat
from 20 to 50 times pickup. With the old assumptions written into the grid, its defaults still failed on the tighter bounds. The refusal advised `plan --after`, which had been given.
So no such deployment could leave its plan, and neither could any whose model is later corrected.

## Options

| Option | Cost |
|---|---|
| Deploy afresh into a new folder | Nothing proves the order of loading, and keys change |
| Keep the old proof for old plans | Code kept for old programs, and it calls unsound settings proven |
| A flag that skips the proof | It skips the order's proof too |
| **Name the running defaults' failures, and prove everything else** | None found |

The new defaults must still pass alone, and every pair that has one new default must keep the whole margin. So no state on the way has a
failure that the first lacked. The test bed still refuses to start from such a plan, since its checker judges P1 from the first instant.

## Mixed versions

With relays on lease, one set of nodes took the new program, both inverters were offered full sun, and the rest followed 17 s later. The sets were: agents, sites and API;
gateways of relays; sites; the two primaries' gateways; two agents of each three; all but the sites. In all six the emulators' logs show backups reaching their
defaults before their primaries, every relay that was cut off on its default within 5 s, and no inverter rising except on the old leader's permit or after the last fallback.
The zones then went on from their own logs. These runs need the old program, so only the stored deployment is a test.

## One step from any version

The five-machine example was run with each of af57824, 253d071 and f9ef0a8, and given holds and a record. The last two also had passes and a feeder in fast trip.
Each was stopped, deployed again if it was older than f9ef0a8, and started with the new programs while its emulated relays ran on. Logs, holds, modes and the record's answers were kept, and passes showed as `void`.
Each then took a new plan by a rollout, and leased its first feeder again after commissioning. So no version in between is needed.

We had expected that a tie must be returned first. Under 253d071 a hand-operated restoration was left in force. Both feeders kept its groups through the upgrade, and returned to normal on `ctl withdraw`.
