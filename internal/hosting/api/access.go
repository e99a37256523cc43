package api

import (
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/signon"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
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
	// tokens are the shared ones. They are hashed, so that the time of a comparison says nothing of them.
	tokens      [Operate + 1]users.Hash
	people      users.List
	certificate *tls.Certificate
	provider    *signon.Provider
	// deployment is whose they are. An earlier release's folder has no name for it.
	deployment string
}

// Revoke stops accepting tokens that have been revoked, whether or not there are others to take their place.
func (s *Server) Revoke() {
	old, revoked := s.credentials.Load(), s.revoked()
	left := *old
	left.people = old.people.Without(revoked)
	for level, token := range old.tokens {
		if slices.Contains(revoked, token.Print()) {
			left.tokens[level] = users.Hash{}
		}
	}
	s.credentials.CompareAndSwap(old, &left) // any newer ones were checked as they were read
}

func loadCredentials(c *nodeconfig.Config, revoked []keys.Print) (*credentials, error) {
	people, err := users.Load(filepath.Join(c.Dir, users.FileName))
	if err = cmp.Or(c.API.Check(), err); err != nil {
		return nil, err
	}
	loaded := &credentials{deployment: c.Deployment, people: people.Without(revoked)}
	loaded.provider, err = providerOf(c)
	if err != nil {
		return nil, err
	}
	for _, level := range []Access{Read, Operate} {
		token, err := ReadToken(filepath.Join(c.Dir, level.TokenFile()))
		if err != nil {
			return nil, err
		}
		loaded.tokens[level] = users.HashOf(token)
		if slices.Contains(revoked, loaded.tokens[level].Print()) {
			return nil, fmt.Errorf("%s has been revoked, so the folder is an older one: copy the newest, or give epochrelay keys revoke again for %s", level.TokenFile(), c.Node)
		}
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

// bearer is whoever has sent a request.
type bearer struct {
	access Access
	// user is nil for a shared token, whose bearer must not pass for any of the others.
	user   *users.User
	others users.List
	// supervising says that the request needs a supervisor, so user has only the zones in which they are one.
	supervising bool
	// refusal may say why a token gives no access.
	refusal error
}

func (c *credentials) bearerOf(r *http.Request) bearer {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return bearer{}
	}
	given := users.HashOf(token)
	if level := slices.Index(c.tokens[:], given); level >= 0 {
		return bearer{access: Access(level), others: c.people}
	}
	if i := slices.IndexFunc(c.people, func(u users.User) bool { return u.Token == given }); i >= 0 {
		return bearerFor(&c.people[i])
	}
	if c.provider != nil && signon.Resembles(token) {
		return c.signedOn(r.Context(), token)
	}
	return bearer{}
}

func bearerFor(user *users.User) bearer {
	if user.Role == users.Reader {
		return bearer{access: Read, user: user}
	}
	return bearer{access: Operate, user: user}
}

func (c *credentials) accessOf(r *http.Request) Access { return c.bearerOf(r).access }

func ownOrigin(r *http.Request) string {
	if c, ok := r.Context().Value(callerKey{}).(*caller); ok && c.isSecured() {
		return "https://" + r.Host
	}
	return "http://" + r.Host
}

// fromElsewhere reports whether a browser sent a request for a page of another origin.
func fromElsewhere(r *http.Request) bool {
	origin, site := r.Header.Get("Origin"), r.Header.Get("Sec-Fetch-Site")
	return (origin != "" && origin != ownOrigin(r)) || site == "cross-site" || site == "same-site"
}
