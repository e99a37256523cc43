package script

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheManualListsAllThatIsPassedOver(t *testing.T) {
	var table string
	for _, group := range HarmlessList() {
		of := strings.Replace(group.Of, "*", "any class", 1)
		table += fmt.Sprintf("| %s | `%s` | %s |\n", of, strings.Join(strings.Fields(group.Names), " "), group.Why)
	}
	manual, err := os.ReadFile("../../../../docs/reference/opendss.md")
	require.NoError(t, err)
	require.True(t, strings.Contains(string(manual), table), "docs/reference/opendss.md should have these rows:\n%s", table)
}

func TestHarmlessNamesAreOpenDSSs(t *testing.T) {
	all := "line linecode vsource load transformer reactor relay regcontrol generator"
	for _, group := range HarmlessList() {
		known := map[string]string{"command": commandNames, "option": optionNames, "class": group.Names}[group.Of]
		for class := range strings.FieldsSeq(strings.Replace(group.Of, "*", all, 1)) {
			known += " " + strings.Join(properties(class), " ")
		}
		for name := range strings.FieldsSeq(group.Names) {
			require.True(t, listed(name, known), "%s of %s", name, group.Of)
		}
	}
}
