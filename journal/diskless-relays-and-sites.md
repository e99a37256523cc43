# Relays and sites keep nothing on disk

## Problem

A restarted primary must not come up on its default while a backup still relies on its old
lease, and a restarted site must not rise past a cap that it promised. The first design had
each save a mark, "no promise outstanding", so that it could skip the wait. But relays
and sites must also survive a rolled-back disk. Writing the restart path showed the two to conflict:
a copy taken while the mark was set, restored after a new promise, releases that promise. The
model in `models/` has this as a variant that fails.

## Options

| Option | Wait after a start, no leader | With a leader | Rolled-back disk |
|---|---|---|---|
| Stored mark | None if the mark is set | Until the first grant | Breaks P1 |
| Stored mark with a hardware counter | None if the mark is set | The same | Safe, but gateways have no such counter |
| **Nothing stored; assume the worst** | Its hold (under 5 s); a site 13 s | 127 ms in the `relay-restart` story, at 1 ms a hop | Safe |

## What went wrong on the way

- The first idea was "inactive whenever it has no lease in its first hold". A short first lease
  would then end in going inactive again, which no real relay can do. Treating the old promise as
  a real deadline, one hold after the start, keeps "deadlines only move later" true across lives.
- That deadline is later than any ordinary lease of the same relay, so the first grant had to wait
  for two rounds of its primaries' renewals: 618 ms inactive. The leader now hurries its renewals
  while any relay is inactive, which gave 69 to 127 ms, by the phase of the renewals.
- An epoch on disk seemed necessary for "never falls". It is not: the first grant of a boot needs a
  stamp confirmed after that boot, so it comes from the newest leader.

## Choice

Nothing stored. It removes a format, a write and a failure mode, and costs a wait only when the
coordinator is gone as well.

That wait can outlast P6's 15 s, if the site restarts in an outage. It stays, because P6 and P1 conflict there: a
site that hears no agent cannot tell a dead zone from a partition, behind which relays may rely on a promise that it
made just before it died. A stored deadline would shorten the wait, and a rolled-back disk would then break P1.
