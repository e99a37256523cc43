# Searches of the record filled a narrow link

**Found by** an independent test of the record, on real processes behind 256 kbit/s.

**How it showed.** Six `ctl record` at once queued 5 s of datagrams to one agent. Each answer said that it could not be read, and the zone had elections.

**Cause.** The API repeated every request at most 250 ms apart, and a search carries kilobytes.

**Fix.** The repeats of all questions to one agent share 128 kbit/s.

**Cost.** A lost question is repeated later, by under a second if six are under way.

**Test.** `TestRepeatedSearchesFillNoNarrowLink`.
