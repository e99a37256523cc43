# A clock that was mended in a cut kept an order past its cancelling

**Found by** the search of orders.

**How it showed.** An API started while cut off, and took an order with its clock an hour ahead. The id was cancelled at another, and the order stood all the same.

**Cause.** The API corrected the order's date by its clock's error when the cut ended. The clock had been mended by then.

**Fix.** Until a zone has given it the time, an API dates words by its steady clock, so they all have one known error. It costs nothing.

**Tests.** `TestAClockThatIsMendedInACutLetsNoOrderOutlastACancelling`, and the model `unsaved`.
