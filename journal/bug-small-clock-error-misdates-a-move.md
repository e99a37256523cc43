# A small clock error misdated a move

Found by a review of the limits. The record is asked in the API's time. It doubted a hold or a mode for as long as that clock may differ, but a relay's group only for as long as it was known to differ.
So it could vouch for a group before the move, by up to the round trip to the API, or by 0.5 s if no reading of that clock arrived.

Both now use one margin. It costs that much more doubt around each move. The test is `TestAGroupIsInDoubtWithinWhatTheAPIsClockMayDiffer`.
