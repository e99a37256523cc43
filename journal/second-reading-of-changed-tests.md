# A second reading of the tests that the fixes changed

An independent reading covered each change to an existing test, checker or scenario from eb9f02d to 9a13ca5. No test file was deleted, and no seed or checker's limit was changed.
Tests that had required a bug now require its fix. These objections still stand:

- The audit dates every order to a switch, so none of its clients is undated there.
- Every audited device is `direct`, so the audit meets none of the waits for converters. The simulator's first lives skip the 30 s of a first start.
- `TestASwitchFollowsAnotherThoughItsZoneHearsOfThatLate` lost a restart, since a switch that is found open now counts as locked out. It does not show the way out of that.
- The checker still excuses reclosing across elections. Only `TestElectionsDoNotStartTheWaitForASideStepAfresh` judges that, and its limit for terms of 250 ms was set after measuring 16.9 s.
- The test of copied files no longer looks at restored days of the record.

A new test of a silent API loses its answers for 40 ms. It was written with 200 ms, which still failed with the fix, and that was [a second bug](bug-api-stops-during-a-canvass.md).
Three planted cases about metered links were lengthened by hand, and the two about waiting switches were written by hand. The search has not been seen to find those five from scratch.

## From 56dcbaa to ac71215

Another independent reading found no promise weakened, and no open bug moved into the limits. It agreed with the checker's changes, and with the tests that were rewritten as their marks came off.
The stricter proof changed some generated plans, so five tests got other grids. `TestOperationsOnRealProcesses` has the grid's seed 5 for 4, which no longer has a lease. The three old ones that the reader ran again failed only their preconditions.

It objected to seven bugs that the README left out, to a fix that let a feeder leave fast trip after a brief time with no leader, and to two mutants that a deleted test had killed. All of those were mended.
One objection stands: the README's last list has bugs with no test.
