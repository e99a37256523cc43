# A leased relay that was nearly too slow changed group without end

**Found by** an independent test, with a write bound of 0.3 s and round trips of 0.1 to 0.25 s. The relay fell back and returned every 4.5 s.

**Cause.** A node called its relay too slow by the time of one reading, or of one write. Each fitted, but a poll that was in a pulse's way made the pulse late.

**Fix.** The node also goes by the outcome. A relay is slow if ten readings would fill its lease's room. One that falls back twice in 10 minutes, with its leader in touch, gets no lease for a minute.
Each further fallback doubles the rest, and answers that are a third quicker end it.

**What lost.** A stricter limit on the times only moves the band, which depends on the protocol and the polls, and takes leases from relays that keep them.

**Cost.** A slow relay that falls back twice for another cause, such as its primary, also rests on its default for a minute, and is shown as `slow_device`. One that never mends makes about 20 moves on its first day, and 3 a day after that.

**Tests.** Those in `protocol/lapses_test.go`.
