# A new MMS association overlooked a missing ActSG

**Found by** a review of the fix for an `ActSG` that is missing for a while.

**How it showed.** A logical device lacked its `ActSG` as an association began. Its group was never compared again, so fast trip could be confirmed while that device reclosed.

**Cause.** The blocks that had been found belonged to the association, and were looked for only after a failed reading.

**Fix.** They belong to the driver. One that has never been seen is looked for again at any reading that comes a second after the last search.

**Cost.** A profile that spans logical devices, of which some have no groups, sends one more request a second for each of those. A relay that loses a block for good is unread until its node restarts.

**Test.** `TestABlockThatIsMissingAsAnAssociationBeginsIsStillCompared`.
