package main

import (
	"cmp"
	"go/ast"
	"go/types"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/epochrelay/epochrelay/manual/page"
)

const alertsFile = "internal/hosting/api/alerts.yaml"

func init() {
	declare("alarms", "Alert rules",
		page.Text("This is "+page.Link(alertsFile)+", which a running API serves as `/alerts.yaml`. [Alarms](../alarms.md) says what to do about each."), alertRules)
	declare("metrics", "Metrics",
		page.Text("An API serves these at `/metrics`. Most are by zone or by machine. Those that only a leader knows are left out while it is not heard."), metrics)
}

type alertRule struct {
	Alert, Expr, For string
	Labels           struct{ Severity string }
	Annotations      struct{ Summary string }
}

func alertRules(w *page.Writer) {
	var file struct{ Groups []struct{ Rules []alertRule } }
	if err := yaml.Unmarshal(w.Read(alertsFile), &file); err != nil {
		w.Failf("%s: %v", alertsFile, err)
	}
	variable := regexp.MustCompile(`{{ \$(?:labels\.)?(\w+) }}`)
	for _, group := range file.Groups {
		page.Rows([]string{"Alert", "Severity", "Condition", "After", "Message"}, group.Rules, func(r alertRule) []string {
			return []string{page.Code(r.Alert), r.Labels.Severity, page.Code(r.Expr), cmp.Or(r.For, "At once"), variable.ReplaceAllString(r.Annotations.Summary, "*$1*")}
		})(w)
	}
}

// metrics reads the series from where the API declares them: a name, a help text, and then any labels.
func metrics(w *page.Writer) {
	var rows [][]string
	add := func(declaration ast.Node, labels ...string) {
		var texts []string
		for node := range ast.Preorder(declaration) {
			if literal, ok := node.(*ast.BasicLit); ok {
				if text, err := strconv.Unquote(literal.Value); err == nil {
					texts = append(texts, text)
				}
			}
		}
		if len(texts) < 2 {
			return
		}
		if labels == nil {
			labels = texts[2:]
		}
		rows = append(rows, []string{page.Code("epochrelay_" + strings.TrimPrefix(texts[0], "epochrelay_")), page.Code(labels...), texts[1]})
	}
	for _, file := range w.Package("internal/hosting/api") {
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.CallExpr:
				if types.ExprString(node.Fun) == "newDesc" || strings.HasSuffix(types.ExprString(node.Fun), "Vec") {
					add(node)
				}
			case *ast.CompositeLit:
				if node.Type != nil && types.ExprString(node.Type) == "[]zoneMetric" {
					for _, element := range node.Elts {
						add(element, "zone")
					}
				}
			}
		}
	}
	slices.SortFunc(rows, slices.Compare)
	page.Table([]string{"Series", "Labels", "Meaning"}, rows)(w)
}
