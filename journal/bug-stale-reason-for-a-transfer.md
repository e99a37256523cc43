# A declined transfer said that a released feeder was held

An independent test of switching read a transfer after the hold that had declined it was released. It still said that the feeder "is held".

The node keeps the reason for which its request was turned down, and the API put that in the present tense. A reading now asks the zone too, and gives a reason that has passed in the past tense. That costs a declined switch's reading one round trip.

The test is `TestADeclinedTransferDoesNotSayThatAReleasedFeederIsHeld`.
