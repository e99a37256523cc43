package live

import (
	"bytes"
	"os"
	"os/exec"
	"syscall"

	"github.com/epochrelay/epochrelay/audit/diary"
)

type process struct {
	config string
	cmd    *exec.Cmd
	// logFrom is where this life's lines begin.
	logFrom int64
	// killed is closed before the signal, and gone after the process has ended.
	killed, gone chan struct{}
}

func (c *cluster) launch(node string) error {
	p := c.processes[node]
	log, err := os.OpenFile(c.path(node+".log"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	info, err := log.Stat()
	if err != nil {
		return err
	}
	role := map[byte]string{'a': "agent", 'r': "relay", 's': "site", 'o': "api"}[node[0]]
	cmd := exec.Command(c.Program, role, p.config, "--log-level", "debug")
	if role == "agent" {
		cmd.Args = append(cmd.Args, "--data", c.path("disks", node))
	}
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=2"), log
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	killed, gone := make(chan struct{}), make(chan struct{})
	p.cmd, p.logFrom, p.killed, p.gone = cmd, info.Size(), killed, gone
	go func() {
		defer close(gone)
		_ = cmd.Wait() // no end is a good one
		select {
		case <-killed:
		default:
			c.note(diary.Entry{Kind: diary.Exited, Node: node})
		}
	}()
	return nil
}

func (p *process) kill() {
	if p.cmd != nil {
		close(p.killed)
		_ = p.cmd.Process.Kill() // it may have ended already
		<-p.gone
		p.cmd = nil
	}
}

// logged reports whether a node's present life has logged a message.
func (c *cluster) logged(node, message string) bool {
	text, err := os.ReadFile(c.path(node + ".log"))
	return err == nil && bytes.Contains(text[c.processes[node].logFrom:], []byte(`"msg":"`+message+`"`))
}
