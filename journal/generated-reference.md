# The reference is generated from doc comments

**Problem.** The manual had 91,000 words. Much of that was lists of keys and edge cases, which buried what most readers need, and which nothing compared with the code.

| Option | For | Against |
|---|---|---|
| Keep the lists as written pages | No tooling | They go stale unseen |
| Put their prose in the generator's strings | Any order and wording | As stale, and harder to edit |
| Doc comments of fields, constants and tests, read with `go/ast` | A key with no comment fails the build. A deleted test takes its row with it | Rows come in the order of their files |

We built only the last, and later left the tests out. `TestTheGeneratedPagesAreCurrent` takes about a second.

**Tests' comments were a mistake.** Marking one was the easiest way round the manual's limit on words, so they grew to 655 rows and 21,000 words, in the order of their files.
Many told a user nothing that they could act on, and the link to a test suggested more proof than there was: a test may assert only a part of its comment.

Dropping them all would have lost the only statement of many limits and formats, such as what `import` refuses and what a SCADA master's statuses mean. So each was read.
336 went, as they were, into `manual/notes`, where they can be edited as a page. The choice was one reader's. A comparison of three-word runs found only one of them elsewhere in the manual, and would miss a paraphrase.
The reference fell from 105,600 words to 94,500. The cost is that a deleted test no longer takes its fact with it.

**What it does not show.** A row is still prose, and nothing compares its numbers with the code's constants.

**A wrong guess.** We expected every file's keys to be in struct tags. A scenario's reader names its keys itself, so its fields were given tags for the page alone.
`TestTheScenarioPageHasTheKeysThatAreRead` keeps the two together.
