# A state that may be old counts as lost

## Problem

Older copies of all three disks looked like a plain restart. The zone read `live`, a hold was gone, and the held relay was leased again
under epochs that had been used. Two old disks and a third agent that had missed the hold did the same. Two *empty* disks did not: they already waited.

## Options

| Option | Why not, or what it misses |
|---|---|
| Wait for an operator after every start of a whole zone | A power cut would need a person and new passes, in every zone |
| Compare the state with the record beside it | A backup has both |
| Let the new leader notice a relay's higher epoch | By then it has certified, and relays ignore a leader whose term is no higher |
| Relays keep their epoch on disk | A write in each switch, and a restored machine takes it back too |
| **Ask the relays, the sites and the API before recovering** | Misses a restore after which they have all restarted |
| **Seal each write with the inode and the time** | Misses snapshots of whole disks. A `chown` of two agents' files looks like a restore |

Both of the last two were built, since each covers most of what the other misses. Neither adds a state: the log counts as none, and `begin` does the rest.

## Choices within it

- Witnesses are asked only without a recovered majority, so one agent's restart costs nothing. A whole zone's costs 2 ms in the `wiped-agent` story, and 1 s if a witness is silent.
  Waiting for every witness would let one dead relay stop a zone for ever.
  That second starts at the first answer. Counted from the agents' start, a network that came up late hid every witness, and a zone that reaches none has nobody to lead.
- One recovered agent is no proof: it may have been cut off. The model shows that in 36 states.
- Agents pass on the verdict, as the lowest base that is still good, and not the witness's numbers. A number from a wrong clock would otherwise condemn each new log too.
- With one checksum, a torn write looks like rot in the newest slot. Trusting both loses a confirmed hold in silence. Distrusting both needs a `begin` after a power cut,
  since agents write at the same moment. Renaming a new file costs a second sync in every epoch. So each sector has a checksum, which costs 0.8% of the space.
  A tear is still taken for damage if it splits a sector, or is in a slot's first write after an upgrade.
- The seal is under the slot's checksum, or a tear could leave a new state with an old seal. A write that began over 1 s late is repeated, and one after the clock was set back syncs the file's time too.
- The alarm for damage is a file that a person removes. An agent recovers in 6 ms, which no scrape would see.
- The simulator models whole disks and passes no seal, so the seeded search exercises only the witnesses.
