# A tie's mode was shown as achieved whatever its relays did

Found by an independent test of switching. A person put the head on its everyday group while the feeder carried a neighbour in fast trip.
The API, the history and the record all went on giving the tie's mode, in which nothing recloses.

They looked at relays only in modes that operators order. They now judge every mode but normal by its relays, and the record keeps the terms of each.

An earlier release recorded no terms for a switch's mode. They are taken from the plan if that is still the one with which the record's context was begun. Otherwise such a time is `unknown`, and its exception names the log's mode.

It costs one list of relays and groups in the record for each epoch in such a mode. `TestATiesModeIsOnlyPartialWhileARelayIsOffItsGroup` shows it.

A later test found the same of normal, with a relay that a person had put on another mode's group. The API and the history now give `partial` and name it
(`TestNormalIsOnlyPartialWhileARelayIsOnAnotherModesGroup`). Such a word carries its relay's name, so that epochs in normal still need no terms. A search for one relay at one instant gives no mode in normal, and still does not read the others.
