# A restart hid a lost hold from a late witness

Found by an independent test of [the fix before](bug-late-witness-is-outrun.md). The agents started from snapshots that lacked a hold, with the field out of reach. Then they, or the relays' nodes, restarted once more.
When the link came back, the zone ran on with no hold and no alarm. Where the log had ended was only in the agents' memory, and when a witness had met its term only in the witness's.

No clock decides now. A leader whose log was found with no majority running logs where it ended, unless every witness has borne that out. It also logs its own term and boot, and so does each leader after it.
A witness stores its leader's boot with the term, which tells a lost term from a new one with the same number. Each of those leaders asks every witness, and the first that has heard them all clears the list.

A second test then lost the hold again, since a node stored its epoch only once a minute. A leader now marks the epoch that covers an operator's order, and a relay's node stores that within 0.5 s, or with its move.
That costs at most one more write to each node's disk for each order, and nothing waits for it.

Skipping terms at such a start was ruled out. A fixed skip repeats itself when the same snapshot is used twice, and a random one only makes that unlikely.

It costs about 25 bytes of state and one question to each node for each election, while a witness stays unheard. The list keeps 32 terms, and gives up where the disks ended last of all.
A witness that was stored by an earlier release has no boot, and is judged by its numbers alone until it meets a leader.

The tests are in `protocol/late_witness_test.go` and `api/late_witness_test.go`, and the rules in `models/lineage`.
