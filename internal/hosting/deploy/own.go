package deploy

import (
	"path"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// NeededToRestore reports whether a restore reads a file of a deployment's folder, by its name. No key or token is among those, and no
// file that a person has put there. A configuration may have a device's password.
func NeededToRestore(file string) bool {
	name := path.Base(file)
	var id node.ID
	if id.UnmarshalText([]byte(strings.TrimSuffix(name, path.Ext(name)))) == nil {
		return slices.Contains([]string{nodeconfig.FileName(id), nodeconfig.FenceFileName(id), keys.RevokedFileName(id)}, name)
	}
	isToken := name == api.Read.TokenFile() || name == api.Operate.TokenFile()
	shared := append(api.Files(), manifestFile, revokedFile, stagedConfigs, stagedGrid, nodeconfig.APIsFile)
	return !isToken && slices.Contains(shared, name)
}
