package service

import (
	"log/slog"

	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// AgentFaults is how the test bed comes between an agent and its machine. A deployed agent has none.
type AgentFaults interface {
	// Write stands in for each write and sync of the state, off the loop.
	Write(write func() error) error
}

// Agent is a running agent with its disk.
type Agent struct {
	machine *agent.Agent
	node    *Node
	store   *disk.Store
	faults  AgentFaults
	failing bool
}

// StartAgent opens an agent's data folder and starts it. faults may be nil.
func (n *Node) StartAgent(faults AgentFaults) (*Agent, error) {
	store, stored, err := disk.Open(n.Config.Data)
	if err != nil {
		return nil, err
	}
	a := &Agent{node: n, store: store, faults: faults}
	a.machine = agent.New(n.Now(), n.Setup, n.Config.Zone, a, stored)
	return a, n.Start(a.machine)
}

// Write is the agent's agent.Disk. The sync waits on a goroutine of its own, so that a slow disk
// does not hold up leases.
func (a *Agent) Write(blob []byte) {
	go func() {
		err := a.write(blob)
		a.node.Post(func(now node.Time) { a.written(now, err) })
	}()
}

func (a *Agent) write(blob []byte) error {
	if a.faults != nil {
		return a.faults.Write(func() error { return a.store.Write(blob) })
	}
	return a.store.Write(blob)
}

func (a *Agent) written(now node.Time, err error) {
	if failing := err != nil; failing != a.failing {
		if a.failing = failing; failing {
			slog.Error("the disk fails, so this agent acknowledges nothing", "node", a.node.Config.Node, "error", err)
		} else {
			slog.Info("the disk works again", "node", a.node.Config.Node)
		}
	}
	a.machine.Written(now, err)
}

// Close ends the agent and unlocks its folder. A process that is about to exit need not call it.
func (a *Agent) Close() error {
	a.node.Close()
	return a.store.Close()
}
