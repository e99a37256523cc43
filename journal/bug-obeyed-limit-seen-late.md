# A fall was reported late if the site fell again before it had obeyed

**Found by** playing the search's kept cases under other seeds: with inverters that take 1 s to obey, a move down missed P4's 500 ms. `run` showed the same on real processes.

After two falls the node next read its inverter when the second was due to be obeyed, so the zone counted the site at its first level for up to `obey` too long. It now reads when the first is due, which costs one read.

Test: `search/testdata/two-falls-within-one-obeying.toml`.
