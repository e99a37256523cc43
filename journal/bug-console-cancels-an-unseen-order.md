# The console cancelled an order that it had not shown

**Found by** an independent test in a real browser.

| How it showed | Cause | Fix |
|---|---|---|
| While Cancel's dialog was open, its order ended and another got the id. Confirming ended that one, and its feeder reclosed | The page named the edition only of an order whose time was up | It always sends the `given_at` that it showed |
| The history of a name that was reused lacked the earlier feeder's | Only the first answer was shown | Each is shown |
| A start such as `12:36Z` could be a day late | It got the browser's date | A time with an offset needs its date, as in `ctl` |

A later test found that the first fix had caused a bug. A cancelling that named its edition overruled no giving that waited at a cut-off API, so the order came back. It now holds back only while another edition is known to stand.

None of this costs anything. The tests are in `api/meant_console_test.go`.
