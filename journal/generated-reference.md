# The reference is generated from doc comments

**Problem.** The manual had 91,000 words. Much of that was lists of keys and edge cases, which buried what most readers need, and which nothing compared with the code.

| Option | For | Against |
|---|---|---|
| Keep the lists as written pages | No tooling | They go stale unseen |
| Put their prose in the generator's strings | Any order and wording | As stale, and harder to edit |
| Doc comments of fields, constants and tests, read with `go/ast` | A key with no comment fails the build. A deleted test takes its row with it | Rows come in the order of their files |

We built only the last. `TestTheGeneratedPagesAreCurrent` takes about a second.

**What it does not show.** A row is still prose. The test that it stands above may assert only a part of it, and nothing compares its numbers with the code's constants.

**A wrong guess.** We expected every file's keys to be in struct tags. A scenario's reader names its keys itself, so its fields were given tags for the page alone.
`TestTheScenarioPageHasTheKeysThatAreRead` keeps the two together.
