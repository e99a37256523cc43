# Deploying one change to a large utility

At 3,000 feeders, `deploy` took a minute to move one device. It stages every file of every machine, so that the folders change together or not at all, and it wrote and synced them all afresh.

The figures are for 3,600 feeders and 20,000 reclosers on four cores of a shared machine, with ext4. The folder has 100,000 files, or 160,000 with standbys. All but the last row are one or two runs. The goal of 10 s is not met on four cores.

| Change, each on top of the last | Seconds |
|---|---|
| Before | 33 |
| Compare a node's key and configuration with what is there, and leave it if it is the same | 24 |
| Compare the API's grid as text before parsing it (4.4 s); make the grid's and the plan's files once, for all APIs, and reuse the compressor (2 s); read the configurations (3 s) and link the stage (2 s) on every core | 12 |
| The same, with a standby for every relay, and with the grid read beside the folder | 15 |
| Clear the stage and read the revoked lists on every core; do not solve the grid's network again | 12 to 14, in five runs |

What is left is 35 s of processor time. By the profile, about 8 s of it cannot be shared out: parsing 53 MB of grid, writing it out again for its digest, and listing folders. The rest is reading 53,000 configurations, deriving as many public keys, and the stage's links.

## Not taken

- **A digest of the last inputs, to skip the grid.** A grid can name other files, and the digest would be one more state that a restore or a rollout must keep true.
- **Staging only the files that change.** Every command that edits the folder reads its own draft, so each would have to know which of two places a file is in.
- **Keeping the public keys.** They would then have to be checked against the private ones, which is the same work.

## Standbys in a rollout

Both of a relay's nodes must be fenced, stopped and restarted, or the one that was missed could obey an agent of the old plan. But a recloser takes one connection, so two nodes that both read it would keep cutting each other off.
Only the first node therefore shows the relay to a step, and the standby is only asked how it stands itself. If the first is dead, the operator answers for it, as before.

The revoked key of a node that has gone was told to every agent that lost a peer. Removing 20,000 standbys would have given each of 10,800 agents a list of them all. A standby's key is told only in its own zone, and to the APIs.
