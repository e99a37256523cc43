# Rows above a table's header vanished

**Found by** an independent test of importing and planning.

**How it showed.** A list of sites was sorted along with its header. A 4 MVA generator landed above it, and was dropped with no word. The plan was proven, and its true margin was 0. A list of feeders for a fast trip lost names in the same way.

**Cause.** The reader took every line above the header for a title.

**Fix.** Each such line is compared with the rows below, cell by cell: numbers, dates, names with a digit, and repeated values. One that fits is refused with its line number. Where the cells say nothing either way, it is a title only if it is set apart by an empty line, is written as a sentence, or is one cell with more words than any name below.

**Cost.** A title that looks like a row is refused too, until it starts with `# `. In a table of one column, a long name with no digit can still pass for a title, unless a sort put it there.

**Test.** `TestARowAboveTheHeaderIsRefused` and `TestATitleIsNotTakenForARow`.
