# An agent writes its whole state each time

## Problem

The log must be synced before each acknowledgement, bounded on disk, safe against torn writes
and failed syncs, and handed whole to a recovering agent.

## Options

| Option | A write | Needs |
|---|---|---|
| Append-only log with snapshots | About 200 bytes | Segments, compaction, tail repair, a rule for a failed sync, and a separate form for recovery |
| bbolt | Two syncs | Compaction by us, and a separate form for recovery |
| **The snapshot and the entries after it, to one of two slots** | About 1.3 KB for 44 sites: one page, one sync | Nothing else |

Only the last was built. A sync costs the same for 200 bytes as for a page, so the others could
not be faster at the sizes in use; a zone with 400 sites writes three pages.

## Choice

Whole state. With one entry in flight the tail is one or two entries, a failed write is simply
repeated, and the same bytes answer a recovery. Raft's in-memory log keeps 64 to 128 entries for
followers that lag, and makes a snapshot on demand.
