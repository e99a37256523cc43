# Settings into relays, and models into grids

A trial as a protection engineer found 102,458 values to type and check by eye for 4,800 relays, and an importer that gave one error for each run, took one file, and lost `fire_risk`.
The options below were weighed by argument. Only the chosen ones were built.

## Settings

- **A table of settings, not a text template.** Text can write any maker's file, but cannot be read back. One table serves both ways.
- **Nothing is dropped.** A value that a template does not name is listed under the plan's name. Refusing such a template would have barred both built-in ones, since no public page gave a setting for a heartbeat or a longest time.
- **Nothing is rounded.** A rounded value is not the proven one. The cost is that a plan for the `default` type, with IEEE curves, does not export to either built-in template.
- **No pass is stored.** A stored pass would outlive a change from plan A to B and back. The rollout step compares for itself, and wants a `read_at` after the last step. A file's own date would not do, as copying renews it. An export has no `read_at`, so it cannot stand for a reading.
- The SEL-651R's names come from notes on its design template, as only the first pages of its manual were found. Its units are those of its family.

On two shared cores, 10 relays export and compare in 0.05 s each. The mixed utility's 4,800 relays have 204,180 rows, which export in 2.6 s and compare in 1.9 s.

Tests: `TestAnyOneValueThatIsChangedOrMissingIsTheOneDifference`, `TestAStepRefusesAReadingThatIsStaleOrDiffers`.

## Imports

- **Bad records are listed, not left out.** Leaving out a service transformer drops its load, and so lowers pickups.
- **Models are joined before relays are placed,** so that one list serves them all. The cost is one fitting for all, whose tries shrink as the grid grows: many large models need `--relays`.
- **A user's keys are a fixed list.** Telling any edit from a model's change would need the last import as well as the edited grid.
- **A shape in kW whose file is missing is still refused,** because its loads would have no power at all.

Tests: `TestOneRunListsEveryBadRecordOfEveryModel`, `TestANewImportKeepsTheUsersKeysOrNamesThem`.

Keys were later [kept by marks](edits-and-formats.md).
