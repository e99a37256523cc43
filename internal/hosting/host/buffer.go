package host

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// CheckBuffers says if the kernel has given the node's socket less room than it asked for.
func (n *Node) CheckBuffers() error {
	if n.port.onMedium != nil {
		return nil
	}
	return n.port.socket.checkBuffers()
}

func (s Socket) checkBuffers() error {
	for _, option := range []int{unix.SO_RCVBUF, unix.SO_SNDBUF} {
		doubled, err := unix.GetsockoptInt(int(s), unix.SOL_SOCKET, option) // Linux doubles what it grants, for its own bookkeeping
		if err != nil {
			return err
		}
		if doubled/2 < socketBuffer {
			return fmt.Errorf("the kernel grants %d bytes: set net.core.rmem_max and net.core.wmem_max to at least %d, and restart", doubled/2, socketBuffer)
		}
	}
	return nil
}
