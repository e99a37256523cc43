package main

import (
	"fmt"
	"go/ast"
	"go/types"

	"github.com/epochrelay/epochrelay/internal/hosting/scada"
	"github.com/epochrelay/epochrelay/manual/page"
)

func init() {
	declare("operations", "Rare cases in the control room",
		page.Text("This adds to [daily operation](../operations.md), [standing orders](../orders.md) and [alarms](../alarms.md). [Codes in answers](codes.md) explains each error and reason."),
		page.Section("Modes", prose("two-fast-trips")), page.Section("Standing orders"), page.Section("Holds and people"), page.Section("Ties and islands"),
		page.Section("Beginning a zone"), page.Section("The console"))
	declare("requests", "Rare cases in the API",
		page.Text("This adds to [using the API](../api.md), and to its [paths and fields](api.md)."),
		page.Section("Tickets"), page.Section("The sequence of orders"), page.Section("Events"), page.Section("Load"))
	declare("record", "The record's files and limits",
		page.Text("This adds to [the record](../record.md). The API's reference has the keys of an answer about [an instant](api.md#stay) and [a period](api.md#period), and [their codes](codes.md) have a page too."),
		page.Section("Answers"), page.Section("Files"), page.Section("An order's keys", page.Keys("protocol/node.Order", "json")),
		page.Section("Copies"), page.Section("Clocks"), page.Section("Edits"), page.Section("Earlier versions and deployments"))
	declare("scada", "The DNP3 outstation",
		page.Text("[SCADA](../scada.md) says how to set it up. The feeder with the number N has the binary output N, and these binary inputs."),
		page.Section("Inputs", scadaInputs), page.Section("Quality and events"), page.Section("Controls"), page.Section("Device profile"))
}

// scadaInputs takes each input's meaning from the comment beside its constant.
func scadaInputs(w *page.Writer) {
	var rows [][]string
	for _, file := range w.Package("internal/hosting/scada") {
		var kind string
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.GenDecl:
				kind = ""
			case *ast.ValueSpec:
				if node.Type != nil {
					kind = types.ExprString(node.Type)
				}
				if input := scada.Input(len(rows)); kind == "Input" && node.Comment != nil {
					rows = append(rows, []string{fmt.Sprintf("%dN+%d", scada.Ordered.Of(1), input.Of(0)), page.Code(input.String()), node.Comment.Text()})
				}
			}
		}
	}
	page.Table([]string{"Input", "Name", "It is 1 while"}, rows)(w)
}
