# Ignored selections hid a relay's dead logic

Found by an independent test of zones. A leased relay's logic was dead, and it accepted writes and did nothing. Its node never doubted it, so the zone took it to have fallen back.
Under a fast trip the sound head reclosed for 25 s or more. An ordered primary went to its default beside that backup, which can cost the margin.

A node took every write for one that may restart the timer, and doubted the logic only T and S after the last. Each of its own tries to select the default put that off again.
That time now counts from before any such tries, and the node reads the device then. It costs one reading.

The test is `TestALeaseThatOutlastsIgnoredSelectionsIsFoundInTime`.
