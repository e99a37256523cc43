# A second fast shot was exported as off

**Found by** an independent test of importing and planning.

**How it showed.** A template with settings for each shot got `OFF` for the second. Also, a curve named `133` never compared equal to itself.

**Cause.** A shot that repeats the first had no values. A found cell was read as a number, and held against a word.

**Fix.** A repeated shot has its values wherever a template names them. The planned word is read as a found one is.

**Cost.** None.

**Test.** `shots_test.go` in `makers`.
