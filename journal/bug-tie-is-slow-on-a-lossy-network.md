# A tie is slow to follow its request on a lossy network

**Open.** It costs time. No check of safety failed.

**Found by** the audit's `switch follows`, at 758dff8 with seed 1183207130. Its rough network loses or damages a fifth of all datagrams, and delays the rest by up to 60 ms.

**How it showed.** A withdrawn tie opened after 10.5 s, and was home 10.2 s after its controller had stopped refusing writes. Of 72 such requests in six runs, only this one took over 10 s. The next took 8.8 s, and half took about 3 s or less. The check failed once more at 02475698, with seed 77970617.

**Cause.** The first 0.9 s went on a roll and the write that was refused. After that:

1. A relay that owes an answer for about three tries counts as silent. With ten relays on this network, that befell one of them about once a second.
2. A silent relay blocks the way home, so the switch goes from `Returning` to `Barred`, and back once the relay is heard.
3. The new course must be logged before the tie opens, which took up to 1 s. The answer to the last roll has run out by then, so every relay is asked again, and another may fall silent.

The switch's node reported ten changes in those seconds, which suggests five rounds.

These rules are older than this round. Two of its fixes come near them: 88520c93 asks more relays only for a tie from fast trip, and cf358983 gives a relay up sooner only if its write bound is over 150 ms. Neither applied here. The earlier release was not measured.

**Fix.** None was tried. It would need a new rule for when a relay is given up, and the cause was found too late to model one.

**Test.** `TestAWithdrawnTieIsSoonHomeOnALossyNetwork` is marked as open. Its zone is smaller, and loses two fifths. Six of 30 seeds then took over 10 s, and none at one fifth.
