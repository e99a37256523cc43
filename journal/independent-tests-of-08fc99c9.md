# Three independent tests of 08fc99c9

Each ran the unchanged programs as separate processes, with a checker of its own, and looked for bugs that were not yet known. Together they found eighteen. Each has an entry of its own, or is a [known issue](../docs/known-issues.md).

## The core, under load

Fourteen loads made about 17,000 moves, in both layouts and on up to five servers with 200 zones. They had starving, delay, blackouts, old and empty disks, and people at relays.
No confirmed hold, order or status was lost, in about 310,000 checks. Nor was any of 43,000 holds, beside a server that was long absent.

It found a release that restored reclosing on a held feeder, a leader that kept its zone without reaching the head, and a person's choice that a standby forgot. Two more were wrong dates and a wrong history.

## Clients and connectors

SCADA ran on 120 feeders and 4,800 relays, and none of 7,707 claims of a mode was false. 149 ties and islands closed on failing disks with proven groups, and 70 inverters were freed within 12.1 s. 298,000 malformed requests caused no panic.

It found three ways for switchgear to close beside a hand-operated section that was open. It also found two faults in SCADA's declarations, a lost name of who had worked a tie, and a site that a dead disk held back.

## The operator's tools

The record was right over 40 midnights with kills and wrong clocks. No hold was lost in 222 changes of keys, machines and plans. Twelve logs were lost behind front ends, with no wrong mode.

It found a tag that was read and never logged, an order that started after its end, and deeds that were missing with no doubt. It also found a waiver that was both demanded and refused, a backup that grew with the square of the zones, and a failed reload that stopped nodes.

## Leads that nobody has followed

- In one overload of 200 zones, both APIs had almost no zone live for 30 s before any heavy fault. The machine was crowded.
- A dead agent was sometimes not yet out after 33 s, though always by 55 s. A restart in between stopped about half the zones.
- Releasing relays that people had left on a tie's groups briefly restored reclosing, in 2 of 1,028 visits.
- `ctl record` gave a `since` that spanned an outage in which a person had moved the relay.
- Behind a front end, a tag that was younger than the lag let the head reclose for 5 s.
- A restarted API accepted a waiver for a feeder that might stay.
- With every disk lost, zones that were found in fast trip began with no hold.
- SCADA may answer with success for an order that a newly begun zone then gives up.
- Not tried: upgrades, SCADA with leases or sites, daily limits across kills, and switchgear or wrong clocks under overload.
