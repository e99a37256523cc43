package deployed

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Configs lists the configurations in the folder that deploy wrote, by node. Machines and nodes are patterns, such as "*" and "[as]*".
func Configs(site, machines, nodes string) map[string]string {
	paths, _ := filepath.Glob(filepath.Join(site, "machines", machines, "?[0-9]*.json")) // a bad pattern finds none
	configs := map[string]string{}
	for _, path := range paths {
		node := strings.TrimSuffix(filepath.Base(path), ".json")
		if wanted, _ := filepath.Match(nodes, node); wanted {
			configs[node] = path
		}
	}
	return configs
}

// Verb is the subcommand that runs a node alone.
func Verb(node string) string {
	return map[byte]string{'a': "agent", 'r': "relay", 's': "site", 'o': "api"}[node[0]]
}

// Peer is one that a node's configuration lists.
type Peer map[string]any

// Text is the value of a key, or empty.
func (p Peer) Text(key string) string {
	text, _ := p[key].(string)
	return text
}

// Rewire lets edit change each of a node's peers, and tells it whether the node dials out. The APIs move into the node's
// own file, so that each node can have its own way to them.
func Rewire(path string, edit func(peer Peer, dials bool) error) error {
	var config map[string]json.RawMessage
	var own, apis struct{ Peers []Peer }
	err := cmp.Or(readJSON(path, &config), readJSON(path, &own))
	if err == nil && config["apis"] != nil {
		err = readJSON(filepath.Join(filepath.Dir(path), "api.peers"), &apis)
		delete(config, "apis")
	}
	peers := slices.Concat(own.Peers, apis.Peers)
	for i := 0; err == nil && i < len(peers); i++ {
		err = edit(peers[i], config["dials_from"] != nil)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	config["peers"], _ = json.Marshal(peers) // both were just read as JSON
	text, _ := json.Marshal(config)
	return os.WriteFile(path, text, 0o600)
}

func readJSON(path string, value any) error {
	text, err := os.ReadFile(path)
	return cmp.Or(err, json.Unmarshal(text, value))
}
