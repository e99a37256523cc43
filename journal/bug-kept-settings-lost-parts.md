# Parts of a setting in service were lost on the way to the crew

An independent test found these. The planner never chooses an adder, a third stage or two different fast shots, so no generated grid had them.

| What it saw | Cause | Fix |
|---|---|---|
| `verify` refuted the table that `plan` had just written. The margin as entered was 0.113 s | `groups.csv` had no column for an adder, and only the first fast shot | The table gains `adder_s` and rows such as `fast2_phase`, only where they are needed |
| `plan` panicked on three stages | A row had room for two | The table is as wide as its widest element |
| After a fixed first relay, `plan --keep` refused its own plan, and the export had no reset | Curves were cached by type, and a fixed device with no type shared that key | The key has all that shapes a curve |
| A `flat_at` in service was dropped. The true margin was 0.225 s | Settings in service took their flat point from the type alone | The relay's band of flat points widens to take it in, for every group |
| A relay with only a phase element lost it | It was kept whole or freed whole | If it holds up its backup, it first keeps its one element |

Refusing a `flat_at` that contradicts the type would have been simpler, but grids that open today would then not.
A fast shot with no element at all has no row, so the planner does not start from such a setting.

The new property test found one more: the table rounds to 12 digits, and a relay of no stated type was known to have a curve only by an exact match of its multiplier and adder.

Tests: `TestTheTableHasAllOfASettingThatIsKept`, `TestAFixedFirstRelayLeavesTheOthersTheirReset`, `TestAFlatPointInServiceCountsInEveryGroup`, `TestARelayWithOnlyAPhaseElementKeepsIt` and `TestEveryPlansTableAndExportGiveBackItsSettings`.
