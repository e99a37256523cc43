package page_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/page"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
)

func TestALongTableOpensWithItsFirstRowsAndLosesNone(t *testing.T) {
	const hostile = `<img src=x onerror=alert(1)>`
	rows := [][]string{{"Feeder", "Remark"}}
	for i := range 1200 {
		rows = append(rows, []string{fmt.Sprint("F", i), "plain"})
	}
	rows[1100][1] = hostile
	doc, path := page.New("Long"), filepath.Join(t.TempDir(), "page.html")
	doc.Table(rows)
	require.NoError(t, doc.Save(path, ""))

	tab := pagetest.NewTab(t)
	tab.Open("file://" + path)
	shows := func(count int, note string) {
		tab.Await(fmt.Sprintf(`document.querySelectorAll('td').length === 2 * %d && document.querySelector('.note').textContent === %q`, count, note))
	}
	find := func(words string) {
		tab.Eval(fmt.Sprintf(`Object.assign(document.querySelector('input'), { value: %q }).dispatchEvent(new Event('input'))`, words))
	}
	shows(500, "These are the first 500 of 1200 rows.")
	find("f1099")
	shows(1, "Rows that match: 1 of 1200.")
	require.Equal(t, hostile, tab.Eval(`document.querySelectorAll('td')[1].textContent`))
	find("")
	tab.Eval(`document.querySelector('button').click()`)
	shows(1200, "These are all 1200 rows.")
}
