// Package task keeps a panic in one node's work from ending a process that runs other nodes too.
package task

import (
	"fmt"
	"runtime/debug"
)

// Catch returns the error of some work, or its panic as one, with the stack.
func Catch(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	return work()
}

// Starter starts a goroutine on behalf of a node, which then answers for its panic.
type Starter func(work func())

// Go starts a goroutine. That of a nil Starter belongs to no node.
func (s Starter) Go(work func()) {
	if s == nil {
		go work()
		return
	}
	s(work)
}
