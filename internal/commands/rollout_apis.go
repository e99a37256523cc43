package commands

import (
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/ready"
)

// eachAPI returns a way to ask each of the addresses by itself.
func (o *ctlOptions) eachAPI() (apis []ready.API, err error) {
	for _, address := range api.Addresses(o.address) {
		one := *o
		one.address = address
		client, err := one.client()
		if err != nil {
			return nil, err
		}
		apis = append(apis, client.Get)
	}
	return apis, nil
}
