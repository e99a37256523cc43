# A power cut lost who had worked a tie

**Found by** an independent test. The agents' machines lost power 2 s after a confirmed transfer. The list of actions lacked it for good, with no doubt.

**Cause.** Who works a switch is a remark, which no log has. The leader said that it was written after the write of each second, and the sync came every 10 s. On that word the API and the switch's node deleted their copies.

**Fix.** The write that has a remark is synced. That costs one sync for each order to a switch, off the switching path.
It [now also waits for a copy](bug-small-wrong-answers-of-the-record.md).

Test: `TestARemarkIsSyncedBeforeItCountsAsWritten`.
