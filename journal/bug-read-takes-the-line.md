# One read at a cut-off centre took the reclosers from the centre that worked

Found by two independent tests, on the real programs.

## How it showed

- Someone in a cut-off centre read a zone's gateways. Its nodes dialled their reclosers, which dropped the standbys' connections. Reclosing went on for 15 s after an order for fast trip, or a minute with repeated reads.
- Once a standby had taken over a quiet relay, a rollout stopped the agents and then waited for ever for that standby's answer.

## Cause

A first node that had never been told to stand by dialled for any operator. And a node put its answer off until it had read its relay, though it had hung up and would not dial.

## Fix

A first node dials for an operator only from a rollout's fence until the first leader after it. It stores the plan under which it has last heard a leader, and a fence clears that.
A node puts its answer off only while it wants its line.

"Only while fenced" lost: a rollout's last check reads relays through nodes that have restarted with no fence, before any agent runs. "Or until its first leader" lost too, since a server may reboot while it is cut off.

## Cost

With no leader and no rollout, a zone's gateways show no group for a relay with a standby.

Tests: `TestAReadAtACutOffCentreLeavesTheLineAlone` and `TestARolloutHasAFirstNodeReadItsRelay`.
