package deploy

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
)

// Every API has the same tokens, so that a client can go from one to the next.

var tokenLevels = []api.Access{api.Read, api.Operate}

// shareTokens gives every API the tokens of some folders. One that any of those lacks is replaced.
func (a *Access) shareTokens(from []string) error {
	for _, level := range tokenLevels {
		token, err := keptToken(from, level)
		for _, folder := range a.deployment.apiFolders() {
			if err == nil {
				err = errors.Join(os.MkdirAll(folder, 0o700), files.Replace(filepath.Join(folder, level.TokenFile()), token, files.Secret))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// keptToken is the first folder's, or a new one.
func keptToken(folders []string, level api.Access) ([]byte, error) {
	token := api.NewToken()
	for i, folder := range folders {
		switch text, err := os.ReadFile(filepath.Join(folder, level.TokenFile())); {
		case errors.Is(err, fs.ErrNotExist):
			return api.NewToken(), nil
		case err != nil:
			return nil, err
		case i == 0:
			token = text
		}
	}
	return token, nil
}

// revokeTokens lists every API's tokens as revoked at them all.
func (a *Access) revokeTokens(all keys.Revoked) {
	for _, folder := range a.deployment.apiFolders() {
		for _, level := range tokenLevels {
			token, err := api.ReadToken(filepath.Join(folder, level.TokenFile()))
			if err == nil {
				a.revokeToken(all, users.HashOf(token))
			}
		}
	}
}

func (a *Access) revokeToken(all keys.Revoked, token users.Hash) {
	for _, id := range a.deployment.APIs() {
		all.Join(keys.Revoked{id: {token.Print()}})
	}
}
