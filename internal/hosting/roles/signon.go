package roles

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
)

// SignOn names an OpenID Connect provider, whose people may use every API.
type SignOn struct {
	// Issuer is the provider's address, exactly as its tokens have it. It begins with https, unless it is on loopback.
	Issuer string `toml:"issuer" json:"issuer"`
	// ClientID is the name under which epochrelay is registered there. Tokens for any other client are refused.
	ClientID string `toml:"client_id" json:"client_id"`
	// SecretFile holds the client's secret, if it has one. It is on each API's machine, and a relative path starts at that one's folder.
	SecretFile string `toml:"secret_file,omitempty" json:"secret_file,omitempty"`
	// NameClaim is the claim that the record takes a person's name from, by default "email". People must not be able to edit it.
	NameClaim string `toml:"name_claim,omitempty" json:"name_claim,omitempty"`
	// GroupsClaim is the claim that lists their groups, by default "groups".
	GroupsClaim string `toml:"groups_claim,omitempty" json:"groups_claim,omitempty"`
	// Groups lists those whose members are let in.
	Groups []Group `toml:"group" json:"groups"`
}

// Group gives its members a role in some zones.
type Group struct {
	// Name is as the provider's tokens have it.
	Name string `toml:"name" json:"name"`
	// Role is "reader", "operator" or "supervisor".
	Role Role `toml:"role" json:"role"`
	// Zones are feeders' names, in which * stands for any text. A reader has none.
	Zones []string `toml:"zones,omitempty" json:"zones,omitempty"`
}

// Check refuses settings that are incomplete, or that would fetch the provider's keys in the clear.
func (s *SignOn) Check() error {
	switch {
	case !IsSecure(s.Issuer):
		return fmt.Errorf("issuer is %q, and must be an address such as https://sign-on.example.com", s.Issuer)
	case s.ClientID == "":
		return errors.New("it needs a client_id")
	case len(s.Groups) == 0:
		return errors.New("it needs a [[sign_on.group]], or nobody could sign in")
	}
	for i, group := range s.Groups {
		if group.Name == "" {
			return fmt.Errorf("group %d needs a name", i+1)
		}
		if err := Check("group "+group.Name, group.Role, group.Zones); err != nil {
			return err
		}
	}
	return nil
}

// IsSecure reports whether nobody on the network can read or change what a web address answers.
func IsSecure(address string) bool {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Host == "" {
		return false
	}
	host, _ := netip.ParseAddr(parsed.Hostname()) // a name is not loopback
	return parsed.Scheme == "https" || (parsed.Scheme == "http" && host.IsLoopback())
}
