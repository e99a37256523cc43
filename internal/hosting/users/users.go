// Package users lists the people who may use the API, each with a token, a role and their zones.
package users

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/roles"
)

// FileName is that of the list, in a deployment's folder and in each API's.
const FileName = "users.json"

const version = 1

// Role is what a person may do in their zones.
type Role = roles.Role

// The roles.
const (
	Reader     = roles.Reader
	Operator   = roles.Operator
	Supervisor = roles.Supervisor
)

// Hash is a token's SHA-256. The zero one is that of no token.
type Hash [sha256.Size]byte

// HashOf returns a token's.
func HashOf(token string) Hash { return sha256.Sum256([]byte(token)) }

// Print names the token in a list of revoked ones.
func (h Hash) Print() keys.Print { return keys.Print(h[:]) }

// MarshalText writes it in hex.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText reads that.
func (h *Hash) UnmarshalText(text []byte) error {
	raw, err := hex.DecodeString(string(text))
	if err != nil || len(raw) != len(h) {
		return errors.New("a token's hash is 64 hex digits")
	}
	*h = Hash(raw)
	return nil
}

// User is a person, or a program such as the SCADA outstation.
type User struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Zones are feeders' names, in which * stands for any text.
	Zones []string `json:"zones,omitempty"`
	Token Hash     `json:"token_sha256,omitzero"`

	// alsoOperates are zones in which a supervisor is only an operator, as a provider's groups may have it.
	alsoOperates []string
}

// Names are plain, so that no two look alike.
//
// A person's name has up to 50 ASCII letters, digits and `. _ @ ' + -`. Two names cannot differ only in case.
//
//reference:security Tokens
var plainName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@'+-]{0,49}$`)

// Check refuses one that cannot be listed.
func (u *User) Check() error {
	if !plainName.MatchString(u.Name) {
		return fmt.Errorf("%q cannot be a name, which is 1 to 50 of a-z, A-Z, 0-9 and . _ @ ' + -, and starts with a letter or a digit", u.Name)
	}
	return roles.Check(u.Name, u.Role, u.Zones)
}

// Has reports whether a feeder is one of theirs.
func (u *User) Has(feeder string) bool {
	fits := func(pattern string) bool { return Matches(pattern, feeder) }
	return slices.ContainsFunc(u.Zones, fits) || slices.ContainsFunc(u.alsoOperates, fits)
}

// Matches reports whether a name fits a pattern. Only * is special, since feeders' names may have slashes and brackets.
func Matches(pattern, name string) bool {
	parts := strings.Split(pattern, "*")
	if len(parts) == 1 {
		return pattern == name
	}
	rest, fits := strings.CutPrefix(name, parts[0])
	for i := 1; fits && i < len(parts)-1; i++ {
		_, rest, fits = strings.Cut(rest, parts[i])
	}
	return fits && strings.HasSuffix(rest, parts[len(parts)-1])
}

// List is everyone, in the order in which they were added.
type List []User

// Index finds a name in any case, or is -1.
func (l List) Index(name string) int {
	return slices.IndexFunc(l, func(u User) bool { return strings.EqualFold(u.Name, name) })
}

// Without returns a copy in which nobody has any of some tokens.
func (l List) Without(revoked []keys.Print) List {
	l = slices.Clone(l)
	for i := range l {
		if slices.Contains(revoked, l[i].Token.Print()) {
			l[i].Token = Hash{}
		}
	}
	return l
}

type file struct {
	Version int  `json:"version"`
	Users   List `json:"users"`
}

// Load reads a list. A file that is not there is an empty one.
func Load(path string) (List, error) {
	defer files.Release(path) // a command may replace the list that it has read
	var f file
	switch err := files.ReadJSON(path, &f); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case f.Version != version:
		return nil, fmt.Errorf("%s has version %d, and this release reads %d", path, f.Version, version)
	}
	for i, u := range f.Users {
		if err := u.Check(); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		sameToken := func(other User) bool { return other.Token == u.Token && u.Token != Hash{} }
		if f.Users.Index(u.Name) < i || slices.ContainsFunc(f.Users[:i], sameToken) {
			return nil, fmt.Errorf("%s: %s has the name or the token of an earlier person", path, u.Name)
		}
	}
	return f.Users, nil
}

// Save replaces a list.
func (l List) Save(path string) error { return files.ReplaceJSON(path, file{version, l}, files.Secret) }
