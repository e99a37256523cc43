# An unknown mode read as normal

**Found by** an independent test of the operator's tools. A feeder was in fast trip while its agents were down. After a rollout took its modes away, `ctl record` left out `mode` for that time, which means normal.

**Cause.** The API blanked `unknown` if the present plan had no modes, so it judged the past by the present.

**Fix.** It gives what the record says, as `epochrelay record` does. The test is `TestAModeThatIsNotRecordedIsUnknownThoughThePlanHasNone`.

**Cost.** A feeder that never had modes now has `"mode": "unknown"` beside `held_unknown`, as the manual always said.
