# A held, partial fast trip had no row in the totals

**Found by** reading the code. Once its order had ended, the period was neither a fast trip nor short of one, so the table left it out.

**Fix.** It has a row, with its exceptions, whenever the log was at rest in a fast trip. It counts towards no total.

Test: `TestAHeldFastTripWithAnExceptionHasARowInTheTotals`.
