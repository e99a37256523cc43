# An island behind a converter was silent for 30 s at every start

**Found by** the search, once it drew held writes to switchgear.

**How it showed.** An island that forms without opening asked for its mode, and its zone heard nothing for 30 s.

**Cause.** Such switchgear can be at home under a held closing, so its node always assumed one.

**Fix.** A closing is sent only while a zone serves the switch, and the zone goes on doing so until the closing is ruled out. So a node that finds it at home waits only if its folder has that write, or a zone says that it serves the switch.

**Cost.** None. One that is found formed still makes no closing for 30 s.

**Test.** `live-island-starts-behind-a-converter.toml`, among the search's regressions.
