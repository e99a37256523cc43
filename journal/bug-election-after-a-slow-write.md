# One slow write left a zone leaderless for 5 s after its disks were sound

**Found by** taking out the checker's excuse for `Unfollowed`, which supposed that a sync can outlast its failure. Both drivers end the sync with the failure, so the excuse hid something else.

An agent waited twice its last write's time, up to 5 s, before every campaign, so that votes on slow disks could come in. It did so with no vote outstanding too, as just after its recovery.

The wait now counts from the last vote that it asked for or gave. On real processes, agents that restarted on stalled disks had a leader 5.08 s after the stall ended, and now 0.11 s.

Test: `search/testdata/slow-sync-outlasts-its-failure.toml`, with the excuse gone.
