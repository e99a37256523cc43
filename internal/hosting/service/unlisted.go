package service

import (
	"log/slog"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
)

// namedKeysFile is in the data folder of a node whose deployment is older than its list of revoked keys. It has that
// list's format, and every key that the node has had from a folder which names the deployment.
const namedKeysFile = "named-keys"

// learnUnlisted finds the revocations that are in no list. A folder that names no deployment is older than any that does,
// so a key that only such a one has was replaced.
func (s *keyStore) learnUnlisted(c *nodeconfig.Config, own keys.Private) {
	isNamed := c.Deployment != ""
	if c.Data == "" || isNamed && !c.Upgraded {
		return
	}
	named := keys.Revoked{}
	if isNamed {
		for _, key := range keysOf(c, own) {
			named.Add(key)
		}
	}
	named, err := s.share(filepath.Join(c.Data, namedKeysFile), named)
	if err != nil {
		slog.Error("the list of keys since the upgrade cannot be read or kept", "node", c.Node, "error", err)
	}
	if isNamed || len(named) == 0 {
		return
	}
	for _, key := range keysOf(c, own) {
		if !named.Has(key) {
			s.revoked.Add(key)
		}
	}
}

// keysOf lists a node's own key and those of its peers.
func keysOf(c *nodeconfig.Config, own keys.Private) []keys.Public {
	all := []keys.Public{own.Public()}
	for _, peer := range c.Peers {
		all = append(all, peer.Public)
		if peer.Also != nil {
			all = append(all, *peer.Also)
		}
	}
	return all
}
