package api

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/ready"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// Every .json file in a machine's folder is a node's.
	rolloutFile    = "rollout.progress"
	gateFile       = "rollout.next"
	rolloutVersion = 1
)

// Rollout is how far a change of plan had got when the API's folder was last copied.
type Rollout struct {
	Version int `json:"version"`
	// Plan is the new plan's digest.
	Plan string `json:"plan"`
	// Steps are the actions, of which the last that is Taken asks for Instruction.
	Steps       []string `json:"steps"`
	Taken       int      `json:"taken"`
	Instruction string   `json:"instruction"`
	// Zones are those concerned, unless all are.
	Zones []string `json:"zones,omitempty"`
	// Nodes are that step's, but for MoreNodes.
	Nodes     []NamedNode `json:"nodes,omitempty"`
	MoreNodes int         `json:"more_nodes,omitempty"`
	// Changes are an amendment's.
	Changes []Change `json:"changes,omitempty"`
}

// NamedNode is a node, with the grid's name for its relay, site or zone.
type NamedNode struct {
	Node node.ID `json:"node"`
	Name string  `json:"name"`
	// Task is for a relay that the step loads.
	Task string `json:"task,omitempty"`
}

// Change is what an amendment does to a relay, a site or a zone.
type Change struct {
	Name string `json:"name"`
	What string `json:"what"`
}

// storedGate has a file of its own, since it grows with the utility and the progress is polled.
type storedGate struct {
	Version int `json:"version"`
	*ready.Gate
}

// Announce tells the API of a folder how a rollout stands, or with nil that none is under way.
func Announce(dir string, r *Rollout, next *ready.Gate) error {
	progress, gate := filepath.Join(dir, rolloutFile), filepath.Join(dir, gateFile)
	if r == nil {
		return errors.Join(os.RemoveAll(progress), os.RemoveAll(gate))
	}
	r.Version = rolloutVersion
	return errors.Join(files.ReplaceJSON(progress, r, files.Public), files.ReplaceJSON(gate, storedGate{rolloutVersion, next}, files.Public))
}

// Progress has no Rollout if none is under way.
type Progress struct {
	Rollout *Rollout `json:"rollout,omitempty"`
}

// rollout reads the file each time, since the API must run on through most steps.
func (s *Server) rollout(*call) (any, error) {
	r, file := new(Rollout), filepath.Join(s.dir, rolloutFile)
	switch err := files.ReadJSON(file, r); {
	case errors.Is(err, fs.ErrNotExist):
		return Progress{}, nil
	case err != nil:
		return nil, err
	case r.Version != rolloutVersion || r.Taken < 0 || r.Taken > len(r.Steps):
		return nil, fmt.Errorf("%s is not a rollout of version %d", file, rolloutVersion)
	}
	return Progress{r}, nil
}

// NextStep is what the command would find if the next step were given now.
type NextStep struct {
	Step     int      `json:"step"`
	Ready    bool     `json:"ready"`
	WaitsFor []string `json:"waits_for"`
}

func (s *Server) readGate() (*ready.Gate, error) {
	gate, file := storedGate{Gate: new(ready.Gate)}, filepath.Join(s.dir, gateFile)
	err := files.ReadJSONUpTo(file, &gate, files.MaxJSONBytes)
	if err == nil && gate.Version != rolloutVersion {
		err = fmt.Errorf("%s is not a rollout of version %d", file, rolloutVersion)
	}
	return gate.Gate, err
}

// nextStep runs the command's own check, on this server's own answers.
func (s *Server) nextStep(c *call) (any, error) {
	gate, err := s.readGate()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, reply.Refuse(reply.NotFound, "no rollout is under way")
	} else if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(c.request.Context(), longestWait)
	defer cancel()
	_, token, _ := strings.Cut(c.request.Header.Get("Authorization"), " ")
	self := Client{endpoints: []*endpoint{{base: "http://localhost"}}, token: token, http: http.Client{Transport: inProcess{s.handler()}}}
	_, err = gate.Check(ctx, self.Get)
	if ctx.Err() != nil { // nodes that were not given their time would pass for stopped
		return nil, reply.Refuse(reply.Unreachable, "the nodes could not all be asked in %v; epochrelay rollout step takes as long as that needs", longestWait)
	}
	if early, refused := errors.AsType[*ready.TooEarly](err); refused {
		return NextStep{Step: gate.Step, WaitsFor: early.First()}, nil
	}
	return NextStep{Step: gate.Step, Ready: true, WaitsFor: []string{}}, err
}

// inProcess carries requests to a handler with no connection.
type inProcess struct{ http.Handler }

func (p inProcess) RoundTrip(r *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	p.ServeHTTP(recorder, r.Clone(context.WithValue(r.Context(), callerKey{}, nil)))
	return recorder.Result(), nil
}
