package record

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A remark also travels with its order, and the switch's node passes it on. That node must not be able to name anyone. So the API
// seals the remark for each agent, with the secret that only those two share.

const sealSize = 16

type sealedRemark struct {
	API   node.ID         `json:"api"`
	Act   json.RawMessage `json:"act"`
	Seals [][]byte        `json:"seals"`
}

// SealRemark returns the question that a switch's node may put to some agents, for the API that has these keys.
func SealRemark(keys node.Keys, api node.ID, agents []node.ID, act node.Act) []byte {
	r := sealedRemark{API: api}
	r.Act, _ = json.Marshal(act) // it is plain data
	for _, agent := range agents {
		r.Seals = append(r.Seals, r.sealsWith(keys, agent)...)
	}
	question, _ := json.Marshal(r)
	return question
}

// OpenRemark returns the act in a question from a switch's node, if an API has sealed that for the agent with these keys,
// and it is about that switch.
func OpenRemark(keys node.Keys, from node.ID, question []byte) (api node.ID, act node.Act, genuine bool) {
	var r sealedRemark
	if json.Unmarshal(question, &r) != nil || r.API.Role() != node.RoleOperator || json.Unmarshal(r.Act, &act) != nil || act.To != from {
		return 0, node.Act{}, false
	}
	for _, want := range r.sealsWith(keys, r.API) {
		if slices.ContainsFunc(r.Seals, func(seal []byte) bool { return hmac.Equal(seal, want) }) {
			return r.API, act, true
		}
	}
	return 0, node.Act{}, false
}

// sealsWith has a seal for each secret that a peer may be using. There are two while a key is being changed.
func (r *sealedRemark) sealsWith(keys node.Keys, peer node.ID) (seals [][]byte) {
	add := func(secret [32]byte, known bool) {
		if known {
			mac := hmac.New(sha256.New, secret[:])
			mac.Write([]byte("epochrelay " + remarkHeading))
			mac.Write(r.Act)
			seals = append(seals, mac.Sum(nil)[:sealSize])
		}
	}
	add(keys.Shared(peer))
	if rotating, is := keys.(node.Rotating); is {
		add(rotating.AlsoShared(peer))
	}
	return seals
}
