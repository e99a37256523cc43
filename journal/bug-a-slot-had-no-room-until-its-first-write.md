# A slot had no room until its first write

**Found by** an earlier independent test, whose script failed again in 9 runs of 20.

**How it showed.** The disks filled up just after the zones were begun. The hold that took a state past 64 KiB then stopped the zone, and no fast trip could be ordered.

**Cause.** A slot got its room to grow just before its first write. Since the shared log, an agent's second slot is first written up to 10 s later, or not until something changes.

**Fix.** A slot is made with its room, and one that has no seal gets it as it is opened. A sealed one still gets it only before a write, since that moves the file's time. It lacks it only if the disk was nearly full.

**Cost.** An agent takes its 1.5 MiB as it first starts, and not when its zone is begun.

**Test.** `TestEveryStateThatAZoneAdmitsFitsItsSlots` now makes no write first.
