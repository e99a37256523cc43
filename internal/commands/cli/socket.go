package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/service"
)

const (
	orderPatience = time.Minute
	longestOrder  = 1 << 20
	// acceptRetry paces a socket that fails, as it does while the process has no file descriptor left.
	acceptRetry = time.Second
)

// order is what a command asks of a running process, through its socket. Unlike a signal, it is answered.
type order struct {
	// Verb is the command's name.
	Verb  string   `json:"verb"`
	Nodes []string `json:"nodes,omitempty"`
}

type answer struct {
	Output   string `json:"output,omitempty"`
	Error    string `json:"error,omitempty"`
	BadInput bool   `json:"bad_input,omitempty"`
}

// obeyer carries out an order, and returns what its command is to print.
type obeyer func(order) (string, error)

// give gives an order, and prints its output.
func give(socket string, o order, out io.Writer) error {
	conn, err := net.Dial("unix", socket)
	if err != nil {
		return Failed(err)
	}
	defer func() { _ = conn.Close() }()
	_ = conn.SetDeadline(time.Now().Add(orderPatience)) // it is open
	if err := json.NewEncoder(conn).Encode(o); err != nil {
		return Failed(err)
	}
	var a answer
	if err := json.NewDecoder(conn).Decode(&a); err != nil {
		return Failed(fmt.Errorf("%s gave no answer: %w", socket, err))
	}
	_, _ = io.WriteString(out, a.Output) // Main watches for that
	switch {
	case a.Error == "":
		return nil
	case a.BadInput:
		return errors.New(a.Error)
	}
	return Failed(errors.New(a.Error))
}

// takeOrders answers each connection to a socket, until that is closed.
func takeOrders(socket string, obey obeyer) (io.Closer, error) {
	if conn, err := net.Dial("unix", socket); err == nil {
		return nil, errors.Join(fmt.Errorf("another process takes orders at %s", socket), conn.Close())
	}
	if info, err := os.Lstat(socket); err == nil && info.Mode().Type() == fs.ModeSocket {
		_ = os.Remove(socket) // a killed process's; if it stays, listening fails
	}
	listener, err := net.Listen("unix", socket)
	if err != nil {
		return nil, err
	}
	go answerOrders(listener, obey)
	return listener, nil
}

func answerOrders(listener net.Listener, obey obeyer) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			slog.Error("an order cannot be accepted yet", "error", err)
			time.Sleep(acceptRetry)
			continue
		}
		go answerOrder(conn, obey)
	}
}

func answerOrder(conn net.Conn, obey obeyer) {
	defer func() { _ = conn.Close() }()
	_ = conn.SetDeadline(time.Now().Add(orderPatience)) // it is open
	var (
		o order
		a answer
	)
	err := json.NewDecoder(io.LimitReader(conn, longestOrder)).Decode(&o)
	if err == nil {
		a.Output, err = obey(o)
	}
	if err != nil {
		a.Error, a.BadInput = err.Error(), errors.Is(err, service.ErrNoSuchNode)
	}
	_ = json.NewEncoder(conn).Encode(a) // it fails only if the client has gone
}
