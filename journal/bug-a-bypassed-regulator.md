# A closed bypass round a regulator was blamed on a load

**Found by** a review of imported models.

**How it showed.** The import was refused for a load's `leg_kv`, which was sound.

**Cause.** The control moved the taps against the closed bypass, and the circulating current pulled the voltage down.

**Fix.** The import refuses a closed bypass round a regulator that is off neutral or has a control, and names the switches.

**Cost.** None.

**Test.** `TestAClosedBypassRoundAWorkingRegulatorIsNamed`.
