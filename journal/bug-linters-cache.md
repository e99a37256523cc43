# The linter's cache failed CI

**Found by** CI, which refused d95f000 after 18 s.

**Cause.** golangci-lint caches findings with their absolute paths. A rehearsal had filled the user's cache from a clone that was then deleted. In the next clone the linter
reused those findings, could not read four `//nolint` comments at the old paths, and reported them.

**Fix.** `.ci/run` gives it a cache inside the checkout.

**Test.** Run `.ci/run` in one fresh clone, delete that, and run it in another.
