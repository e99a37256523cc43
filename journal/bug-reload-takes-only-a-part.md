# A reload took up only part of a configuration, or restarted every agent

Found by independent tests, on the real programs.

## How it showed

- With a process for each node, standbys that were added by a reload never took over, though every reload succeeded.
- Under `serve`, the same reload restarted every agent. With one machine dead, every zone stopped.
- A reload to `listen = "0.0.0.0"` failed, and had stopped all of the machine's nodes.

## Cause

The two layouts had different tests of what needs a restart, and an agent's standbys were fixed at its start. An address that overlaps the old one was tried on another port, which showed nothing.

## Fix

An agent takes its standbys at a reload, and its leader takes them up between two entries. Both layouts go by `essence`. Where nothing can restart the node, the reload fails and names the keys that differ.
An overlapping address is refused, since the nodes share the old socket. Stopping them all first lost, because the new address could then still be in use.

## Cost

A script that reloaded such a change and restarted afterwards now sees the reload fail.

Tests: `TestAgentsTakeUpStandbysWithNoElection`, `TestAReloadThatCannotTakeUpAChangeSaysSo`, `TestNoNodeIsStoppedForAnAddressThatOverlapsItsOwn` and `TestStandbysAreAddedAndTakenAwayInAFastTrip`.
