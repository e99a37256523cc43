package main

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"
)

// isolatedVariable is set in a process that runIsolated has started.
const isolatedVariable = "ORDERS_ISOLATED"

func isolated() bool { return os.Getenv(isolatedVariable) != "" }

// isolate prepares this program to run again, with a network of its own that leads nowhere. It may make devices there with no privilege.
func isolate(args ...string) *exec.Cmd {
	cmd := exec.Command("/proc/self/exe", args...)
	cmd.Env = append(os.Environ(), isolatedVariable+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGTERM,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	return cmd
}

// runIsolated returns the exit status of an isolated run.
func runIsolated(args ...string) int {
	cmd := isolate(args...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	if err := cmd.Start(); err != nil {
		fmt.Fprintln(os.Stderr, "orders: this needs a user namespace, as unshare -rn makes; allow those, or run it as root:", err)
		return failedRun
	}
	signal.Ignore(os.Interrupt) // the run gets it too, and tidies up
	_ = cmd.Wait()              // its status says how it ended
	if !cmd.ProcessState.Exited() {
		return failedRun
	}
	return cmd.ProcessState.ExitCode()
}

// configure changes one setting of a network device.
func configure(device string, request uint, set func(*unix.Ifreq) error) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(socket) }()
	setting, err := unix.NewIfreq(device)
	if err != nil {
		return err
	}
	if err := set(setting); err != nil {
		return err
	}
	return unix.IoctlIfreq(socket, request, setting)
}

func bringUp(device string) error {
	return configure(device, unix.SIOCSIFFLAGS, func(r *unix.Ifreq) error { r.SetUint16(unix.IFF_UP); return nil })
}

// A device's queue holds 500 packets, and a user namespace may not lengthen it. One for all of a region's reclosers overflows when an order wakes them.
const tunnelQueues = 16

// openTunnel makes a network device with an address. What this machine sends to the peer is read from the files as IP packets, each connection's from one.
func openTunnel(device string, own, peer netip.Addr) (queues []*os.File, _ error) {
	const path = "/dev/net/tun"
	request, err := unix.NewIfreq(device)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
	for range tunnelQueues {
		fd, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
		if err == nil {
			err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		queues = append(queues, os.NewFile(uintptr(fd), path))
	}
	return queues, errors.Join(
		configure(device, unix.SIOCSIFADDR, func(r *unix.Ifreq) error { return r.SetInet4Addr(own.AsSlice()) }),
		configure(device, unix.SIOCSIFDSTADDR, func(r *unix.Ifreq) error { return r.SetInet4Addr(peer.AsSlice()) }),
		bringUp(device))
}
