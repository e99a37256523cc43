package api

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
)

// Access is what a request may do. Each level includes those before it.
type Access int

// The levels of access.
const (
	Public Access = iota
	Read
	Operate
)

func (a Access) String() string { return [...]string{"public", "read", "operate"}[a] }

// TokenFile is the name of the file that holds the token for a level.
func (a Access) TokenFile() string { return a.String() + ".token" }

// shortestToken keeps out words that could be guessed.
const shortestToken = 22

// makeToken writes a new token, unless the file is there.
func makeToken(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return files.Replace(path, NewToken(), files.Secret)
}

// NewToken returns the text of a new token's file.
func NewToken() []byte { return []byte(rand.Text() + "\n") }

// ReadToken reads a token's file, and refuses one that others could read.
func ReadToken(path string) (string, error) {
	words, err := files.ReadSecret(path, "token")
	if err != nil {
		return "", err
	}
	if len(words) != 1 || len(words[0]) < shortestToken {
		return "", fmt.Errorf("%s: a token is one word of at least %d characters", path, shortestToken)
	}
	return words[0], nil
}

// credentials are what a reload replaces.
type credentials struct {
	// tokens are hashed, so that comparing takes the same time at any length.
	tokens      [Operate + 1][sha256.Size]byte
	certificate *tls.Certificate
	// plain has the tokens as they were read, to look for in a later list of revoked ones.
	plain [Operate + 1]string
	// deployment is whose they are. An earlier release's folder has no name for it.
	deployment string
}

// Revoke stops accepting tokens that have been revoked, whether or not there are others to take their place.
func (s *Server) Revoke() {
	old := s.credentials.Load()
	left := *old
	for _, level := range []Access{Read, Operate} {
		if s.revoked(old.plain[level]) {
			left.tokens[level] = [sha256.Size]byte{} // the hash of no token
		}
	}
	s.credentials.CompareAndSwap(old, &left) // any newer ones were checked as they were read
}

func loadCredentials(c *service.Config, revoked func(token string) bool) (*credentials, error) {
	if err := c.API.Check(); err != nil {
		return nil, err
	}
	loaded := &credentials{deployment: c.Deployment}
	for _, level := range []Access{Read, Operate} {
		token, err := ReadToken(filepath.Join(c.Dir, level.TokenFile()))
		if err != nil {
			return nil, err
		}
		if revoked(token) {
			return nil, fmt.Errorf("%s has been revoked, so the folder is an older one: copy the newest, or give epochrelay keys revoke again for %s", level.TokenFile(), c.Node)
		}
		loaded.tokens[level], loaded.plain[level] = sha256.Sum256([]byte(token)), token
	}
	if loaded.tokens[Read] == loaded.tokens[Operate] {
		return nil, fmt.Errorf("%s and %s hold the same token", Read.TokenFile(), Operate.TokenFile())
	}
	if c.API.Certificate == "" {
		return loaded, nil
	}
	certificate, err := tls.LoadX509KeyPair(c.Path(c.API.Certificate), c.Path(c.API.Key))
	if err != nil {
		return nil, fmt.Errorf("certificate %s and key %s: %w", c.API.Certificate, c.API.Key, err)
	}
	loaded.certificate = &certificate
	return loaded, nil
}

func (c *credentials) accessOf(r *http.Request) Access {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	given := sha256.Sum256([]byte(token))
	for _, level := range []Access{Read, Operate} {
		if strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare(given[:], c.tokens[level][:]) == 1 {
			return level
		}
	}
	return Public
}

// fromElsewhere reports whether a browser sent a request for a page of another origin.
func fromElsewhere(r *http.Request) bool {
	own := "http://" + r.Host
	if c, ok := r.Context().Value(callerKey{}).(*caller); ok && c.isSecured() {
		own = "https://" + r.Host
	}
	origin, site := r.Header.Get("Origin"), r.Header.Get("Sec-Fetch-Site")
	return origin != "" && origin != own || site == "cross-site" || site == "same-site"
}
