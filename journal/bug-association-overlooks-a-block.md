# A new MMS association overlooked a missing ActSG

**Found by** a review of the fix for an `ActSG` that is missing for a while.

**How it showed.** A logical device lacked its `ActSG` as an association began. Its group was never compared again, so fast trip could be confirmed while that device reclosed.

**Cause.** The blocks that had been found belonged to the association, and were looked for only after a failed reading.

**Fix.** They belong to the driver. One that has never been seen is asked for in the same request as each reading.
A search once a second was tried first, and an independent test showed it to make a slow relay fall silent.

**Cost.** A relay that loses a block for good is unread until its node restarts.

**Tests.** `TestABlockThatIsMissingAsAnAssociationBeginsIsStillCompared` and `TestABlockThatIsMissingCostsNoRequest`.
