package record

import (
	"bytes"
	"encoding/json"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// An order for a switch goes to its node, and the log sees only the outcome. So the API tells each leader who gave it, in a remark.

const remarkHeading = "remark 1 "

// MostRemarks may wait at one API. The oldest are then left to its log.
const MostRemarks = 1000

// Remark returns the question that has a leader record an act.
func Remark(act node.Act) []byte {
	text, _ := json.Marshal(act) // it is plain data
	return append([]byte(remarkHeading), text...)
}

// ActIn returns the act in a question, if that is a remark.
func ActIn(question []byte) (act node.Act, is bool) {
	text, is := bytes.CutPrefix(question, []byte(remarkHeading))
	return act, is && json.Unmarshal(text, &act) == nil
}
