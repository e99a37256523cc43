package models_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// absenceSearches has the searches of the absence model, by their verdicts.
var absenceSearches = map[string][]string{
	"Holds": {
		"-wide -entries 2",
		"-wide -terms 3 -entries 2 -restarts 1",
		"-wide -entries 3 -restarts 2",
		"-wide -history outC -entries 2 -restarts 2",
		"-wide -slow -apart -entries 1 -restarts 2",
		"-wide -history outB,back,outC -entries 1 -restarts 2 -spare 1",
	},
	reached: {
		"-reach ALONE -entries 2 -restarts 1",
		"-reach BOTH -entries 2 -restarts 2",
		"-reach RETURNS -history outC -entries 1 -restarts 1",
		"-reach FOLLOWERS -history outC -entries 2 -restarts 1",
		"-reach SWAP -entries 2 -restarts 1 -never",
	},
	"Unreached": {"-reach ALONE -entries 2 -never", "-reach SWAP -entries 2 -restarts 1"},
	twoLeaders: {
		"-without COUNT_NO_VOTE -entries 1 -restarts 1",
		"-without ADOPT_TERM -entries 1 -restarts 1",
		"-without NO_VOTE_IN_TERM -entries 1 -restarts 1",
	},
	entryLost: {
		"-without ONE_OUT_AT_A_TIME -entries 2 -restarts 1",
		"-without OUT_AT_ONCE -entries 2 -restarts 1",
		"-without BACK_WHEN_COMMITTED -history outC -entries 2 -restarts 1",
		"-without COUNT_NO_ACK -entries 2 -restarts 1",
		"-without ABSENT_DOES_NOT_STAND -entries 2 -restarts 1",
		"-without ABSENT_SIGNS_NOTHING -entries 2 -restarts 1",
		"-without PARTNER_SHOWS_IT -history outC -entries 2 -restarts 1",
		"-without OUT_IS_COMMITTED -entries 2 -restarts 1",
		"-without NO_RETURN_IN_LOG -history outC -entries 2 -restarts 1",
		"-without RECOVERED_OR_AGREED -history outB,back,outC -entries 0 -spare 1",
		"-without ADOPT_LOG -entries 1 -restarts 1",
		"-without DROP_OLD_BOOT -history outC -entries 1",
		"-without SIGN_ONLY_ON_APPEND -history outC -entries 1",
		"-without ONE_DISK_LOST -history outC -entries 1",
		"-history outB,back,outC -entries 0 -spare 2",
	},
}

func TestTheAbsenceModel(t *testing.T) {
	if os.Getenv("EPOCHRELAY_MODELS") != "1" {
		t.Skip("takes minutes: set EPOCHRELAY_MODELS=1")
	}
	program := filepath.Join(t.TempDir(), "absence")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", program, "./absence").CombinedOutput()
	require.NoError(t, err, "%s", output)
	for verdict, searches := range absenceSearches {
		for _, search := range searches {
			t.Run(search, func(t *testing.T) {
				t.Parallel()
				flags := strings.Fields(search)
				if verdict == entryLost || verdict == twoLeaders {
					flags = append(flags, "-only", verdict)
				}
				output, err := exec.CommandContext(t.Context(), program, flags...).CombinedOutput()
				require.NoError(t, err, "%s", output)
				require.Equal(t, verdict, find(`(\w+) \d+\n$`, string(output)), "%s", output)
				t.Logf("%s after %s states", verdict, find(`(\d+)\n$`, string(output)))
			})
		}
	}
}
