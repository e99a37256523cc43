# A run that would exhaust the threads was not refused

**Found by** an independent run of Larkspur with a process each, built by a plain `go build`.

**How it showed.** The run started, and died in Go's runtime when the machine had no thread ids left.

**Cause.** The estimate was four threads for a process, however it was built. Larkspur takes 4.13 without cgo, and cgo adds one.

**Fix.** The estimate is 4.25, and one more if the program's build information says cgo. In a run of 46 processes, none had over four threads without cgo, or over six with it.

**Test.** `TestLarkspurFitsTheUsualThreadsOnlyWithoutCgo`. The full run with cgo was not repeated.
