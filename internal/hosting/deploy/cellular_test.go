package deploy_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// spurWith gives the relay that is never leased a profile for DNP3, with some more keys.
func spurWith(keys string) []string {
	const points = "protocol = 'dnp3'\nselect = 'analog-output:0'\nactive = 'counter:0'\npickup = ['binary:0']\n"
	return []string{`profile = "old"`, `profile = "recloser"`, "[profile.old]", "[profile.recloser]\n" + points + keys + "\n[profile.old]"}
}

func TestDeployNamesWhatAQuietRelaysLinkCannotMeet(t *testing.T) {
	layout, err := lay(t, smallPlan(), spurWith("direct = true\nintegrity_s = 50\ntimeout_ms = 500")...)
	require.NoError(t, err)
	notes := strings.Join(layout.Notes(), "\n")
	require.Contains(t, notes, "for r0.1 and the relays like it, 1 in all, timeout_ms is 500")
	require.Contains(t, notes, "plan again with a longer write_bound")
}
