package main

import (
	"github.com/epochrelay/epochrelay/audit/coverage"
	"github.com/epochrelay/epochrelay/manual/page"
)

func init() {
	blocks := []page.Block{page.Text("[The audit](../../audit/README.md) checks the promises from outside. A **live check** judges what the clients and devices " +
		"of a deployed cluster saw while its nodes failed. The other checks judge a history that `run` or `sim` left.")}
	for _, topic := range coverage.Topics {
		blocks = append(blocks, page.Section(topic.Name, page.Rows([]string{"Promise", "Live checks", "Checks of a history"}, topic.Promises,
			func(p coverage.Promise) []string {
				return []string{p.Text, page.Code(p.Live...), page.Code(p.History...)}
			})))
	}
	declare("audit", "The audit's checks", append(blocks,
		page.Section("What a check allows"),
		page.Section("What is not covered",
			page.Text("The audit takes on trust a history's currents, and the nodes' word that a write was synced. It leaves these to the product's own tests."),
			page.Rows([]string{"Subject", "Not audited", "Tests to start from"}, coverage.Gaps,
				func(g coverage.Gap) []string { return []string{g.Subject, g.Text, page.Code(g.Tests...)} })))...)
}
