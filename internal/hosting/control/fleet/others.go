package fleet

import (
	"slices"
)

// OtherAPI is another of the deployment's APIs.
type OtherAPI struct {
	Machine string `json:"machine"`
	Centre  string `json:"centre,omitempty"`
	URL     string `json:"url"`
}

// OtherAPIs lists them in the inventory's order.
func (d *Client) OtherAPIs() (others []OtherAPI) {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	for _, m := range d.machines {
		if m.API != "" && !slices.Contains(m.Nodes, d.self) {
			others = append(others, OtherAPI{m.Name, m.Centre, m.API})
		}
	}
	return others
}
