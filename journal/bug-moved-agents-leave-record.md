# Agents that were moved by the manual left the record behind

**Found by** an independent test of the operator's tools.

**Showed as** `unknown` for a time that had been answered, once all three agents had moved over slow links. Each move had waited for `recovered`, and for a yes of `can-stop`.

**Cause.** `recovered` is about the log. Neither that step of the manual nor `can-stop` looked at the copies of the record.

**Fix.** `can-stop` refuses with `lacks_record` if every agent that would stay is still copying, also for a removed feeder. The step waits for `RecordBehind` to end.
One whole copy is enough for a yes, so that a slow new machine does not hold up every reboot.

**Cost.** The machine with the only whole copy gets no yes until another has caught up, even for a reboot.

**Test.** `TestCanStopKeepsTheOnlyMachineWithTheWholeRecord`.
