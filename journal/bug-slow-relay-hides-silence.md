# A slow relay's silence was seen 15 s late

Found by an independent test of the core. With a write bound of 5 s, which is a relay type's default, a cut-off relay passed for one in fast trip for 15 s, and the head reclosed as long.

A node answers only once its device has settled, so a leader allowed every node three times W, even with no write open. Side steps waited for that, or for the sum of the devices' bounds.

A leader now allows for a W of at most 150 ms unasked. A slower relay's node that is asked again says that it is `Working`, which stands for 1.5 s and three tries of the link, up to the old limit.
Side steps are taken once a change has been open for 2.5 s, whatever holds it up.

Nothing more is sent while answers are prompt. A healthy change of over 2.5 s now costs each recloser that is still waiting one more write. The tests are in `protocol/slow_relay_test.go`.
