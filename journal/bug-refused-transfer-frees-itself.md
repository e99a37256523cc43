# A refused transfer freed itself once its zone was gone

Found by a review of the switches. A transfer without logged permits, whose node had restarted, was declined. When the agents then died, it was permitted as its promise ran out.

The node could not tell whether the transfer was in force, and one that is needs a permit to go back. So it kept the refusal only while the zone repeated it.
Now silence lifts nothing: the zone's word does, or its operator's next order. `TestARefusalOfATransferWhoseNodeHasRestartedOutlastsItsZone` shows it.
