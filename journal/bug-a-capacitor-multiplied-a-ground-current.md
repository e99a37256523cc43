# A capacitor between two relays left a feeder with no plan

An independent test saw that the 8500-node feeder got a plan from its OpenDSS script, and none from its CIM file. A failure named 18,961 A where the most was about 1,100.

The reader was not at fault: the two grids differed only in a few taps. A backup's ground current is bounded as a ratio of its primary's, plus an excess.
A fault clear of ground counted towards that ratio if the backup's residual was a tenth of its phase current. With one phase of a capacitor off, one such fault just passed that test. It gave 160 A at the backup and 2 A at the primary, and so a ratio of 74.

Such a fault now counts only if the primary's residual passes the same test. Otherwise the backup's current is excess, as it already was just below the tenth. The CIM file now gets a plan, with the same limits as its twin.

Test: `TestACapacitorBetweenTwoRelaysDoesNotMultiplyTheGroundCurrent`.
